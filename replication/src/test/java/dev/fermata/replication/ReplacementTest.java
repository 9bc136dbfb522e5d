package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second voter is lost for good while a first is being replaced. */
class ReplacementTest {
  @ParameterizedTest
  @ValueSource(strings = {"A", "B"})
  void aBlankServerUnderItsNameRepairsTheGroup(String name) {
    var s = new Script(3, Settings.TINY);
    s.c.stop(MemoryDisk::wipe);
    s.d.open(false);
    s.keepWriting(10);
    s.keepMovingTo("ABD");
    assertThat(s.runUntil(() -> s.b.report().voters().size() == 2, 30_000)).isTrue();

    s.server(name).stop(MemoryDisk::wipe);
    assertThat(s.writeOn("ABD")).as("a write with one voter of two").isFalse();

    s.server(name).start(false);
    assertThat(s.writeOn("ABD")).isTrue();
    s.expectWhole("ABD");
    assertThat(s.failures).isEmpty();
  }

  /** E is only away. D dies just before E would be dropped, and C loses its disk later. */
  @Test
  void noVoterIsDroppedJustAfterAnotherHasDied() {
    var s = new Script(5, Settings.TINY);
    s.e.stop(MemoryDisk::crash);
    s.f.open(false);
    s.runFor(10_000);
    s.d.stop(MemoryDisk::wipe);
    s.keepMovingTo("ABCDF");
    s.runFor(3_000);

    s.c.restart(MemoryDisk::wipe);
    s.e.start(false);
    assertThat(s.writeOn("ABCE")).as("a write with three sound voters of five").isTrue();
    assertThat(s.failures).isEmpty();
  }

  /** Whenever two others are lost, E's return or its replacement leaves a majority. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void fiveVotersSurviveTwoLossesAtEachStepOfAReplacement(int steps) {
    var s = new Script(5, Settings.TINY);
    s.e.stop(MemoryDisk::crash);
    s.runFor(10_000);
    s.f.open(false);
    s.keepMovingTo("ABCDF");
    for (int i = 0; i < steps; i++) {
      long changes = s.figure("MEMBERS_CHANGED");
      assertThat(s.runUntil(() -> s.figure("MEMBERS_CHANGED") > changes, 30_000)).isTrue();
    }

    s.c.stop(MemoryDisk::wipe);
    s.d.stop(MemoryDisk::wipe);
    s.e.start(false);
    assertThat(s.writeOn("ABEF")).isTrue();
    assertThat(s.failures).isEmpty();
  }

  @Test
  void fourVotersThatLoseTwoDisksSayWhichNodeTheyNeed() {
    var s = new Script(4, Settings.TINY);
    s.keepWriting(10);
    s.runFor(1000);

    s.d.stop(MemoryDisk::wipe);
    s.c.restart(MemoryDisk::wipe);
    assertThat(s.writeOn("ABC")).as("a write with two sound voters of four").isFalse();
    assertThat(s.a.report().waitingFor()).contains("It needs D.", "start a blank node");

    s.d.start(false);
    assertThat(s.writeOn("ABCD")).isTrue();
    s.expectWhole("ABCD");
    assertThat(s.failures).isEmpty();
  }
}
