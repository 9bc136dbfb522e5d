package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One voter is down, and the machine of another reboots. */
class RebootTest {
  private Script s = new Script(3, Settings.TINY);

  @AfterEach
  void nothingWasLost() {
    assertThat(s.failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"A", "B"})
  void aCleanStopNeedsNoOperatorHoweverOftenItIsRepeated(String name) {
    s.c.stop(MemoryDisk::crash);
    for (int i = 0; i < 3; i++) {
      s.stopCleanly(s.server(name));
      s.server(name).restart(MemoryDisk::cutPower);
      assertThat(s.writeOn("AB")).isTrue();
    }
    s.c.start(false);
    s.expectWhole("ABC");
  }

  @Test
  void norDoesItWithTwoOfFiveDown() {
    s = new Script(5, Settings.TINY);
    s.d.stop(MemoryDisk::crash);
    s.e.stop(MemoryDisk::crash);
    s.stopCleanly(s.b);
    s.b.restart(MemoryDisk::cutPower);
    assertThat(s.writeOn("ABC")).isTrue();
  }

  @Test
  void fourOfFiveGoOnThroughOnePowerCutAtATime() {
    s = new Script(5, Settings.TINY);
    s.e.stop(MemoryDisk::crash);
    for (String name : Script.names("DCBAD")) {
      s.server(name).restart(MemoryDisk::cutPower);
      assertThat(s.writeOn("ABCD")).as("a write after %s's power cut", name).isTrue();
    }

    s.a.stop(MemoryDisk::wipe);
    s.b.stop(MemoryDisk::wipe);
    s.e.start(false);
    assertThat(s.writeOn("CDE")).as("a write with the voter that was away").isTrue();
  }

  @Test
  void oneOfFiveIsAdmittedThoughAnotherDiesJustAfterTheirUnanimousVote() {
    s = new Script(5, Settings.TINY);
    s.links =
        (from, _, sent) ->
            !(from == s.d && sent.hasAccepted()) && !(from != s.a && sent.hasPreVoteRequest());
    List.of(s.a, s.c, s.d).forEach(server -> server.restart(MemoryDisk::cutPower));
    assertThat(s.runUntil(() -> s.a.leads() && s.c.isProven(), 10_000)).isTrue();

    s.e.stop(MemoryDisk::wipe);
    s.connectAll();
    assertThat(s.runUntil(s.d::isProven, 10_000)).isTrue();
  }

  /** The unanimous vote keeps A in the lead, so no new term ends the wait. */
  @Test
  void twoAreAdmittedThoughMoreThanOneAppendIsUncommitted() {
    s.links =
        (from, _, sent) ->
            !(from == s.c && sent.hasAccepted()) && !(from != s.a && sent.hasPreVoteRequest());
    List.of(s.a, s.b, s.c).forEach(server -> server.restart(MemoryDisk::cutPower));
    assertThat(s.runUntil(() -> s.a.leads() && s.b.isProven(), 10_000)).isTrue();

    s.b.stop(MemoryDisk::cutPower);
    fillThePipeline();
    s.b.start(false);
    s.connectAll();

    assertThat(s.writeOn("ABC")).isTrue();
    s.expectWhole("ABC");
  }

  /** Here it is B's proxy that keeps A in the lead. */
  @Test
  void soIsOneBesideAStoppedVoter() {
    s.c.stop(MemoryDisk::cutPower);
    s.runFor(3000);
    s.stopCleanly(s.b);
    fillThePipeline();

    s.c.start(false);

    assertThat(s.writeOn("AC")).isTrue();
  }

  private void fillThePipeline() {
    for (int key = 0; key < 10; key++) {
      s.a.hashMachine.write(key, Settings.TINY.batchBytes());
      s.runFor(5);
    }
  }

  @Test
  void aStopWithoutAStoreKeepsTheMark() {
    s = Script.withoutStore(3);
    s.stopCleanly(s.b);
    s.a.stop(MemoryDisk::crash);
    s.b.start(false);
    assertThat(s.writeOn("BC")).isTrue();
  }

  @Test
  void theOthersGoOnWhileAReplicaThatLeftATokenIsAway() {
    s.c.stop(MemoryDisk::crash);
    s.stopCleanly(s.b);
    s.c.start(false);
    assertThat(s.writeOn("AC")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"A", "B", "AB"})
  void aPowerCutNeedsNoOperatorOnceTheSurvivorsAreNamed(String names) {
    s.c.stop(MemoryDisk::crash);
    s.noteDown(s.a, s.c);
    Script.names(names).forEach(name -> s.server(name).restart(MemoryDisk::cutPower));
    assertThat(s.writeOn("AB")).isTrue();

    s.c.start(false);
    s.keepMovingTo("ABC");
    s.expectWhole("ABC");
  }

  /** C's copy takes six seconds. */
  @ParameterizedTest
  @ValueSource(strings = {"A", "B"})
  void aDroppedVoterOnAProvenDiskIsTakenBackBeforeItHasCaughtUp(String lost) {
    s.c.stop(MemoryDisk::crash);
    dropC();
    writeMuch();
    s.keepMovingTo("ABC");
    s.c.start(false);
    s.runFor(300);

    s.server(lost).stop(MemoryDisk::wipe);
    s.runFor(10_000);
    assertThat(s.writeOn("ABC")).isTrue();
  }

  @Test
  void oneOnABlankDiskIsNot() {
    s.c.stop(MemoryDisk::wipe);
    dropC();
    writeMuch();
    s.keepMovingTo("ABC");
    s.c.start(false);
    s.runFor(1000);

    assertThat(s.c.isProven()).isFalse();
    assertThat(s.a.report().learners()).containsExactly("C");
    assertThat(s.a.report().voters()).containsExactlyInAnyOrder("A", "B");
  }

  @Test
  void aVoterThatLeavesAgainBeforeItsPromotionIsNotWaitedFor() {
    s.c.stop(MemoryDisk::crash);
    dropC();
    s.keepMovingTo("ABC");
    s.c.restart(MemoryDisk::cutPower);
    assertThat(s.runUntil(() -> !s.a.report().learners().isEmpty(), 3000)).isTrue();
    s.c.stop(MemoryDisk::crash);
    s.runFor(10_000);
    s.b.restart(MemoryDisk::cutPower);
    assertThat(s.writeOn("AB")).isTrue();
  }

  /** Leaves two voters, as a rebuild does for a while, and as earlier releases did for long. */
  private void dropC() {
    s.runFor(2000);
    s.a.hashMachine.log.moveTo(Script.names("AB"));
    s.expectWhole("AB");
  }

  private void writeMuch() {
    for (int key = 100; key < 200; key++) {
      s.a.hashMachine.write(key, 4000);
    }
    s.runFor(3000);
  }

  @Test
  void aPowerCutBeforeTheSurvivorsAreNamedWaits() {
    s.c.stop(MemoryDisk::crash);
    s.b.restart(MemoryDisk::cutPower);
    s.runFor(600_000);
    assertThat(s.writeOn("AB")).isFalse();
  }
}
