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
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    UNREADABLE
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
      replaceState(disk);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"state/1-1-7", "state", "trash", "node"})
  void aRunningNodeGoesOnWithoutAFolder(String folder) throws IOException {
    fill();
    try (var storage = Storage.open(root)) {
      try (var files = Files.walk(root.resolve(folder))) {
        files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
      }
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

  private void fill() {
    try (var storage = Storage.open(root)) {
      var disk = storage.diskFor(Runnable::run);
      storage.write("view", new byte[100]);
      save(disk, HURT, 7);
      save(disk, SOUND, 7);
    }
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
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(file.getFileName()));
      }
    }
    return to;
  }

  private static void inflict(Harm harm, Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    Files.delete(file);
    switch (harm) {
      case MISSING -> {}
      case EMPTY -> Files.createFile(file);
      case CUT_SHORT -> Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
      case FLIPPED -> {
        bytes[Math.min(bytes.length / 2, 40)] ^= 1;
        Files.write(file, bytes);
      }
      case ZEROED -> Files.write(file, new byte[bytes.length]);
      case UNREADABLE -> {
        assumeTrue(Files.exists(BAD_SECTOR));
        Files.createSymbolicLink(file, BAD_SECTOR);
      }
    }
  }
}
