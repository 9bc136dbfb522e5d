package dev.fermata.cli.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.core.schema.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class RestoreTest {
  @Test
  void aMisspeltServiceIsRefusedBeforeAnyNodeIsAsked(@TempDir Path dir) throws IOException {
    var file = dir.resolve("monday.backup");
    try (var archive = new Archive.Writer(file)) {
      archive.add(Manifest.newBuilder().putServices("bank", "https://bank").build());
      archive.finish();
    }
    var command =
        CommandLine.populateCommand(
            new RestoreCommand(),
            file.toString(),
            "--peers=127.0.0.1:1",
            "--cluster=http://127.0.0.1:1",
            "--service=bnak=http://stub");

    assertThatThrownBy(command::call).hasMessageContainingAll("no service 'bnak'", "[bank]");
  }
}
