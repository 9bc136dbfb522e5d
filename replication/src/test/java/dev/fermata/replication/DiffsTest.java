package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Followers write their leader's diffs, and apply commands only when they must. */
class DiffsTest {
  private Script s = new Script(3, Settings.DEFAULT, true);

  @AfterEach
  void nothingWentWrong() {
    s.expectWhole("ABC");
    assertThat(s.failures).isEmpty();
  }

  /** How many replicas apply each command, over the next seconds. */
  private double appliers() {
    long applied = s.figure("applied");
    long writes = s.figure("writes");
    s.runFor(10_000);
    return (double) (s.figure("applied") - applied) / (s.figure("writes") - writes);
  }

  @Test
  void onlyTheLeaderApplies() {
    s.keepWriting(10);
    assertThat(appliers()).isEqualTo(1);
  }

  @Test
  void aLightLoadIsSavedSeldomAndStillOnlyByTheLeader() {
    // Followers apply the entry that raises a new group's format, and so cannot take its first
    // diff.
    s.runFor(3_000);
    int[] diffs = {0};
    s.links =
        (_, to, sent) -> {
          diffs[0] += to == s.c && sent.hasDiff() ? 1 : 0;
          return true;
        };
    s.keepWriting(200);
    assertThat(appliers()).isEqualTo(1);
    assertThat(diffs[0]).isBetween(5, 8);
  }

  @Test
  void aFollowerThatGetsNoDiffsAppliesAndStopsOnceTheyComeAgain() {
    s.keepWriting(10);
    s.links = (_, to, sent) -> to != s.c || !sent.hasDiff();
    assertThat(appliers()).isBetween(1.8, 2.0);
    s.connectAll();
    s.runFor(1000);
    assertThat(appliers()).isEqualTo(1);
  }

  @Test
  void aLostDiffIsMadeUpFromTheLog() {
    s.keepWriting(10);
    s.links = (_, to, sent) -> to != s.c || !sent.hasDiff() || s.random.nextInt(4) > 0;
    assertThat(appliers()).isBetween(1.05, 1.6);
  }

  @Test
  void allGoBackToDiffsAfterAHandOverAndARestart() {
    s.keepWriting(10);
    s.runFor(1100);
    s.a.hashMachine.log.handOver("C");
    s.runFor(1100);
    s.b.restart(MemoryDisk::crash);
    s.runFor(2000);
    assertThat(s.leaders()).containsExactly(s.c);
    assertThat(appliers()).isEqualTo(1);
  }

  @Test
  void aFollowerThatReturnsWaitsForNothingOnlyOnceItHasAppliedWhatItMissed() {
    s.keepWriting(10);
    s.b.stop(MemoryDisk::crash);
    s.runFor(3000);
    long missed = s.a.hashMachine.log.appliedIndex();

    s.b.start(false);
    assertThat(s.runUntil(() -> s.b.hashMachine.log.report().waitingFor().isEmpty(), 1000))
        .isTrue();
    assertThat(s.b.hashMachine.log.appliedIndex()).isGreaterThanOrEqualTo(missed);
  }

  @Test
  void aSaveTooLargeToSendIsWorkedOutByEachReplica() {
    s.a.hashMachine.write(1, 16 << 20);
    s.links =
        (_, _, sent) -> {
          assertThat(sent.getDiff().size()).isLessThan(1 << 20);
          return true;
        };
    s.runFor(1000);
    assertThat(s.highestAcked).isEqualTo(2);
  }

  @Test
  void aNewLeaderKnowsHowOldItsLastCommandIs() {
    s.write(s.a);
    s.runFor(5000);
    s.a.hashMachine.log.handOver("C");
    s.runFor(100);
    assertThat(s.c.hashMachine.log.quietMillis()).isBetween(5200L, 5400L);
  }
}
