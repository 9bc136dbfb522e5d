package dev.fermata.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.fermata.node.sandbox.CrashRecord;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.disk.Disk;
import dev.fermata.replication.schema.StateHead;
import dev.fermata.replication.store.Keys;
import dev.fermata.replication.store.StateStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.CompactionOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteOptions;

/** Each kind of file in a data folder is harmed in each way, and the node goes on. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DamagedFilesTest {
  private static final int HURT = 1;
  private static final int SOUND = 2;

  /** A read at its beginning fails as that of a bad sector does. */
  private static final Path BAD_SECTOR = Path.of("/proc/self/mem");

  enum Harm {
    MISSING,
    EMPTY,
    CUT_SHORT,
    FLIPPED,
    ZEROED,
    UNREADABLE,
    A_FOLDER
  }

  @TempDir Path root;

  static Stream<Arguments> harms() {
    var state = Stream.of("CURRENT", "MANIFEST-*", "*.sst", "*.blob", "IDENTITY", "OPTIONS-*");
    return Stream.concat(state.map("state/1-1-7/"::concat), Stream.of("log/*.log", "node/view"))
        .flatMap(files -> Stream.of(Harm.values()).map(harm -> Arguments.of(files, harm)));
  }

  @ParameterizedTest
  @MethodSource("harms")
  void aStartGoesOn(String files, Harm harm) throws IOException {
    fill();
    inflict(harm, find(files));
    try (var storage = Storage.open(root)) {
      var _ = storage.read("view");
      var disk = storage.diskFor(Runnable::run);
      assertThat(StateStore.headIn(disk.state(), SOUND)).isNotNull();
      if (!isUnused(files) && !looksLikeAnOlderDisk(files, harm)) {
        expectReport(storage);
      }
      replaceState(disk);
      storage.write("view", new byte[1]);
    }
  }

  @ParameterizedTest
  @MethodSource("harms")
  void aRunningNodeReportsItAndGoesOn(String files, Harm harm) throws IOException {
    try (var storage = Storage.open(root)) {
      fill(storage);
      inflict(harm, find(files));
      var disk = storage.diskFor(Runnable::run);
      if (!isUnused(files)) {
        expectReport(storage);
      }
      if (files.startsWith("state") && !isUnused(files)) {
        await("the replica is told", () -> disk.stateDamage(HURT, 7) != null);
      } else if (files.startsWith("log")) {
        await("a replica is told", () -> disk.takeLogLoss(HURT) || disk.takeLogLoss(SOUND));
      } else if (files.startsWith("node")) {
        await("it is written again", () -> Storage.peek(root, "view") != null);
      }
      assertThat(disk.stateDamage(SOUND, 7)).isNull();
      replaceState(disk);
    }
    expectTheRepairToLast();
  }

  @Test
  void aRunningNodeGoesOnWithoutItsLogFolder() throws IOException {
    try (var storage = Storage.open(root)) {
      fill(storage);
      remove("log");
      var disk = storage.diskFor(Runnable::run);
      expectReport(storage);
      await("the replica is told", () -> disk.takeLogLoss(HURT));
      replaceState(disk);
    }
    expectTheRepairToLast();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void theLogFindsANextSegmentThoughItsFolderIsRemoved(int writesBefore) throws IOException {
    var value = new byte[8 << 10];
    new Random(1).nextBytes(value);
    List<Change> changes = List.of(new Change.Put(Keys.of(HURT, 1), value));
    try (var log = new LogFiles(root.resolve("log"), 16 * value.length, new DamageReports())) {
      IntStream.range(0, writesBefore).forEach(_ -> log.write(changes));
      await("the next segment is ready", () -> !log.needsNextSegment());
      remove("log");
      await(
          "a write can be read",
          () -> {
            log.write(changes);
            return Files.exists(root.resolve("log")) && log.get(Keys.of(HURT, 1)) != null;
          });
    }
  }

  @Test
  void aDamagedStateTakesWritesWhileItWaitsForItsRepair() throws IOException {
    try (var storage = Storage.open(root)) {
      fill(storage);
      inflict(Harm.FLIPPED, find("state/1-1-7/*.sst"));
      expectReport(storage);
      var disk = storage.diskFor(Runnable::run);
      await("the replica is told", () -> disk.stateDamage(HURT, 7) != null);
      disk.stopCompacting(HURT);
      IntStream.range(0, 50).forEach(_ -> save(disk, HURT, 7));
      assertThat(disk.stateDamage(HURT, 7).writesLost()).isFalse();
    }
  }

  @Test
  void aStateTakesWritesAgainAfterACompactionHasMetItsDamage() throws IOException {
    try (var storage = Storage.open(root)) {
      var disk = loseWrites(storage);
      var before = disk.freezeState(HURT);
      disk.restoreWrites(HURT, 7);

      assertThat(StateStore.headIn(before, HURT)).as("a view from before").isNull();
      before.close();
      assertThat(StateStore.headIn(disk.state(), HURT).getGeneration()).isEqualTo(7);
      byte[] key = Arrays.copyOf(Keys.of(HURT, 7), Keys.head(HURT).length + 1);
      disk.writeState(List.of(new Change.Put(key, key)), () -> {});
      IntStream.range(0, 50).forEach(_ -> save(disk, HURT, 7));
      assertThat(disk.state().get(key)).isEqualTo(key);
      assertThat(disk.stateDamage(HURT, 7).writesLost()).isFalse();
      replaceState(disk);
    }
    expectTheRepairToLast();
  }

  @ParameterizedTest
  @MethodSource("harmsToAState")
  void aStateThatMayNotOpenAgainIsStillReplaced(String files, Harm harm) throws IOException {
    try (var storage = Storage.open(root)) {
      var disk = loseWrites(storage);
      inflict(harm, find(files));
      disk.restoreWrites(HURT, 7);
      assertThat(disk.stateDamage(HURT, 7)).isNotNull();
      replaceState(disk);
    }
    expectTheRepairToLast();
  }

  static Stream<Arguments> harmsToAState() {
    return Stream.of("CURRENT", "MANIFEST-*", "*.sst")
        .map("state/1-1-7/"::concat)
        .flatMap(files -> Stream.of(Harm.values()).map(harm -> Arguments.of(files, harm)));
  }

  /** Damages a table, and writes until a compaction has met that. */
  private Disk loseWrites(Storage storage) throws IOException {
    fill(storage);
    inflict(Harm.FLIPPED, find("state/1-1-7/*.sst"));
    var disk = storage.diskFor(Runnable::run);
    await(
        "writes are lost",
        () -> {
          save(disk, HURT, 7);
          var damage = disk.stateDamage(HURT, 7);
          return damage != null && damage.writesLost();
        });
    return disk;
  }

  /** RocksDB writes these anew at each start. */
  private static boolean isUnused(String files) {
    return files.contains("IDENTITY") || files.contains("OPTIONS");
  }

  /** No file can show that these held more. A replica finds that out as it does for an old disk. */
  private static boolean looksLikeAnOlderDisk(String files, Harm harm) {
    return switch (harm) {
      case MISSING -> !files.startsWith("state");
      case EMPTY, ZEROED, FLIPPED -> files.startsWith("log");
      case CUT_SHORT -> files.startsWith("log") || files.contains("MANIFEST");
      case UNREADABLE -> files.startsWith("log"); // The stand-in for a bad sector has no length.
      case A_FOLDER -> false;
    };
  }

  private static void expectReport(Storage storage) {
    storage.scrub(1L << 40, Duration.ofMillis(1));
    await("it is reported", () -> storage.health().damageFound() > 0);
  }

  private void expectTheRepairToLast() {
    try (var storage = Storage.open(root)) {
      var disk = storage.diskFor(Runnable::run);
      assertThat(StateStore.headIn(disk.state(), SOUND)).isNotNull();
      assertThat(StateStore.headIn(disk.state(), HURT).getGeneration()).isEqualTo(8);
      assertThat(disk.log().get(Keys.of(HURT, 8))).as("what was logged afterwards").isNotNull();
    }
  }

  private static void await(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime()).as("gave up waiting until " + what).isLessThan(deadline);
      LockSupport.parkNanos(1_000_000);
    }
  }

  private void remove(String folder) throws IOException {
    try (var files = Files.walk(root.resolve(folder))) {
      files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"state/1-1-7", "state", "trash", "node"})
  void aRunningNodeGoesOnWithoutAFolder(String folder) throws IOException {
    fill();
    try (var storage = Storage.open(root)) {
      remove(folder);
      replaceState(storage.diskFor(Runnable::run));
      storage.write("view", new byte[1]);
    }
  }

  /** One of these bits made RocksDB spin for ever, and others made it delete the newer tables. */
  @Test
  void noBitInTheHeaderOfAManifestsRecordHangsAStartOrDeletesATable(@TempDir Path scratch)
      throws IOException {
    fill();
    Path manifest = find("state/1-1-7/MANIFEST-*");
    Path table = find("state/1-1-7/*.sst").getFileName();
    byte[] sound = Files.readAllBytes(manifest);
    int last = 0;
    for (int at = 0; at < sound.length; at += 7 + (sound[at + 4] & 255) + (sound[at + 5] << 8)) {
      last = at;
    }
    try (var tuning = new Tuning()) {
      for (int bit = 4 * Byte.SIZE; bit < 7 * Byte.SIZE; bit++) {
        Path states = scratch.resolve("bit-" + bit);
        Path copy = copy(manifest.resolveSibling(""), states.resolve("1-1-7"));
        byte[] damaged = sound.clone();
        damaged[last + bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
        Files.write(copy.resolve(manifest.getFileName()), damaged);
        new Database(copy, tuning.state, new DamageReports()).close();
        assertThat(states.resolve("1.damaged").resolve(table)).as("bit %d", bit).exists();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noCutBetweenTwoRecordsOfAManifestDeletesATable(boolean restarted, @TempDir Path scratch)
      throws IOException {
    fill();
    fill();
    if (restarted) {
      Storage.open(root).close();
    }
    Path manifest = find("state/1-1-7/MANIFEST-*");
    List<String> tables = tablesIn(manifest.resolveSibling(""));
    assertThat(tables).hasSize(4);
    byte[] sound = Files.readAllBytes(manifest);
    try (var tuning = new Tuning()) {
      for (int at = 0; at < sound.length; at += 7 + (sound[at + 4] & 255) + (sound[at + 5] << 8)) {
        Path states = scratch.resolve("cut-" + at);
        Path copy = copy(manifest.resolveSibling(""), states.resolve("1-1-7"));
        Files.write(copy.resolve(manifest.getFileName()), Arrays.copyOf(sound, at));
        new Database(copy, tuning.state, new DamageReports()).close();
        assertThat(tablesIn(states)).as("after a cut at %d", at).containsAll(tables);
      }
    }
  }

  /** As it opens a database, RocksDB looks only at some of the newest tables. */
  @Test
  void norDoesOneThatHidesACompactionOfOldTables() throws Exception {
    Path state = root.resolve("1-1-7");
    try (var tuning = new Tuning();
        var options = new Options(tuning.state).setDisableAutoCompactions(true);
        var compaction = new CompactionOptions()) {
      options.setLevel0SlowdownWritesTrigger(100).setLevel0StopWritesTrigger(100);
      Path manifest;
      byte[] flushed;
      try (var db = RocksDB.open(options, state.toString());
          var writing = new WriteOptions().setDisableWAL(true);
          var flushing = new FlushOptions()) {
        for (int key = 0; key < 40; key++) {
          db.put(writing, new byte[] {(byte) (key / 2)}, new byte[1]);
          db.flush(flushing);
        }
        new ManifestLength(state).note(db);
        manifest = find("1-1-7/MANIFEST-*");
        flushed = Files.readAllBytes(manifest);
        var oldest = tablesIn(state).stream().sorted().limit(2).toList();
        db.compactFiles(compaction, oldest, 0, 0, null);
      }
      List<String> tables = tablesIn(state);
      assertThat(tables).hasSize(39);
      Files.write(manifest, flushed);
      // Trash can vanish while the files are set aside, so it must be left alone.
      var trash = Files.createFile(state.resolve("000999.sst.trash")).getFileName();
      new Database(state, options, new DamageReports()).close();
      assertThat(tablesIn(root)).containsAll(tables);
      assertThat(root.resolve("1.damaged")).isDirectoryNotContaining(it -> it.endsWith(trash));
    }
  }

  @Test
  void theTableOfAFlushThatACrashHasEndedIsNotKept(@TempDir Path scratch) throws IOException {
    fill();
    Path crashed = scratch.resolve("1-1-7");
    try (var storage = Storage.open(root)) {
      copy(root.resolve("state/1-1-7"), crashed);
      save(storage.diskFor(Runnable::run), HURT, 7);
    }
    for (String table : tablesIn(root.resolve("state/1-1-7"))) {
      if (!Files.exists(crashed.resolve(table))) {
        Files.copy(root.resolve("state/1-1-7").resolve(table), crashed.resolve(table));
      }
    }
    try (var tuning = new Tuning()) {
      new Database(crashed, tuning.state, new DamageReports()).close();
    }
    assertThat(scratch).isDirectoryNotContaining("glob:**.damaged");
  }

  @ParameterizedTest
  @EnumSource(Harm.class)
  void harmToTheNoteOfAManifestsLengthCostsNoState(Harm harm) throws IOException {
    fill();
    inflict(harm, find("state/1-1-7/" + ManifestLength.FILE));
    for (int start = 0; start < 2; start++) {
      try (var storage = Storage.open(root)) {
        assertThat(StateStore.headIn(storage.diskFor(Runnable::run).state(), HURT)).isNotNull();
      }
    }
    assertThat(root.resolve("state/1.2.damaged")).as("set aside again").doesNotExist();
  }

  private static List<String> tablesIn(Path folder) throws IOException {
    // Files.walk would fail if RocksDB emptied its trash meanwhile.
    var tables = new ArrayList<String>();
    try (var files = Files.newDirectoryStream(folder)) {
      for (Path file : files) {
        String name = String.valueOf(file.getFileName());
        if (Files.isDirectory(file)) {
          tables.addAll(tablesIn(file));
        }
        if (name.endsWith(".sst") || name.endsWith(".blob")) {
          tables.add(name);
        }
      }
    }
    return tables;
  }

  @Test
  void aManifestThatACrashHasTornStillOpens() throws IOException {
    fill();
    Path manifest = find("state/1-1-7/MANIFEST-*");
    Files.write(manifest, new byte[] {1, 2, 3, 4, 99, 0, 1, 5}, StandardOpenOption.APPEND);
    try (var storage = Storage.open(root)) {
      assertThat(StateStore.headIn(storage.diskFor(Runnable::run).state(), HURT)).isNotNull();
    }
  }

  @Test
  void aSegmentMayMeetItsOwnSpareAndASpareMayVanish() throws IOException {
    var segment = new SegmentFiles(root).create();
    Path spare = Files.copy(segment.path, Path.of(segment.path + ".spare"));
    var files = new SegmentFiles(root);
    files.drop(files.list().getFirst());
    Files.delete(spare);
    assertThat(files.create().path).exists();
  }

  @Test
  void anUnreadableCrashRecordIsReplaced() throws IOException {
    Path file = Files.createFile(root.resolve("slow-workflows"));
    inflict(Harm.UNREADABLE, file);
    assertThat(new CrashRecord(file).inherited()).isEmpty();
  }

  @Test
  void aCrashRecordMayBeEmptiedWhileItIsInUse() throws IOException {
    Path file = root.resolve("slow-workflows");
    var record = new CrashRecord(file);
    inflict(Harm.EMPTY, file);
    record.write(List.of("a", "b"));
    assertThat(new CrashRecord(file).inherited()).containsExactly("a", "b");
  }

  private void fill() {
    try (var storage = Storage.open(root)) {
      fill(storage);
    }
  }

  private static void fill(Storage storage) {
    var disk = storage.diskFor(Runnable::run);
    storage.write("view", new byte[100]);
    save(disk, HURT, 7);
    save(disk, SOUND, 7);
  }

  /** What a repair does: it writes a new generation, and deletes the old one. */
  private static void replaceState(Disk disk) {
    save(disk, HURT, 8);
    var deleted = new CompletableFuture<Boolean>();
    var old = new Change.DeleteRange(Keys.of(HURT, 7), Keys.of(HURT, 8));
    disk.writeState(List.of(old), () -> deleted.complete(true));
    deleted.join();
    assertThat(StateStore.headIn(disk.state(), HURT).getGeneration()).isEqualTo(8);
  }

  private static void save(Disk disk, int group, long generation) {
    var head = StateHead.newBuilder().setGeneration(generation).build();
    List<Change> changes =
        List.of(
            new Change.Put(Keys.of(group, generation), new byte[Tuning.MIN_BLOB_BYTES]),
            new Change.Put(Keys.head(group), Checksummed.seal(head)));
    var done = new CompletableFuture<Boolean>();
    Runnable flush = () -> disk.flushState(group, () -> done.complete(true));
    disk.syncLog(changes, () -> disk.writeState(changes, flush));
    done.join();
  }

  private Path find(String glob) throws IOException {
    int slash = glob.lastIndexOf('/');
    Path folder = root.resolve(glob.substring(0, slash));
    try (var files = Files.newDirectoryStream(folder, glob.substring(slash + 1))) {
      return files.iterator().next();
    }
  }

  private static Path copy(Path from, Path to) throws IOException {
    Files.createDirectories(to);
    try (var files = Files.list(from)) {
      for (Path file : files.filter(it -> !DatabaseRecovery.isTrash(it)).toList()) {
        Files.copy(file, to.resolve(file.getFileName()));
      }
    }
    return to;
  }

  private static void inflict(Harm harm, Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    if (EnumSet.of(Harm.MISSING, Harm.UNREADABLE, Harm.A_FOLDER).contains(harm)) {
      Files.delete(file); // Other harm is done in place, where an open file meets it.
    }
    switch (harm) {
      case MISSING -> {}
      case EMPTY -> Files.write(file, new byte[0]);
      case CUT_SHORT -> Files.write(file, Arrays.copyOf(bytes, Math.min(bytes.length / 2, 4_100)));
      case FLIPPED -> {
        bytes[Math.min(bytes.length / 2, 40)] ^= 1;
        Files.write(file, bytes);
      }
      case ZEROED -> Files.write(file, new byte[bytes.length]);
      case A_FOLDER -> Files.createDirectory(file);
      case UNREADABLE -> {
        assumeTrue(Files.exists(BAD_SECTOR));
        Files.createSymbolicLink(file, BAD_SECTOR);
      }
    }
  }
}
