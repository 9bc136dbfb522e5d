package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica whose state is damaged keeps its log and its vote, and copies the state of a peer. */
class StateRepairTest {
  private final Script s = new Script(3, Settings.TINY, true);

  StateRepairTest() {
    for (int key = 0; key < 60; key++) {
      s.a.hashMachine.write(key, 40);
    }
    s.runFor(6000);
  }

  @AfterEach
  void nothingWentWrong() {
    assertThat(s.failures).isEmpty();
  }

  private static void rotAll(Server server) {
    for (int i = 0; i < 200; i++) {
      server.disk.rotState();
    }
  }

  private void expectRepaired() {
    assertThat(s.runUntil(() -> s.servers.stream().noneMatch(it -> it.disk.hasRot()), 30_000))
        .isTrue();
    s.runFor(1000);
    s.expectWhole("ABC");
    assertThat(List.of(s.a, s.b, s.c)).allMatch(server -> server.report().damage().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatAScrubOrACompactionFindsIsReportedAndRepaired(boolean byCompaction) {
    s.keepWriting(10);
    rotAll(s.c);
    s.links = (_, _, sent) -> !sent.hasChunk();
    s.c.disk.scrub(byCompaction);
    s.runFor(3000);
    assertThat(s.c.report().damage()).contains("checksum");
    s.connectAll();
    expectRepaired();
  }

  @Test
  void aLeaderWhoseReadFailsStepsDownAndIsRepaired() {
    s.links = (_, _, sent) -> !sent.hasChunk();
    rotAll(s.a);
    s.keepWriting(10);
    s.runFor(100);
    assertThat(s.a.leads()).isFalse();
    assertThat(s.runUntil(s.a::leads, 5000)).as("it leads before it is repaired").isFalse();
    s.connectAll();
    expectRepaired();
  }

  @Test
  void aLeaderHandsOverAsSoonAsItsDamageIsKnown() {
    s.links = (_, _, sent) -> !sent.hasChunk();
    rotAll(s.a);
    s.a.disk.scrub(false);
    s.runFor(200);
    assertThat(s.leaders()).hasSize(1).doesNotContain(s.a);
  }

  @Test
  void aDamagedReplicaThatKnowsOnlyVotersWhoHaveLeftCopiesFromItsNewLeader() {
    var old = s.c.disk.image();
    for (var server : List.of(s.d, s.e)) {
      server.stop(MemoryDisk::crash);
      server.holdsGroup = true;
      server.start(false);
    }
    s.keepMovingTo("CDE");
    s.keepWriting(10);
    s.runFor(10_000);
    s.a.stop(MemoryDisk::crash);
    s.b.stop(MemoryDisk::crash);
    s.expectWhole("CDE");

    s.links = (_, to, _) -> to != s.c;
    s.c.replaceMachine(old);
    rotAll(s.c);
    s.c.disk.scrub(true);
    s.runFor(1000);
    assertThat(s.c.report().damage()).isNotEmpty();
    s.connectAll();

    assertThat(s.runUntil(() -> s.c.report().damage().isEmpty(), 60_000)).isTrue();
    s.expectWhole("CDE");
  }

  @Test
  void aReplicaWithoutAStateStillMakesAMajority() {
    s.b.stop(MemoryDisk::crash);
    s.links = (_, _, sent) -> !sent.hasChunk();
    rotAll(s.c);
    s.c.disk.scrub(true);
    s.runFor(1000);
    assertThat(s.c.report().waitingFor()).isNotEmpty();
    assertThat(s.write(s.a)).isTrue();
    s.b.start(false);
    s.connectAll();
    expectRepaired();
  }

  @Test
  void theOnlyLogWithACommitIsAppliedToAFollowersState() {
    s.connect("AC");
    rotAll(s.c);
    s.links = (from, to, sent) -> from != s.b && to != s.b && !sent.hasChunk();
    s.c.disk.scrub(true);
    assertThat(s.write(s.a)).isTrue();
    s.a.stop(MemoryDisk::crash);
    s.connectAll();
    assertThat(s.writeOn("BC")).isTrue();
    s.a.start(false);
    expectRepaired();
  }

  /** No peer knows that the entry at A's floor is committed, so none has a state for A to copy. */
  @Test
  void theBestLogLeadsWithoutAStateUntilItsPeersHaveCaughtUp() {
    long known = s.a.report().appliedIndex();
    s.links =
        (from, to, sent) -> to != s.c && (from != s.a || sent.getAppend().getCommit() <= known);
    s.a.hashMachine.write(1, 20_000);
    s.runFor(20);
    s.connect();
    s.a.hashMachine.write(2, 8);
    s.runFor(3000);
    s.a.restart(MemoryDisk::crash);
    s.runFor(3000);
    rotAll(s.a);
    s.a.disk.scrub(true);
    s.b.restart(MemoryDisk::cutPower);
    s.connectAll();

    expectRepaired();
  }

  /** Only A can be elected: it has the longest log, and B is not proven. */
  @Test
  void aReplicaThatHasLedWithoutAStateLeavesTheNextElectionToOthers() {
    s.connect();
    s.a.hashMachine.write(2, 8);
    s.runFor(3000);
    rotAll(s.a);
    s.a.disk.scrub(true);
    s.b.restart(MemoryDisk::cutPower);
    s.runFor(10_000);
    s.links = (_, _, sent) -> !sent.hasChunk();

    assertThat(s.writeOn("BC")).isTrue();
  }

  /** The rate limit holds the chunk after a large one back for over a second. */
  @Test
  void aSlowCopyIsNotAbandonedWhileThereIsNoBetterSource() {
    s.a.hashMachine.write(1, 100_000);
    s.runFor(6000);
    s.links = (_, _, sent) -> sent.hasFetch() || sent.hasChunk();
    s.runFor(3000);
    rotAll(s.c);
    s.c.disk.scrub(true);
    s.runFor(100);
    assertThat(s.c.report().damage()).isNotEmpty();

    assertThat(s.runUntil(() -> s.c.report().damage().isEmpty(), 30_000)).isTrue();
  }

  @Test
  void twoDamagedStatesAreRepairedFromTheThird() {
    rotAll(s.a);
    rotAll(s.b);
    s.b.disk.scrub(true);
    s.keepWriting(10);
    expectRepaired();
  }

  @Test
  void aDamagedSourceIsRepairedBeforeItRefillsAWipedReplica() {
    rotAll(s.a);
    s.b.restart(MemoryDisk::wipe);
    expectRepaired();
  }

  @Test
  void aReplicaThatRestartsOnADamagedStateIsRepaired() {
    s.keepWriting(10);
    s.runFor(1000);
    rotAll(s.c);
    s.c.restart(MemoryDisk::crash);
    s.runFor(100);
    s.c.disk.scrub(false);
    expectRepaired();
  }

  /** The copy drops its writes, so the head on the disk still names the old state. */
  @Test
  void theOldStateIsKeptIfItsCopyIsDamagedOnTheWay() {
    s.keepWriting(10);
    rotAll(s.c);
    s.c.disk.scrub(true);
    s.links =
        (from, to, sent) -> {
          if (from == s.c && sent.getFetch().getNumber() > 0) {
            rotAll(s.c);
            s.c.disk.scrub(true);
          }
          return to != s.c || !sent.hasChunk() || s.figure("COPY_FINISHED") == 0;
        };
    assertThat(s.runUntil(() -> s.figure("COPY_FINISHED") > 0, 30_000)).isTrue();
    s.runFor(1000);
    s.c.restart(MemoryDisk::crash);
    s.runFor(1000);
    s.connectAll();
    s.c.disk.scrub(false);
    expectRepaired();
  }

  @Test
  void aLogThatLostRecordsIsWholeAgainBeforeTheNextRestart() {
    s.write(s.a);
    for (int i = 0; i < 200; i++) {
      s.c.disk.rotLog();
    }
    s.runFor(5000);
    s.connect();
    s.c.restart(MemoryDisk::crash);
    s.runFor(100);
    assertThat(s.c.isProven()).isTrue();
  }
}
