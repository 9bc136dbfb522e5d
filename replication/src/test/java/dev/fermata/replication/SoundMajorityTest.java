package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.memory.MemoryDisk.Image;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ordinary sequences of stops, moves and deaths, after which a majority must go on by itself. */
class SoundMajorityTest {
  private Script s = new Script(3, Settings.TINY);

  @AfterEach
  void nothingWasLost() {
    assertThat(s.failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ABCD", "DCBA", "BACD", "CABD", "DBAC"})
  void fourOfFiveStopInTurnAndStartAgain(String order) {
    s = new Script(5, Settings.TINY);
    s.e.stop(MemoryDisk::crash);
    for (int round = 0; round < 2; round++) {
      all(order).forEach(s::stopCleanly);
      all(order).forEach(server -> server.start(false));
      assertThat(s.writeOn(order)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"A", "C", "D"})
  void withOneOfFiveDownACleanStopSurvivesThePowerCutOfAnyOther(String other) {
    s = new Script(5, Settings.TINY);
    s.e.stop(MemoryDisk::wipe);
    s.stopCleanly(s.b);
    s.server(other).restart(MemoryDisk::cutPower);
    s.b.start(false);
    assertThat(s.writeOn("ABCD")).isTrue();
  }

  @Test
  void aVoterWhoseDiskHangsIsReplaced() {
    s.c.disk.setHangs(true);
    s.d.open(false);
    s.keepMovingTo("ABD");
    s.expectWhole("ABD");
    assertThat(s.c.report().waitingFor()).contains("its disk does not finish a write");
  }

  @Test
  void anotherMayBeEvictedJustAfterAnIdleDiskBeganToHang() {
    s.runFor(10_000);
    s.c.disk.setHangs(true);
    s.stopCleanly(s.b);
    s.b.restart(MemoryDisk::cutPower);
    assertThat(s.writeOn("AB")).isTrue();
  }

  @Test
  void anIdleGroupLeavesOutAVoterWhoseDiskHangsAndTakesItBack() {
    s.runFor(10_000);
    s.c.disk.setHangs(true);
    for (int i = 0; i < 5; i++) {
      s.noteDown(s.a, s.c);
    }
    s.b.restart(MemoryDisk::cutPower);
    assertThat(s.writeOn("AB")).isTrue();

    s.c.disk.setHangs(false);
    s.keepMovingTo("ABC");
    s.expectWhole("ABC");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void disksMayReturnToMachinesThatHaveTheirEarlierMarks(int size) {
    s = new Script(size, Settings.TINY);
    String voters = "ABC".substring(0, size);
    var earlier = all(voters).stream().map(it -> it.replaceMachine(it.disk.image())).toList();
    assertThat(s.writeOn(voters)).isTrue();

    for (int i = 0; i < size; i++) {
      earlier.get(i).restore(s.servers.get(i).disk.image());
      s.servers.get(i).moveTo(earlier.get(i));
    }
    assertThat(s.writeOn(voters)).isTrue();
  }

  /** The copy gets a later serial than the machine's mark, by hearing of a later term. */
  @Test
  void anOldCopyThatHasRunElsewhereIsNotProvenByThat() {
    Image old = s.b.disk.image();
    s.connect("AB");
    assertThat(s.write(s.a)).isTrue();
    s.links = (_, _, sent) -> !sent.hasAppend();
    MemoryDisk machine = s.b.replaceMachine(old);
    s.a.restart(MemoryDisk::crash);
    s.runFor(5000);

    s.connect("BC");
    machine.restore(s.b.disk.image());
    s.b.moveTo(machine);
    assertThat(s.writeOn("BC")).isFalse();
    assertThat(s.b.report().waitingFor()).contains("may be an old copy");
  }

  @Test
  void aCopyFromALongerEarlierRunIsStillKnownToBeOld() {
    s = new Script(1, Settings.TINY);
    for (int i = 0; i < 50; i++) {
      s.write(s.a);
    }
    Image old = s.a.disk.image();
    s.a.restart(MemoryDisk::cutPower);
    assertThat(s.writeOn("A")).isTrue();

    s.a.restart(disk -> disk.restore(old));
    assertThat(s.writeOn("A")).isFalse();
    assertThat(s.a.report().waitingFor()).contains("older than what it has acknowledged");
  }

  @Test
  void oneSpareReplacesOneOfTwoThatStayDown() {
    s = new Script(5, Settings.TINY);
    all("DE").forEach(server -> server.stop(MemoryDisk::crash));
    s.f.open(false);
    s.keepMovingTo("ABCEF");
    s.runFor(20_000);
    assertThat(s.a.report().voters()).containsExactlyInAnyOrder("A", "B", "C", "E", "F");

    s.a.stop(MemoryDisk::wipe);
    assertThat(s.writeOn("BCF")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"A", "B"})
  void aProxyCountsWhileTheGroupMoves(String evicted) {
    s.c.stop(MemoryDisk::cutPower);
    s.d.open(false);
    s.keepMovingTo("ACD");
    s.runFor(3000);
    assertThat(s.a.report().learners()).containsExactly("D");

    s.stopCleanly(s.server(evicted));
    s.c.start(false);
    assertThat(s.writeOn("ABC")).isTrue();
  }

  @Test
  void aStoreThatFailsForAMomentStillGetsTheTokens() {
    s.store.losesAnswers = true;
    all("ABC").forEach(server -> server.stopCleanly(MemoryDisk::cutPower));
    s.runFor(500);
    s.store.losesAnswers = false;
    s.runFor(3500);

    all("AB").forEach(server -> server.start(false));
    assertThat(s.writeOn("AB")).isTrue();
  }

  @Test
  void aStopDuringARedemptionLeavesANewToken() {
    s.c.stop(MemoryDisk::crash);
    s.stopCleanly(s.b);
    for (int millis = 20; millis < 60; millis++) {
      s.b.restart(MemoryDisk::cutPower);
      s.runFor(millis);
      s.stopCleanly(s.b);
    }
    s.b.restart(MemoryDisk::cutPower);
    assertThat(s.writeOn("AB")).isTrue();
  }

  @Test
  void aStoreThatIsMountedLateIsAskedAgain() {
    all("ABC").forEach(s::stopCleanly);
    s.store.mounted = false;
    all("AB").forEach(server -> server.restart(MemoryDisk::cutPower));
    assertThat(s.writeOn("AB")).isFalse();

    s.store.mounted = true;
    assertThat(s.writeOn("AB")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"A", "C"})
  void anAdmissionThatAHungDiskWouldBlockVoidsNoToken(String hung) {
    s.stopCleanly(s.b);
    s.server(hung).disk.setHangs(true);
    s.store.reachable = false;
    s.b.restart(MemoryDisk::cutPower);
    s.runFor(3000);

    s.store.reachable = true;
    assertThat(s.writeOn("ABC")).isTrue();
  }

  /** The log is trimmed during the copy, since it outgrows the state while C is silent. */
  @Test
  void aCopyThatTheLogNoLongerContinuesIsNotFinished() {
    beginALongCopyToC();
    s.links = (from, to, _) -> from != s.c && to != s.c;
    outgrowTheState();
    s.connectAll();

    s.expectWhole("ABC");
    assertThat(s.figure("COPY_FINISHED")).isOne();
    assertThat(s.figure("COPY_ABANDONED")).isPositive();
  }

  @Test
  void aCopyThatMakesProgressKeepsALogThatOutgrowsTheState() {
    beginALongCopyToC();
    outgrowTheState();

    s.expectWhole("ABC");
    assertThat(s.figure("COPY_FINISHED")).isOne();
    assertThat(s.figure("COPY_ABANDONED")).isZero();
  }

  private void beginALongCopyToC() {
    s.c.stop(MemoryDisk::wipe);
    for (int key = 100; key < 200; key++) {
      s.a.hashMachine.write(key, 4000);
    }
    s.runFor(3000);
    s.c.start(false);
    assertThat(s.runUntil(() -> s.figure("COPY_STARTED") > 0, 5000)).isTrue();
  }

  private void outgrowTheState() {
    for (int i = 0; i < 200; i++) {
      s.leaders().getFirst().hashMachine.write(100, 4000);
    }
    s.runFor(3000);
  }

  private List<Server> all(String names) {
    return Script.names(names).stream().map(s::server).toList();
  }

  /** Nobody is admitted yet, so the leader can commit nothing. */
  @Test
  void allNameAVoterThatDiesJustAfterAUnanimousVote() {
    s.links =
        (from, _, sent) ->
            from == s.a
                || sent.hasPreVote()
                || sent.hasVote()
                || (from == s.b && !sent.hasPreVoteRequest());
    all("ABC").forEach(server -> server.restart(MemoryDisk::cutPower));
    assertThat(s.runUntil(s.a::isProven, 8000)).isTrue();
    s.c.stop(MemoryDisk::wipe);
    s.connectAll();
    s.runFor(10_000);
    for (Server server : all("AB")) {
      assertThat(server.report().waitingFor()).contains("yet from C.", "blank node");
    }

    s.c.start(false);
    assertThat(s.writeOn("ABC")).isTrue();
  }

  /** B's proxy keeps A in the lead, but the admission of C must hear the learner too. */
  @Test
  void aReplicaNamesTheMemberThatItsAdmissionWaitsFor() {
    s.c.stop(MemoryDisk::cutPower);
    s.d.open(false);
    s.links = (_, to, sent) -> !(to == s.d && sent.hasAppend());
    s.a.hashMachine.log.moveTo(Script.names("ACD"));
    s.runFor(2000);
    s.stopCleanly(s.b);
    s.d.stop(MemoryDisk::wipe);
    s.c.start(false);
    s.runFor(10_000);
    assertThat(s.c.report().waitingFor()).containsPattern("no word yet from [B, ]*D.*blank node");

    s.d.start(false);
    assertThat(s.writeOn("AC")).isTrue();
  }
}
