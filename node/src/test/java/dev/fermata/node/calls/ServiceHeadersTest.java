package dev.fermata.node.calls;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The file of credentials, as editors on Windows save it. */
class ServiceHeadersTest {
  private static final String LINE = "http://bank.example Api-Key: secret\r\n";

  @TempDir private Path folder;

  @Test
  void itMayBeginWithAByteOrderMark() throws IOException {
    var file = Files.writeString(folder.resolve("headers"), "\uFEFF" + LINE);

    assertThat(ServiceHeaders.read(file).of(Target.parse("http://bank.example")))
        .extracting(ServiceHeaders.Header::value)
        .containsExactly("secret");
  }

  @Test
  void anotherEncodingIsNamedAsTheCause() throws IOException {
    var file = Files.writeString(folder.resolve("headers"), LINE, UTF_16);

    assertThatThrownBy(() -> ServiceHeaders.read(file))
        .hasMessageContaining(file + " is not text in UTF-8");
  }
}
