package dev.fermata.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.disk.RoomForCopies;
import dev.fermata.replication.schema.StateHead;
import dev.fermata.replication.store.Keys;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real files of a state, of which a sweep has deleted every other value. */
@Timeout(120)
class CompactorTest {
  private static final int GROUP = 1;
  private static final long GENERATION = 7;
  private static final int VALUES = 400;
  private static final int VALUE_BYTES = 100_000;
  private static final long SWEPT_BYTES = (long) VALUES / 2 * VALUE_BYTES;
  private static final LongSupplier PLENTY = () -> Long.MAX_VALUE;

  @TempDir Path root;
  private Tuning tuning;
  private BackgroundDeleter deleter;
  private StateDatabases state;

  @BeforeEach
  void sweep() throws IOException {
    NativeLibrary.load();
    tuning = new Tuning();
    deleter = new BackgroundDeleter(root.resolve("trash"));
    open();
    var head = StateHead.newBuilder().setGeneration(GENERATION).build();
    state.write(List.of(new Change.Put(Keys.head(GROUP), Checksummed.seal(head))));
    for (int i = 0; i < VALUES; i++) {
      state.write(List.of(new Change.Put(key(i), value(i))));
    }
    state.flush(GROUP);
    for (int i = 1; i < VALUES; i += 2) {
      state.write(List.of(new Change.Delete(key(i))));
    }
    state.flush(GROUP);
  }

  private void open() throws IOException {
    state = new StateDatabases(root.resolve("state"), tuning.state, new DamageReports(), deleter);
  }

  @AfterEach
  void close() {
    state.close();
    deleter.close();
    tuning.close();
  }

  @Test
  void eachSweepIsFollowedByOneCompactionWhateverRestarts() throws Exception {
    pass(0, PLENTY, PLENTY);
    assertThat(isCompacted()).isFalse();
    reopen();
    pass(2, PLENTY, PLENTY);
    assertThat(isCompacted()).isTrue();
    await(() -> bytesInFolder() < SWEPT_BYTES * 1.1);
    expectWhatWasKept();

    var compacted = largest(".blob");
    reopen();
    pass(2, PLENTY, PLENTY);
    assertThat(largest(".blob")).isEqualTo(compacted);
    pass(3, PLENTY, PLENTY);
    assertThat(database().liveFiles()).noneMatch(it -> it.path().toFile().equals(compacted));
  }

  @Test
  void itWaitsForRoom() {
    pass(2, () -> 2 * SWEPT_BYTES, PLENTY);
    assertThat(isCompacted()).isFalse();
    pass(2, PLENTY, PLENTY);
    assertThat(isCompacted()).isTrue();
  }

  @Test
  void itWaitsForASnapshotThatMayHoldWhatWasDeleted() {
    var snapshot = state.freeze(GROUP);
    pass(2, PLENTY, PLENTY);
    assertThat(isCompacted()).isFalse();
    snapshot.close();
    pass(2, PLENTY, PLENTY);
    assertThat(isCompacted()).isTrue();
  }

  /** The compaction may outrun the cancellation, and that must not leave more files either. */
  @Test
  void whenTheDiskFillsMeanwhileItLeavesNothingBehind() throws Exception {
    long before = bytesInFolder();
    pass(2, PLENTY, () -> before + SWEPT_BYTES / 10 - bytesInFolder());
    await(() -> bytesInFolder() < before + SWEPT_BYTES / 20);
    assertThat(database().write(List.of(new Change.Delete(key(1))))).isTrue();
    pass(2, PLENTY, PLENTY);
    assertThat(isCompacted()).isTrue();
    expectWhatWasKept();
  }

  @Test
  void aStateThatIsKnownToBeDamagedIsLeftAlone() {
    database().onDamage("a test says so");
    pass(2, PLENTY, PLENTY);
    assertThat(isCompacted()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {".blob", ".sst"})
  void damageThatItMeetsIsReportedAndTheStateCanTakeWritesAgain(String kind) throws IOException {
    try (var file = new RandomAccessFile(largest(kind), "rw")) {
      file.seek(500); // Within the first value, or the first block.
      int old = file.read();
      file.seek(500);
      file.write(old ^ 1);
    }
    pass(2, PLENTY, PLENTY);
    assertThat(database().damage()).isNotNull();

    var write = List.<Change>of(new Change.Put(key(VALUES), value(0)));
    state.write(write);
    state.restoreWrites(GROUP, GENERATION);
    assertThat(database().write(write)).isTrue();
  }

  @RepeatedTest(5)
  void aStateCanBeClosedDuringItsCompaction() throws Exception {
    long before = bytesInFolder();
    var passing = CompletableFuture.runAsync(() -> pass(2, PLENTY, PLENTY));
    await(() -> passing.isDone() || bytesInFolder() > before);
    state.close();
    passing.join();
    open();
    assertThat(database().damage()).isNull();
    expectWhatWasKept();
  }

  private void pass(int sweep, LongSupplier spareAtFirst, LongSupplier spareLater) {
    var _ = new Compactor(state, new RoomForCopies(spareAtFirst), spareLater).pass((_, _) -> sweep);
  }

  private void reopen() throws IOException {
    state.close();
    open();
  }

  private Database database() {
    return state.all().getFirst();
  }

  private boolean isCompacted() {
    return state.bytes(GROUP) < SWEPT_BYTES * 1.1;
  }

  private void expectWhatWasKept() {
    for (int i = 0; i < VALUES; i++) {
      assertThat(state.get(key(i))).isEqualTo(i % 2 == 0 ? value(i) : null);
    }
  }

  private Stream<File> files() {
    var folder = root.resolve("state").resolve(StateDatabases.nameOf(GROUP, 1, GENERATION));
    return Stream.of(folder.toFile().listFiles());
  }

  private long bytesInFolder() {
    return files().mapToLong(File::length).sum();
  }

  private File largest(String kind) {
    var ofKind = files().filter(it -> it.getName().endsWith(kind));
    return ofKind.max(Comparator.comparingLong(File::length)).orElseThrow();
  }

  private static byte[] key(int number) {
    return Keys.of(GROUP, GENERATION, ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
  }

  private static byte[] value(int number) {
    byte[] value = new byte[VALUE_BYTES];
    new Random(number).nextBytes(value);
    return value;
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(1);
    }
  }
}
