package dev.fermata.node.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogFileTest {
  @TempDir private Path dir;
  private Path path;
  private Path old;
  private LogFile log;

  @BeforeEach
  void open() throws IOException {
    path = dir.resolve("logs/node.log");
    old = dir.resolve("node.log.1");
    log = new LogFile(path);
    write("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"create", "nocreate", "copytruncate"})
  void newLinesReachTheFileOfThatNameAfterEachKindOfRotation(String kind) throws IOException {
    write("b");
    if (kind.equals("copytruncate")) {
      Files.copy(path, old);
    } else {
      Files.move(path, old);
    }
    if (!kind.equals("nocreate")) {
      Files.writeString(path, "");
    }
    write("c");

    assertThat(old).hasContent("ab");
    assertThat(path).hasContent("c");
  }

  @Test
  void theOldFileTakesTheLinesUntilTheNewOneCanBeOpened() throws IOException {
    Files.move(path, old);
    Files.createDirectory(path);
    write("b");
    Files.delete(path);
    write("c");

    assertThat(old).hasContent("ab");
    assertThat(path).hasContent("c");
  }

  private void write(String text) throws IOException {
    log.write(text.getBytes(UTF_8));
  }
}
