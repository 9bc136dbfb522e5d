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

/** A group of five has been without D and E for a while, as after the loss of their zone. */
class SurvivorsTest {
  private final Script s = new Script(5, Settings.TINY);

  @BeforeEach
  void loseAZone() {
    s.d.stop(MemoryDisk::crash);
    s.e.stop(MemoryDisk::crash);
    s.runFor(8000);
    s.noteDown(s.a, s.d);
  }

  @AfterEach
  void nothingWasLost() {
    assertThat(s.failures).isEmpty();
  }

  @Test
  void theOthersGoOnThroughOnePowerCutOrLostDiskAtATime() {
    for (String name : Script.names("BACB")) {
      s.server(name).restart(MemoryDisk::cutPower);
      assertThat(s.writeOn("ABC")).as("a write after %s's power cut", name).isTrue();
      s.server(name).replaceMachine(Image.EMPTY);
      assertThat(s.writeOn("ABC")).as("a write after %s lost its disk", name).isTrue();
    }
    s.d.start(false);
    s.e.restart(MemoryDisk::cutPower);
    s.expectWhole("ABCDE");
  }

  @ParameterizedTest
  @ValueSource(strings = {"A", "B"})
  void aCommitStillTakesThreeDisksOfWhichOneMayBeARebootedAbsentee(String lost) {
    s.server(lost).stop(MemoryDisk::wipe);
    assertThat(s.writeOn("ABC")).isFalse();

    s.d.restart(MemoryDisk::cutPower);
    assertThat(s.writeOn("ABCD")).isTrue();
  }

  @Test
  void aLeaderNeitherCommitsNorReadsWithTheAbsenteesAloneUntilTheStoreAllowsIt() {
    s.store.reachable = false;
    s.connect("ADE");
    s.d.start(false);
    s.e.start(false);
    s.a.hashMachine.read();
    s.a.hashMachine.write(1, 8);
    long writes = s.figure("writes");
    s.runFor(500);

    assertThat(s.d.report().appliedIndex()).isEqualTo(s.a.report().appliedIndex());
    assertThat(s.figure("reads")).isZero();
    assertThat(s.figure("writes")).isEqualTo(writes);
    assertThat(s.d.hashMachine.log.lastEntry()).as("its part in positions").isNull();
    assertThat(s.writeOn("ADE")).isFalse();
    assertThat(s.a.report().waitingFor()).contains("two of them among A, B, C");

    s.store.reachable = true;
    assertThat(s.writeOn("ADE")).isTrue();
    assertThat(s.d.hashMachine.log.lastEntry()).isNotNull();
  }

  @Test
  void oneSurvivorGoesOnWithTheAbsenteesThoughAnotherHadRebooted() {
    s.b.restart(MemoryDisk::cutPower);
    assertThat(s.writeOn("ABC")).isTrue();

    s.a.stop(MemoryDisk::wipe);
    s.b.stop(MemoryDisk::wipe);
    s.d.start(false);
    s.e.start(false);
    assertThat(s.writeOn("CDE")).isTrue();
  }

  /** A and C have the naming upheld, and replace B, whose old machine then meets D and E. */
  @Test
  void aStoreThatIsNotMountedGivesNoSecondVerdict() {
    MemoryDisk old = s.b.replaceMachine(Image.EMPTY);
    assertThat(s.writeOn("ABC")).isTrue();

    s.store.mounted = false;
    s.connect("BDE");
    s.runFor(10);
    s.b.moveTo(old);
    s.d.start(false);
    s.e.start(false);
    assertThat(s.writeOn("BDE")).isFalse();
  }

  @Test
  void anyMajorityServesAgainOnceAnAbsenteeHasReturned() {
    s.store.reachable = false;
    s.d.start(false);
    s.runFor(1000);
    s.a.stop(MemoryDisk::wipe);
    s.b.stop(MemoryDisk::wipe);
    s.e.start(false);
    assertThat(s.writeOn("CDE")).isTrue();
  }
}
