package dev.fermata.node.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.disk.Change;
import dev.fermata.replication.store.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What may be the only copy of some data is set aside, and never deleted. */
@Timeout(120)
class OnlyCopyTest {
  private static final int KEYS = 400;

  @TempDir Path root;
  private final Map<String, SingleReplica> group = new ConcurrentHashMap<>();

  @Test
  void aStateWhoseHeadCannotBeReadIsKeptAndCanBePutBack() throws Exception {
    Path state = fill();
    Path table = filesIn(state, ".sst").getLast();
    flipABit(table, 20);
    try (var replica = start(false)) {
      await(() -> !Files.exists(state));
      assertThat(replica.leads()).isFalse();
    }
    assertThat(root.resolve("state/0.damaged")).isNotEmptyDirectory();

    Files.move(root.resolve("state/0.damaged"), state);
    flipABit(table, 20);
    try (var replica = start(false)) {
      await(replica::leads);
      assertThat(replica.keys()).isEqualTo(KEYS);
    }
  }

  @Test
  void aStateThatWasSetAsideSurvivesLaterDamage() throws Exception {
    Path state = fill();
    String table = String.valueOf(filesIn(state, ".sst").getLast().getFileName());
    for (int start = 0; start < 2; start++) {
      flipABit(state.resolve("CURRENT"), 0);
      Storage.open(root).close();
    }
    assertThat(root.resolve("state/0.damaged").resolve(table)).exists();
  }

  @Test
  void aLoneVoterThatIsToldToLeaveKeepsItsStateAndItsLog() throws Exception {
    Path state = fill();
    try (var replica = start(false)) {
      await(replica::leads);
      replica.add("the last key").join();
      replica.retire();
      await(() -> !Files.exists(state));
    }
    assertThat(root.resolve("state/0.damaged")).isNotEmptyDirectory();
    assertThat(root.resolve("log/0.entries.damaged")).content(ISO_8859_1).contains("the last key");
  }

  @Test
  void aCopyThatWasCutShortIsDeleted() throws Exception {
    try (var storage = Storage.open(root)) {
      var written = new CompletableFuture<Boolean>();
      var disk = storage.diskFor(Runnable::run);
      disk.writeState(
          List.of(new Change.Put(Keys.of(0, 7), new byte[1])),
          () -> disk.flushState(0, () -> written.complete(true)));
      written.join();
    }
    try (var _ = start(false)) {
      await(() -> !Files.exists(root.resolve("state/0-1-7")));
    }
    assertThat(root.resolve("state")).isEmptyDirectory();
  }

  @Test
  void aSegmentWithMissingRecordsIsNotWrittenOver() throws Exception {
    try (var log = openLog()) {
      IntStream.range(0, 3).forEach(_ -> overwriteOneKey(log));
    }
    Path segment = filesIn(root, ".log").getFirst();
    flipABit(segment, DirectIo.BLOCK_BYTES + 20);
    byte[] content = Files.readAllBytes(segment);
    try (var log = openLog()) {
      overwriteOneKey(log);
      await(() -> !Files.exists(segment));
    }
    assertThat(Path.of(segment + ".damaged")).hasBinaryContent(content);
  }

  /** Marks go by the folder's name, so a folder that is moved has none, as after a reboot. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLoneVoterWaitsAfterARebootIfItsLatestWritesMayBeLost(boolean latest) throws Exception {
    Path before = root.resolve("before");
    logForAnotherGroup(before, 1);
    try (var replica = new SingleReplica("a", before, group, List.of("a"), true)) {
      await(replica::leads);
      replica.add("an older key").join();
      replica.add("the last key").join();
    }
    logForAnotherGroup(before, 3);
    Path segment = filesIn(before.resolve("log"), ".log").get(latest ? 1 : 0);
    byte[] bytes = Files.readAllBytes(segment);
    int lost =
        latest ? new String(bytes, ISO_8859_1).indexOf("the last key") : DirectIo.BLOCK_BYTES;
    Arrays.fill(bytes, lost, bytes.length, (byte) 0);
    Files.write(segment, bytes);

    // Each start adds a segment, so the cleaner soon wants to drop the damaged one.
    for (int failedStart = 0; failedStart < 4; failedStart++) {
      try (var _ =
          new LogFiles(before.resolve("log"), LogFiles.SEGMENT_BYTES, new DamageReports())) {
        Thread.sleep(100);
      }
    }
    Path after = Files.move(before, root.resolve("after"));
    try (var replica = new SingleReplica("a", after, group, List.of("a"), false)) {
      await(() -> replica.leads() || replica.report().waitingFor().contains("no other replica"));
      assertThat(replica.leads()).isEqualTo(!latest);
    }
  }

  @Test
  void itAlsoWaitsIfItsVeryLastCommitIsDamaged() throws Exception {
    Path before = root.resolve("before");
    try (var replica = new SingleReplica("a", before, group, List.of("a"), true)) {
      await(replica::leads);
      replica.add("the last key").join();
    }
    Path segment = filesIn(before.resolve("log"), ".log").getLast();
    flipABit(segment, Files.readString(segment, ISO_8859_1).indexOf("the last key"));

    Path after = Files.move(before, root.resolve("after"));
    try (var replica = new SingleReplica("a", after, group, List.of("a"), false)) {
      await(() -> replica.leads() || replica.report().waitingFor().contains("no other replica"));
      assertThat(replica.leads()).isFalse();
    }
  }

  /** A failed sync cannot be staged here, so this shows only that the bytes are written again. */
  @Test
  void aStartWritesTheLastBatchAgain() throws Exception {
    try (var log = openLog()) {
      IntStream.range(0, 3).forEach(_ -> overwriteOneKey(log));
    }
    Path segment = filesIn(root, ".log").getFirst();
    byte[] content = Files.readAllBytes(segment);
    Files.setLastModifiedTime(segment, FileTime.fromMillis(0));
    var replay = new LogReplay(new DirectIo(null), new LogIndex(), new DamageReports());
    replay.read(LogSegment.at(segment));
    replay.rewriteLastBatch();
    assertThat(Files.getLastModifiedTime(segment).toMillis()).isPositive();
    assertThat(segment).hasBinaryContent(content);
  }

  /** Its records stay live, so that their segment is not dropped. */
  private static void logForAnotherGroup(Path folder, int first) throws IOException {
    try (var log =
        new LogFiles(folder.resolve("log"), LogFiles.SEGMENT_BYTES, new DamageReports())) {
      for (int number = first; number < first + 2; number++) {
        log.write(List.of(new Change.Put(Keys.of(1, number), new byte[1])));
      }
    }
  }

  private LogFiles openLog() throws IOException {
    return new LogFiles(root, LogFiles.SEGMENT_BYTES, new DamageReports());
  }

  private static void overwriteOneKey(LogFiles log) {
    log.write(List.of(new Change.Put(Keys.of(0, 1), new byte[100])));
  }

  private SingleReplica start(boolean bootstraps) {
    return new SingleReplica("a", root, group, List.of("a"), bootstraps);
  }

  /** Commits keys until the log has been trimmed, and returns the state's folder. */
  private Path fill() throws Exception {
    try (var replica = start(true)) {
      await(replica::leads);
      IntStream.range(0, KEYS).forEach(key -> replica.add("a rather long key " + key).join());
      await(replica::hasTrimmedItsLog);
    }
    return filesIn(root.resolve("state"), "").getFirst();
  }

  private static List<Path> filesIn(Path folder, String suffix) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }

  private static void flipABit(Path file, int at) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[at] ^= 1;
    Files.write(file, bytes);
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }
}
