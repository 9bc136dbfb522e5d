package dev.fermata.node.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuditLogTest {
  @TempDir private Path dir;

  @Test
  void recordsThatFindNoRoomAreCounted() throws IOException {
    var log = new AuditLog(dir.resolve("a"), 2, 1 << 20);
    for (int i = 0; i < 5; i++) {
      log.add(AuditLog.newRecord("refused").put("path", "/two\nlines"));
    }
    log.flush();

    var lines = Files.readAllLines(dir.resolve("a"));
    assertThat(lines).hasSize(3);
    assertThat(lines.getLast()).contains("\"event\":\"dropped\",\"records\":3");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aLineThatAFullDiskOrACrashHasTornIsCutOff(int wholeLines) throws IOException {
    var file = Files.writeString(dir.resolve("a"), "{}\n".repeat(wholeLines) + "{\"torn");
    var log = new AuditLog(file, 2, 1 << 20);
    var next = AuditLog.newRecord("next");
    log.add(next);
    log.flush();

    assertThat(file).content().isEqualTo("{}\n".repeat(wholeLines) + next + "\n");
  }

  @Test
  void anAppendOnlyFileKeepsItsTornLineAndTakesMoreRecords() throws Exception {
    var file = Files.writeString(dir.resolve("a"), "{}\n{\"torn");
    var next = AuditLog.newRecord("next");

    writeWhileAppendOnly(file, 1 << 20, next, 1);

    assertThat(file).content().isEqualTo("{}\n{\"torn\n" + next + "\n");
  }

  @Test
  void anAppendOnlyFileThatIsFullTakesMoreRecordsAndTheOldFilesStay() throws Exception {
    var file = Files.writeString(dir.resolve("a"), "{}\n");
    Files.writeString(dir.resolve("a.1"), "newer");
    Files.writeString(dir.resolve("a.2"), "older");
    var next = AuditLog.newRecord("next");

    writeWhileAppendOnly(file, 1, next, 10);

    assertThat(file).content().isEqualTo("{}\n" + (next + "\n").repeat(10));
    assertThat(dir.resolve("a.2")).hasContent("newer");
    assertThat(dir.resolve("a.3")).hasContent("older");
  }

  private static void writeWhileAppendOnly(Path file, long maxBytes, ObjectNode record, int times)
      throws Exception {
    assumeTrue(chattr("+a", file), "needs root, and a file system with append-only files");
    try {
      var log = new AuditLog(file, 2, maxBytes);
      for (int i = 0; i < times; i++) {
        var synced = log.sync(record);
        log.flush();
        assertThat(synced).isCompletedWithValue(true);
      }
    } finally {
      assertThat(chattr("-a", file)).isTrue();
    }
  }

  private static boolean chattr(String change, Path file) throws Exception {
    return new ProcessBuilder("chattr", change, file.toString()).start().waitFor() == 0;
  }

  @Test
  void theOldestFileIsDeleted() throws IOException {
    var log = new AuditLog(dir.resolve("a"), 2, 1);
    for (int i = 0; i < 20; i++) {
      log.add(AuditLog.newRecord("event " + i));
      log.flush();
    }

    assertThat(dir.resolve("a")).content().contains("event 19");
    assertThat(dir.resolve("a.7")).content().contains("event 12");
    assertThat(dir.resolve("a.8")).doesNotExist();
  }

  @Test
  void aLogSaysThatItIsBehindWhileItStillHasRoom() {
    var log = new AuditLog(dir.resolve("a"), 4, 1 << 20);
    log.add(AuditLog.newRecord("first"));
    assertThat(log.isKeepingUp()).isTrue();
    log.add(AuditLog.newRecord("second"));
    assertThat(log.isKeepingUp()).isFalse();
    log.flush();
    assertThat(log.isKeepingUp()).isTrue();
  }

  @Test
  void aFailedWriteIsReportedByTheNext() throws IOException {
    var file = dir.resolve("a");
    var log = new AuditLog(file, 2, 1 << 20);
    Files.delete(file);
    Files.createDirectory(file);
    log.add(AuditLog.newRecord("lost"));
    log.flush();
    Files.delete(file);
    log.flush();

    assertThat(file).content().contains("\"records\":1");
  }

  @Test
  void aFolderThatCannotBeMadeNamesTheOption() throws IOException {
    var file = Files.createFile(dir.resolve("file"));
    assertThatThrownBy(() -> AuditLogs.in(file)).hasMessageContaining("--audit-dir");
  }
}
