package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.memory.MemoryDisk.Image;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group of three with a token store has been without C for a while. */
class TwoSurvivorsTest {
  private final Script s = new Script(3, Settings.TINY);

  @BeforeEach
  void loseC() {
    s.c.stop(MemoryDisk::crash);
    s.noteDown(s.a, s.c);
    assertThat(s.write(s.a)).isTrue();
  }

  @AfterEach
  void nothingWasLost() {
    assertThat(s.failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"A", "B"})
  void itStandsInForEitherOfTheOthers(String lost) {
    s.server(lost).stop(MemoryDisk::wipe);
    s.c.start(false);
    assertThat(s.writeOn("ABC")).isTrue();
  }

  @Test
  void itStillDoesAfterTheOthersHaveGoneOnThroughPowerCutsAndLostDisks() {
    for (String names : new String[] {"A", "B", "AB"}) {
      Script.names(names).forEach(name -> s.server(name).restart(MemoryDisk::cutPower));
      assertThat(s.writeOn("AB")).as("a write after the power cut of %s", names).isTrue();
    }
    s.a.replaceMachine(Image.EMPTY);
    assertThat(s.writeOn("AB")).isTrue();

    itStandsInForEitherOfTheOthers("B");
  }

  @Test
  void afterACleanStopOfAnotherItMayHaveRebooted() {
    s.stopCleanly(s.b);
    s.c.restart(MemoryDisk::cutPower);
    assertThat(s.writeOn("AC")).isTrue();
  }

  @Test
  void ifTheStoreHasMissedThatStopTheyWaitForThatOne() {
    s.store.reachable = false;
    s.stopCleanly(s.b);
    s.store.reachable = true;
    s.c.restart(MemoryDisk::cutPower);
    assertThat(s.writeOn("AC")).isFalse();

    s.b.start(false);
    assertThat(s.writeOn("ABC")).isTrue();
  }

  @Test
  void theSurvivorsWaitIfOneMayHaveForgottenWhatItCommittedWithTheAbsentee() {
    Image old = s.a.disk.image();
    s.connect("AC");
    s.c.start(false);
    assertThat(s.writeOn("AC")).isTrue();

    s.connect("AB");
    s.a.replaceMachine(old);
    assertThat(s.writeOn("AB")).isFalse();
    s.connectAll();
    s.expectWhole("ABC");
  }

  @Test
  void anAbsenteeThatLeadsCommitsNothingWithOneSurvivor() {
    s.store.reachable = false;
    s.links = (_, _, sent) -> !sent.hasAdmit();
    s.c.restart(MemoryDisk::cutPower);
    s.runFor(2000);
    s.links =
        (from, to, sent) ->
            (from == s.c || !sent.hasPreVoteRequest()) && !(to == s.b && sent.hasAppend());
    s.a.restart(MemoryDisk::crash);
    assertThat(s.runUntil(() -> "C".equals(s.c.report().leader()), 8000)).isTrue();
    assertThat(s.writeOn("AC")).isFalse();

    s.connectAll();
    assertThat(s.writeOn("ABC")).isTrue();
  }

  @Test
  void theAbsenteeDoesNotGoOnWithASurvivorsReplacedMachine() {
    MemoryDisk old = s.b.replaceMachine(Image.EMPTY);
    assertThat(s.writeOn("AB")).isTrue();

    s.connect("BC");
    s.runFor(10);
    s.b.moveTo(old);
    s.c.start(false);
    assertThat(s.writeOn("BC")).isFalse();
  }
}
