package dev.fermata.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.disk.Disk;
import dev.fermata.replication.schema.LogHead;
import dev.fermata.replication.schema.StateHead;
import dev.fermata.replication.store.Keys;
import dev.fermata.replication.store.StateStore;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to real files is found, does not end the process, and concerns one group alone. */
@Timeout(120)
class DamageTest {
  private static final int HURT = 1;
  private static final int SOUND = 2;
  private static final long GENERATION = 7;
  private static final int VALUES = 200;

  @TempDir Path root;
  private Storage storage;
  private Disk disk;

  @BeforeEach
  void open() {
    storage = Storage.open(root);
    disk = storage.diskFor(Runnable::run);
  }

  @AfterEach
  void close() {
    storage.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {".blob", ".sst", "MANIFEST", "CURRENT"})
  void theScrubberFindsOneFlippedBitInAStateFile(String kind) throws Exception {
    save(HURT, GENERATION);
    save(SOUND, GENERATION);
    flipABit(largest("state/1-1-7", kind));
    startScrubbing();
    await(() -> disk.stateDamage(HURT, GENERATION) != null);
    assertThat(disk.stateDamage(HURT, GENERATION).description()).contains(kind);
    assertThat(storage.health().damagedReplicas()).isEqualTo(1);

    save(HURT, GENERATION + 1);
    var erasure = new Change.DeleteRange(Keys.of(HURT, GENERATION), Keys.of(HURT, GENERATION + 1));
    run(done -> disk.writeState(List.of(erasure), done));
    assertThat(storage.health().damagedReplicas()).isZero();
    expectWhole(HURT, GENERATION + 1);
    expectWhole(SOUND, GENERATION);
  }

  @Test
  void everyBitOfEveryStateFileIsCovered() throws Exception {
    try (var tuning = new Tuning();
        var database = new Database(root.resolve("one"), tuning.state, new DamageReports())) {
      var _ = database.write(List.of(new Change.Put(key(HURT, 1, 1), value(1))));
      database.flush();
      assertThat(database.liveFiles()).hasSize(4);
      for (LiveFile file : database.liveFiles()) {
        byte[] bytes = Files.readAllBytes(file.path());
        assertThat(passes(file, bytes)).as("%s", file).isTrue();
        for (int bit = 0; bit < bytes.length * Byte.SIZE; bit++) {
          byte[] damaged = bytes.clone();
          damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
          assertThat(passes(file, damaged)).as("bit %d of %s", bit, file).isFalse();
        }
      }
    }
  }

  private static boolean passes(LiveFile file, byte[] bytes) throws IOException {
    try {
      return file.verify(new ByteArrayInputStream(bytes));
    } catch (EOFException _) {
      return false;
    }
  }

  @Test
  void filesThatComeAndGoAreNoDamage() throws Exception {
    startScrubbing();
    for (int round = 0; round < 30; round++) {
      save(SOUND, GENERATION);
    }
    await(() -> storage.health().bytesScrubbed() > 0);
    assertThat(storage.health().damageFound()).isZero();
  }

  @Test
  void aReadOrACompactionThatMeetsDamageSparesTheOtherGroups() throws Exception {
    save(HURT, GENERATION);
    close();
    flipABit(largest("state/1-1-7", ".blob"));
    open();
    assertThatThrownBy(() -> expectWhole(HURT, GENERATION))
        .isInstanceOf(Disk.UnreadableException.class);
    while (!disk.stateDamage(HURT, GENERATION).writesLost()) {
      var change = new Change.Put(key(HURT, GENERATION, VALUES), value(0));
      run(done -> disk.writeState(List.of(change, head(HURT, GENERATION)), done));
      run(done -> disk.flushState(HURT, done));
    }
    save(SOUND, GENERATION);
    expectWhole(SOUND, GENERATION);
  }

  @Test
  void aStateThatCannotBeOpenedIsSetAsideAlone() throws Exception {
    save(HURT, GENERATION);
    save(SOUND, GENERATION);
    close();
    flipABit(largest("state/1-1-7", "CURRENT"));
    open();
    assertThat(StateStore.headIn(disk.state(), HURT)).isNull();
    assertThat(root.resolve("state/1.damaged")).isNotEmptyDirectory();
    assertThat(storage.health().damageFound()).isEqualTo(1);
    expectWhole(SOUND, GENERATION);
  }

