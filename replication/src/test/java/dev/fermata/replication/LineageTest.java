package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.disk.Change;
import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.schema.StateHead;
import dev.fermata.replication.store.Keys;
import dev.fermata.replication.store.StateStore;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that an earlier release has left at different indexes end with one state. */
@ParameterizedClass
@ValueSource(longs = {0, 1})
class LineageTest {
  /** What the earlier release stored as the lineage. Those before format 9 stored none. */
  @Parameter long oldLineage;

  /** Stands for what the earlier release stored differently. It holds the state's index. */
  private static final byte[] TRACE = {9};

  private final Script s = new Script(3, Settings.DEFAULT, true);

  @AfterEach
  void allHaveOneStateAndTakeDiffs() {
    s.keepWriting(10);
    s.runFor(20_000);
    assertThat(servers().map(LineageTest::traceOf).distinct()).hasSize(1);
    long applied = s.figure("applied");
    long writes = s.figure("writes");
    s.runFor(5_000);
    assertThat(s.figure("applied") - applied).isEqualTo(s.figure("writes") - writes);
    s.expectWhole("ABC");
    assertThat(s.failures).isEmpty();
  }

  @Test
  void statesAtOneIndexAreNotCopied() {
    writeAndSave();
    upgrade();
    s.runFor(20_000);

    assertThat(s.figure("COPY_STARTED")).isZero();
  }

  @Test
  void aFollowerThatWasBehindCopiesItsLeaderThoughNothingIsWritten() {
    leaveEachAtAnotherIndex();
    s.runFor(20_000);

    assertThat(servers().map(LineageTest::traceOf).distinct()).hasSize(1);
  }

  @Test
  void soDoesOneThatWasAheadAndReturnsLate() {
    leaveEachAtAnotherIndex();
    s.a.stop(MemoryDisk::crash);
    assertThat(s.writeOn("BC")).isTrue();
    s.a.start(false);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void crashesAndElectionsMeanwhileChangeNothing(int seed) {
    var random = new Random(seed);
    leaveEachAtAnotherIndex();
    s.keepWriting(10);
    for (int crash = 0; crash < 8; crash++) {
      s.runFor(random.nextInt(1_500));
      s.servers.get(random.nextInt(3)).restart(MemoryDisk::crash);
    }
  }

  private void leaveEachAtAnotherIndex() {
    writeAndSave();
    s.links = (_, to, _) -> to != s.c;
    writeAndSave();
    s.links = (_, to, sent) -> to != s.c && !sent.hasDiff();
    s.write(s.a);
    s.runFor(2_000);
    upgrade();
    assertThat(servers().map(LineageTest::traceOf)).doesNotHaveDuplicates();
    s.connectAll();
  }

  private void writeAndSave() {
    s.write(s.a);
    s.runFor(10_000);
  }

  /** Stops all, and makes each state look as an earlier release would have left it. */
  private void upgrade() {
    servers().forEach(server -> server.loop.stop());
    for (var server : servers().toList()) {
      var disk = server.disk.mount(s.scheduler.newLoop());
      var head = headOf(server).toBuilder().clearFormat().setLineage(oldLineage).build();
      byte[] index = {(byte) head.getApplied().getIndex()};
      disk.writeState(
          List.of(
              new Change.Put(Keys.of(Server.GROUP, head.getGeneration(), TRACE), index),
              new Change.Put(Keys.head(Server.GROUP), Checksummed.seal(head))),
          () -> disk.flushState(Server.GROUP, () -> {}));
    }
    s.runFor(1_000);
    servers().forEach(server -> server.restart(MemoryDisk::crash));
  }

  private Stream<Server> servers() {
    return Stream.of(s.a, s.b, s.c);
  }

  private static StateHead headOf(Server server) {
    return StateStore.headIn(server.disk.mount(server.loop).state(), Server.GROUP);
  }

  private static byte traceOf(Server server) {
    var key = Keys.of(Server.GROUP, headOf(server).getGeneration(), TRACE);
    return server.disk.mount(server.loop).state().get(key)[0];
  }
}
