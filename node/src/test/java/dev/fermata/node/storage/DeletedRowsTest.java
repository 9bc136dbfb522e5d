package dev.fermata.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.RoomForCopies;
import dev.fermata.replication.store.Keys;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.PerfLevel;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** What has been deleted from a real database costs neither room nor the time of scans. */
@Timeout(120)
class DeletedRowsTest {
  private static final int GROUP = 1;
  private static final long GENERATION = 0x5eed_1234_abcd_0007L;
  private static final int LARGE = 100_000;
  private static final LongSupplier PLENTY = () -> Long.MAX_VALUE / 2;

  @TempDir Path root;
  private final Random random = new Random(1);
  private Tuning tuning;
  private BackgroundDeleter deleter;
  private StateDatabases state;

  @BeforeEach
  void open() throws IOException {
    NativeLibrary.load();
    tuning = new Tuning();
    deleter = new BackgroundDeleter(root.resolve("trash"));
    state = new StateDatabases(root.resolve("state"), tuning.state, new DamageReports(), deleter);
  }

  @AfterEach
  void close() {
    state.close();
    deleter.close();
    tuning.close();
  }

  @Test
  void aFewLargeValuesAmongManySmallOnesAreFreedAfterARestart() throws IOException {
    save(0, 200, i -> put(i, LARGE));
    save(200, 20_000, i -> put(i, 50));
    save(0, 190, DeletedRowsTest::delete);
    close();
    open();

    assertThat(bytesAfterCollecting(PLENTY)).isLessThan(3_000_000);
    assertThat(keysFrom(0, Integer.MAX_VALUE)).hasSize(20_000 - 190);
  }

  @Test
  void soAreValuesThatWereOverwritten() {
    save(0, 200, i -> put(i, LARGE));
    save(0, 200, i -> put(i, 4_000));

    assertThat(bytesAfterCollecting(PLENTY)).isLessThan(1_000_000);
  }

  @Test
  void andSmallRows() {
    save(0, 40_000, i -> put(i, 200));
    save(0, 36_000, DeletedRowsTest::delete);

    assertThat(bytesAfterCollecting(PLENTY)).isLessThan(1_000_000);
  }

  @Test
  void aStateThatIsMostlyAliveIsNotRewritten() {
    save(0, 300, i -> put(i, LARGE));
    save(0, 90, DeletedRowsTest::delete);
    long before = state.bytes(GROUP);

    assertThat(bytesAfterCollecting(PLENTY)).isEqualTo(before);
  }

  @Test
  void aDiskWithoutSpareRoomIsFreedOnlyIfLittleIsAlive() {
    save(0, 200, i -> put(i, LARGE));
    save(0, 150, DeletedRowsTest::delete);
    assertThat(bytesAfterCollecting(() -> -1)).isGreaterThan(200L * LARGE);

    save(150, 200, DeletedRowsTest::delete);
    assertThat(bytesAfterCollecting(() -> -1)).isLessThan(LARGE);
  }

  @Test
  void onlyTheFirstScanStepsOverARunOfDeletedRows() throws RocksDBException {
    save(0, 50_000, i -> put(i, 10));
    save(1, 49_999, DeletedRowsTest::delete);

    assertThat(deletionsSkippedByAScan()).isGreaterThan(49_000);
    assertThat(deletionsSkippedByAScan()).isLessThan(500);
    state.write(List.of(put(25_000, 10)));
    assertThat(deletionsSkippedByAScan()).isLessThan(500);
    assertThat(keysFrom(0, 5)).containsExactly(0, 25_000, 49_999);
  }

  /** RocksDB counts for each thread, so any database can read the count. */
  private long deletionsSkippedByAScan() throws RocksDBException {
    try (var other = RocksDB.open(root.resolve("other").toString())) {
      other.setPerfLevel(PerfLevel.ENABLE_COUNT);
      long before = other.getPerfContext().getInternalDeleteSkippedCount();
      assertThat(keysFrom(0, 5)).startsWith(0).endsWith(49_999);
      return other.getPerfContext().getInternalDeleteSkippedCount() - before;
    }
  }

  @Test
  void scansSeeExactlyWhatIsThere() {
    var model = new TreeSet<Integer>();
    for (int step = 0; step < 1_500; step++) {
      int first = random.nextInt(5_000);
      var some = IntStream.range(first, first + 1 + random.nextInt(step % 2 == 0 ? 600 : 3));
      var keys = some.boxed().toList();
      boolean puts = random.nextInt(3) == 0;
      state.write(keys.stream().map(i -> puts ? put(i, 1) : delete(i)).toList());
      var _ = puts ? model.addAll(keys) : model.removeAll(keys);
      if (step % 300 == 0) {
        state.flush(GROUP);
      }
      int from = random.nextInt(5_000);
      int limit = 1 + random.nextInt(700);
      assertThat(keysFrom(from, limit))
          .isEqualTo(model.tailSet(from).stream().limit(limit).toList());
    }
  }

  /** Each key goes into a range that the reader has found empty, or is just searching. */
  @Test
  void noScanMissesAWriteThatHasReturned() {
    save(0, 20_000, DeletedRowsTest::delete);
    var lowest = new AtomicInteger(20_000);
    state.write(List.of(put(lowest.get(), 1)));
    var writing =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 19_999; i > 0; i -= 4) {
                state.write(List.of(put(i, 1)));
                lowest.set(i);
              }
            });
    while (!writing.isDone()) {
      int written = lowest.get();
      assertThat(keysFrom(0, 1).getFirst()).isLessThanOrEqualTo(written);
    }
    writing.join();
    assertThat(keysFrom(0, Integer.MAX_VALUE)).hasSize(5_001);
  }

  private long bytesAfterCollecting(LongSupplier spare) {
    new Compactor(state, new RoomForCopies(spare), spare).collectGarbage();
    return state.bytes(GROUP);
  }

  private List<Integer> keysFrom(int first, int limit) {
    var found = new ArrayList<Integer>();
    state.scan(
        key(first),
        key(Integer.MAX_VALUE),
        (key, _) ->
            found.add(ByteBuffer.wrap(key).getInt(key.length - Integer.BYTES))
                && found.size() < limit);
    return found;
  }

  private void save(int from, int to, IntFunction<Change> change) {
    state.write(IntStream.range(from, to).mapToObj(change).toList());
    state.flush(GROUP);
  }

  private Change put(int number, int bytes) {
    byte[] value = new byte[bytes];
    random.nextBytes(value);
    return new Change.Put(key(number), value);
  }

  private static Change delete(int number) {
    return new Change.Delete(key(number));
  }

  private static byte[] key(int number) {
    return Keys.of(GROUP, GENERATION, ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
  }
}