  @Test
  void ofTwoHeadsTheLaterCountsAfterARestart() {
    save(HURT, GENERATION);
    save(HURT, GENERATION - 1);
    close();
    open();
    assertThat(StateStore.headIn(disk.state(), HURT).getGeneration()).isEqualTo(GENERATION - 1);
  }

  @Test
  void aDamagedLogLosesOnlyWhatCannotBeRead() throws Exception {
    appendEntries(HURT, 5 * VALUES);
    appendEntries(SOUND, VALUES);
    close();
    open();
    flipABit(largest("log", ".log"));
    startScrubbing();
    await(() -> disk.takeLogLoss(HURT));
    assertThat(disk.takeLogLoss(SOUND)).isFalse();
    assertThat(entriesOf(SOUND)).isEqualTo(VALUES);
    assertThat(entriesOf(HURT)).isBetween(4L * VALUES, 5L * VALUES - 1);
    appendEntries(HURT, 5 * VALUES);
    assertThat(entriesOf(HURT)).isEqualTo(5 * VALUES);
  }

  @Test
  void aDamagedRecordIsWrittenAgain() throws Exception {
    storage.write("view", value(1));
    byte[] sound = Files.readAllBytes(root.resolve("node/view"));
    flipABit(root.resolve("node/view"));
    startScrubbing();
    await(() -> storage.health().damageFound() == 1);
    assertThat(storage.read("view")).isEqualTo(value(1));
    assertThat(root.resolve("node/view")).hasBinaryContent(sound);
  }

  private void startScrubbing() {
    storage.scrub(1L << 30, Duration.ofMillis(1));
  }

  private void save(int group, long generation) {
    var changes = new ArrayList<Change>();
    for (int i = 0; i < VALUES; i++) {
      changes.add(new Change.Put(key(group, generation, i), value(i)));
    }
    changes.add(head(group, generation));
    run(done -> disk.writeState(changes, done));
    run(done -> disk.flushState(group, done));
  }

  private static Change head(int group, long generation) {
    var head = StateHead.newBuilder().setGeneration(generation).build();
    return new Change.Put(Keys.head(group), Checksummed.seal(head));
  }

  private void expectWhole(int group, long generation) {
    for (int i = 0; i < VALUES; i++) {
      assertThat(disk.state().get(key(group, generation, i))).isEqualTo(value(i));
    }
  }

  private void appendEntries(int group, int count) {
    var changes = new ArrayList<Change>();
    for (int index = 1; index <= count; index++) {
      changes.add(new Change.Put(Keys.of(group, index), value(index)));
    }
    changes.add(
        new Change.Put(
            Keys.head(group), Checksummed.seal(LogHead.newBuilder().setLast(count).build())));
    run(done -> disk.syncLog(changes, done));
  }

  private long entriesOf(int group) {
    return LongStream.rangeClosed(1, 5 * VALUES)
        .filter(i -> disk.log().get(Keys.of(group, i)) != null)
        .count();
  }

  private static byte[] key(int group, long generation, int number) {
    return ByteBuffer.allocate(16).put(Keys.of(group, generation)).putInt(number).array();
  }

  private static byte[] value(int number) {
    byte[] value = new byte[Tuning.MIN_BLOB_BYTES];
    new Random(number).nextBytes(value);
    return value;
  }

  private Path largest(String folder, String kind) throws IOException {
    try (var files = Files.list(root.resolve(folder))) {
      return files
          .filter(file -> file.getFileName().toString().contains(kind))
          .max((a, b) -> Long.compare(a.toFile().length(), b.toFile().length()))
          .orElseThrow();
    }
  }

  private static void flipABit(Path path) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(file.length() / 2);
      int old = file.read();
      file.seek(file.length() / 2);
      file.write(old ^ 1);
    }
  }

  private static void run(Consumer<Runnable> operation) {
    var done = new CompletableFuture<Boolean>();
    operation.accept(() -> done.complete(true));
    done.join();
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }
}
