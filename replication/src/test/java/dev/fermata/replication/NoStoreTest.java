package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.memory.MemoryDisk.Image;
import dev.fermata.replication.schema.Envelope;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Without a token store, a disk is proven by its machine's mark, by its peers or by an operator.
 */
class NoStoreTest {
  private Script s = Script.withoutStore(3);

  @AfterEach
  void nothingWasLost() {
    assertThat(s.failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ABC", "CBA", "BAC"})
  void anyTwoGoOnAfterAllProcessesHaveStoppedInTurn(String order) {
    all(order).forEach(s::stopCleanly);
    all(order.substring(0, 2)).forEach(server -> server.start(false));
    assertThat(s.writeOn(order)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ABCD", "DCBA"})
  void soDoThreeOfFive(String order) {
    s = Script.withoutStore(5);
    s.e.stop(MemoryDisk::crash);
    all(order).forEach(s::stopCleanly);
    all(order.substring(0, 3)).forEach(server -> server.start(false));
    assertThat(s.writeOn(order)).isTrue();
  }

  @Test
  void allMayBeKilledWhileOneGetsAnOldOrEmptyDisk() {
    Image old = s.a.disk.image();
    for (Image image : List.of(old, Image.EMPTY)) {
      assertThat(s.writeOn("ABC")).isTrue();
      all("ABC").forEach(server -> server.stop(MemoryDisk::crash));
      s.a.disk.restore(image);
      all("ABC").forEach(server -> server.start(false));
      s.expectWhole("ABC");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"AB", "BC", "ABC"})
  void aMajorityThatHasRebootedWaitsForAnOperatorAndSaysWhatToRun(String rebooted) {
    all(rebooted).forEach(server -> server.restart(MemoryDisk::cutPower));
    s.runFor(60_000);
    assertThat(s.writeOn("ABC")).isFalse();
    for (Server server : all("ABC")) {
      assertThat(server.report().waitingFor())
          .contains("no token store", "Run 'fermata unsafe-trust-disk'");
    }

    all(rebooted).forEach(server -> server.hashMachine.log.trustDisk());
    assertThat(s.writeOn("ABC")).isTrue();
    s.expectWhole("ABC");
  }

  @Test
  void soDoesOneThatNeedsACopyOfTheState() {
    s = Script.withoutStore(3, Settings.TINY);
    s.c.stop(MemoryDisk::cutPower);
    s.keepWriting(10);
    s.runFor(10_000);
    s.links = (_, _, sent) -> !sent.hasChunk();
    s.c.start(false);
    s.runFor(1000);
    assertThat(s.c.report().waitingFor()).contains("the state").doesNotContain("operator");

    s.a.restart(MemoryDisk::cutPower);
    s.runFor(60_000);
    assertThat(s.c.report().waitingFor()).contains("Run 'fermata unsafe-trust-disk'");

    s.connectAll();
    s.c.hashMachine.log.trustDisk();
    assertThat(s.writeOn("ABC")).isTrue();
  }

  /** The group has dropped the dead C, and has not yet admitted D in its place. */
  @ParameterizedTest
  @ValueSource(strings = {"A", "B"})
  void twoVotersSurviveTheLossOfOneDiskDuringARebuild(String lost) {
    rebuildUntil(Envelope::hasAdmit, s.d);
    s.runFor(200);
    assertThat(s.a.report().voters()).containsExactlyInAnyOrder("A", "B");

    s.server(lost).stop(MemoryDisk::wipe);
    s.runFor(2000);
    s.server(lost).start(false);
    s.connectAll();
    assertThat(s.writeOn("ABD")).isTrue();
    s.expectWhole("ABD");
  }

  /** B sleeps while A promotes D and commits with it. Those two return on earlier disks. */
  @Test
  void butNotIfTheLearnerMayHaveVotedSince() {
    rebuildUntil(sent -> sent.getAdmit().getProven(), s.b);
    Image oldA = s.a.disk.image();
    Image oldD = s.d.disk.image();
    s.runFor(1000);
    assertThat(s.write(s.a)).isTrue();

    s.connect("ABD");
    all("AD").forEach(server -> server.stop(MemoryDisk::crash));
    s.runFor(10);
    s.a.replaceMachine(oldA);
    s.d.replaceMachine(oldD);
    assertThat(s.writeOn("ABD")).isFalse();
  }

  /** Replaces the dead C by D, up to a message to D. From then on one server gets no more. */
  private void rebuildUntil(Predicate<Envelope> last, Server deaf) {
    boolean[] reached = {false};
    s.c.stop(MemoryDisk::wipe);
    s.d.open(false);
    s.links = (_, to, sent) -> !(reached[0] |= to == s.d && last.test(sent)) || to != deaf;
    s.keepMovingTo("ABD");
    assertThat(s.runUntil(() -> reached[0], 30_000)).isTrue();
  }

  private List<Server> all(String names) {
    return Script.names(names).stream().map(s::server).toList();
  }
}
