package dev.fermata.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.replication.disk.Change;
import dev.fermata.replication.store.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The log's files against a map in memory, with segments so small that they are reused at once. */
@Timeout(300)
class LogFilesTest {
  private static final int SEGMENT_BYTES = 64 << 10;
  private static final int BLOCK = DirectIo.BLOCK_BYTES;
  private static final byte[] END = {127};

  @TempDir Path folder;
  private final DamageReports damageReports = new DamageReports();
  private final NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
  private final Random random = new Random(1);
  private LogFiles log;

  @BeforeEach
  void open() throws IOException {
    log = new LogFiles(folder, SEGMENT_BYTES, damageReports);
  }

  @AfterEach
  void close() {
    log.close();
  }

  @Test
  void itHoldsWhatWasWrittenThroughReuseAndRestarts() throws IOException {
    write(List.of(put(9, 0, 50), put(9, 1, 50)));
    for (int step = 1; step <= 1_500; step++) {
      int group = random.nextInt(3);
      int index = step - random.nextInt(Math.min(step, 3));
      int size = random.nextInt(step % 100 == 0 ? 200_000 : 3_000);
      var changes = new ArrayList<>(List.of(put(group, index, size), put(group, 0, 60)));
      if (step > 40 && random.nextInt(10) == 0) {
        changes.add(new Change.DeleteRange(Keys.of(group, 1), Keys.of(group, step - 40)));
      }
      write(changes);
      if (step % 250 == 0) {
        assertThat(contents()).isEqualTo(expected());
        close();
        open();
        assertThat(contents()).isEqualTo(expected());
      }
    }
    assertThat(damageReports.count()).isZero();
  }

  @Test
  void anIdleGroupDoesNotKeepOldSegmentsAndStaysReadableWhileItMoves() throws Exception {
    var idle = put(9, 0, 50);
    write(List.of(idle));
    var done = new AtomicBoolean();
    var reading =
        CompletableFuture.runAsync(
            () -> {
              while (!done.get()) {
                assertThat(log.get(Keys.head(9))).isEqualTo(((Change.Put) idle).value().toArray());
                log.scrub(_ -> {}, done::get);
              }
            });
    while (!reading.isDone() && LogSegment.at(segments().getFirst()).number < 30) {
      write(List.of(put(1, 0, 10_000)));
    }
    done.set(true);
    reading.join();
    while (segments().size() > 6) {
      Thread.sleep(10);
    }
    assertThat(damageReports.count()).isZero();
  }

  @Test
  void aBatchThatLacksAnyBlockIsDroppedWholeAndForGood() throws IOException {
    write(List.of(put(1, 1, 100)));
    var before = expected();
    log.write(List.of(put(1, 1, 70_000), put(1, 2, 70_000), put(1, 3, 100)));
    close();
    Path file = segments().getFirst();
    byte[] whole = Files.readAllBytes(file);
    for (int at = BLOCK; at < whole.length; at += BLOCK) {
      byte[] torn = whole.clone();
      Arrays.fill(torn, at, at + BLOCK, (byte) 0);
      leaveOnly(file, at % (2 * BLOCK) == 0 ? torn : Arrays.copyOf(whole, at + 7));
      open();
      assertThat(contents()).isEqualTo(before);
      log.write(List.of(new Change.Delete(Keys.of(5, 5))));
      close();
      open();
      assertThat(contents()).isEqualTo(before);
      close();
    }
    assertThat(damageReports.count()).isZero();
    open();
  }

  @Test
  void aFlippedByteBeforeAStartLosesOnlyItsOwnFrame() throws IOException {
    IntStream.rangeClosed(1, 3).forEach(index -> write(List.of(put(1, index, 20))));
    close();
    model.remove(Keys.of(1, 2));
    Path file = segments().getFirst();
    byte[] whole = Files.readAllBytes(file);
    for (int at = BLOCK; at < BLOCK + LogFrame.HEADER_BYTES + 30; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= (byte) 0x81;
      leaveOnly(file, damaged);
      open();
      assertThat(contents()).isEqualTo(expected());
      assertThat(damageReports.count()).isEqualTo(at - BLOCK + 1);
      assertThat(log.hasGap).isTrue();
      close();
    }
    open();
  }

  @Test
  void smallBatchesSeldomLengthenTheFileAndLargeOnesAreNotPadded() throws IOException {
    close();
    log = new LogFiles(folder, LogFiles.SEGMENT_BYTES, damageReports);
    Path file = segments().getLast();
    var lengths = new TreeSet<Long>();
    for (int index = 1; index <= 100; index++) {
      write(List.of(put(1, index, 500)));
      lengths.add(Files.size(file));
    }
    assertThat(lengths).hasSizeLessThan(5);
    assertThat(contents()).isEqualTo(expected());

    close();
    log = new LogFiles(folder, LogFiles.SEGMENT_BYTES, damageReports);
    assertThat(contents()).isEqualTo(expected());
    assertThat(damageReports.count()).isZero();
    IntStream.rangeClosed(1, 10).forEach(index -> write(List.of(put(2, index, 200_000))));
    assertThat(log.writtenBytes()).isLessThan(10 * (200_000 + 2 * BLOCK));
  }

  @Test
  void aFileThatVanishesReadsAsMissingAndItsGroupIsTold() throws IOException {
    write(List.of(put(1, 1, 20)));
    close();
    open();
    write(List.of(put(2, 1, 20)));
    Files.delete(segments().getFirst());
    model.remove(Keys.of(1, 1));
    assertThat(contents()).isEqualTo(expected());
    assertThat(List.of(log.takeLoss(1), log.takeLoss(1), log.takeLoss(2)))
        .containsExactly(true, false, false);
  }

  @Test
  void theLogOfAnOlderVersionIsNotTakenForAnEmptyOne(@TempDir Path old) throws IOException {
    Files.writeString(Files.createDirectory(old.resolve("log")).resolve("IDENTITY"), "");
    assertThatThrownBy(() -> Storage.open(old)).hasMessageContaining("older version");
  }

  private Change put(int group, long index, int size) {
    byte[] value = new byte[size];
    random.nextBytes(value);
    return new Change.Put(Keys.of(group, index), value);
  }

  private void write(List<Change> changes) {
    log.write(changes);
    for (var change : changes) {
      switch (change) {
        case Change.Put(var key, var value) -> model.put(key, value.toArray());
        case Change.Delete(var key) -> model.remove(key);
        case Change.DeleteRange(var from, var to) -> model.subMap(from, to).clear();
      }
    }
  }

  private List<String> contents() {
    var found = new ArrayList<String>();
    log.scan(new byte[0], END, (key, value) -> found.add(describe(key, value)));
    return found;
  }

  private List<String> expected() {
    return model.entrySet().stream().map(it -> describe(it.getKey(), it.getValue())).toList();
  }

  private static String describe(byte[] key, byte[] value) {
    return Arrays.toString(key) + Arrays.hashCode(value);
  }

  private List<Path> segments() throws IOException {
    try (var files = Files.list(folder)) {
      return files.filter(file -> LogSegment.at(file) != null).sorted().toList();
    }
  }

  private void leaveOnly(Path file, byte[] bytes) throws IOException {
    for (Path other : segments()) {
      Files.delete(other);
    }
    Files.write(file, bytes);
  }
}
