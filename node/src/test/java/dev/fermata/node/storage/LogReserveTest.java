package dev.fermata.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.disk.Change;
import dev.fermata.replication.store.Keys;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A log that has filled its disk can be opened and trimmed, and then gives the room back. */
@Timeout(120)
class LogReserveTest {
  private static final int SEGMENT_BYTES = 64 << 10;
  private static final int ENTRIES = 400;

  @TempDir Path folder;
  private volatile long capacityBytes = 1L << 30;

  @Test
  void aStartOnAFullDiskMakesRoomAndTrimmingFreesTheRest() throws Exception {
    try (var log = open()) {
      fill(log);
      await(() -> reserveBytes() >= 8 * SEGMENT_BYTES);
    }
    capacityBytes = usedBytes();

    try (var log = open()) {
      assertThat(capacityBytes - usedBytes()).isGreaterThanOrEqualTo(6 * SEGMENT_BYTES);
      log.write(List.of(new Change.DeleteRange(Keys.of(1, 1), Keys.of(1, ENTRIES))));
      await(() -> usedBytes() < capacityBytes / 4);
      assertThat(log.get(Keys.of(1, ENTRIES))).hasSize(SEGMENT_BYTES / 4);
    }
  }

  @Test
  void aStartWithRoomKeepsTheReserveAndASmallLogHasNone() throws Exception {
    try (var log = open()) {
      Thread.sleep(500);
      assertThat(reserveBytes()).isZero();
      fill(log);
      await(() -> reserveBytes() >= 8 * SEGMENT_BYTES);
    }
    try (var _ = open()) {
      assertThat(reserveBytes()).isGreaterThanOrEqualTo(8 * SEGMENT_BYTES);
    }
  }

  private LogFiles open() throws IOException {
    return new LogFiles(
        folder, SEGMENT_BYTES, new DamageReports(), () -> capacityBytes - usedBytes());
  }

  private static void fill(LogFiles log) throws InterruptedException {
    var random = new Random(1);
    for (int index = 1; index <= ENTRIES; index++) {
      var value = new byte[SEGMENT_BYTES / 4];
      random.nextBytes(value);
      log.write(List.of(new Change.Put(Keys.of(1, index), value)));
      await(() -> !log.needsNextSegment());
    }
  }

  private long usedBytes() {
    return files().mapToLong(File::length).sum();
  }

  private long reserveBytes() {
    return files().filter(it -> it.getName().endsWith(".reserve")).mapToLong(File::length).sum();
  }

  private Stream<File> files() {
    return Stream.of(folder.toFile().listFiles());
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(2);
    }
  }
}
