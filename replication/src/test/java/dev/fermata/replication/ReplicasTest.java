package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.memory.MemoryDisk.Image;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the log port promises beyond safety. All times are virtual: a hop or a sync is 1 ms. */
class ReplicasTest {
  private Script s;

  @AfterEach
  void nothingWentWrong() {
    assertThat(s.failures).isEmpty();
  }

  private long millisUntil(String figure, Runnable request) {
    long start = s.scheduler.millis();
    long before = s.figure(figure);
    request.run();
    assertThat(s.runUntil(() -> s.figure(figure) > before, 10_000)).isTrue();
    return s.scheduler.millis() - start;
  }

  @Test
  void aWriteTakesOneRoundTripAndOneSync() {
    s = new Script(3, Settings.DEFAULT);
    assertThat(millisUntil("writes", () -> s.a.hashMachine.write(1, 8))).isEqualTo(3);
  }

  @Test
  void commandsOfOneTurnShareAnEntryAndNoMessageOnlySpreadsTheCommit() {
    s = new Script(3, Settings.DEFAULT);
    s.a.slowness = Server.FROZEN;
    s.runFor(10);
    long messages = s.figure("messages");
    long syncs = s.b.disk.logWrites();
    for (int key = 0; key < 100; key++) {
      s.a.hashMachine.write(key, 8);
    }
    s.runFor(50);
    assertThat(s.highestAcked).isEqualTo(101);
    assertThat(s.a.hashMachine.log.backlogBytes()).isZero();
    assertThat(s.figure("messages") - messages).isEqualTo(4);
    assertThat(s.b.disk.logWrites() - syncs).isEqualTo(1);
  }

  @Test
  void slowDisksDelayNoConfirmationAndDeposeNoLeader() {
    s = new Script(3, Settings.DEFAULT);
    s.servers.forEach(server -> server.disk.setSyncMillis(2000));
    s.keepWriting(50);
    s.runFor(10_000);
    assertThat(millisUntil("reads", s.a.hashMachine::read)).isEqualTo(2);
    assertThat(s.figure("elections")).isEqualTo(1);
  }

  @Test
  void aLeaderIsElectedOnSlowDisks() {
    s = new Script(3, Settings.DEFAULT);
    s.servers.forEach(server -> server.disk.setSyncMillis(500));
    s.a.stop(MemoryDisk::crash);
    assertThat(s.runUntil(() -> !s.leaders().isEmpty(), 15_000)).isTrue();
  }

  @Test
  void aLeaderWhoseDiskHangsMakesWay() {
    s = new Script(3, Settings.DEFAULT);
    s.a.disk.failSyncs();
    s.write(s.a);
    assertThat(s.writeOn("BC")).isTrue();
  }

  @Test
  void aPauseOfEveryNodeCausesNoElection() {
    s = new Script(3, Settings.DEFAULT);
    s.servers.forEach(server -> server.loop.pause());
    s.runFor(5000);
    s.servers.forEach(server -> server.loop.resume());
    s.runFor(2000);
    assertThat(s.figure("elections")).isEqualTo(1);
  }

  @Test
  void followersThatSeeTheirLinksBreakWaitForNoTimeout() {
    s = new Script(3, Settings.DEFAULT);
    s.runFor(2000); // Until the first member's head start is over.
    s.a.stop(MemoryDisk::crash);
    s.runFor(2);
    s.b.loseLinkTo(s.a);
    s.c.loseLinkTo(s.a);
    assertThat(s.runUntil(() -> !s.leaders().isEmpty(), 20)).isTrue();
  }

  @Test
  void oneFollowersBrokenLinksDeposeNoLeader() {
    s = new Script(3, Settings.DEFAULT);
    s.keepWriting(50);
    s.runFor(2000);
    for (int breaks = 0; breaks < 100; breaks++) {
      s.b.loseLinkTo(s.a);
      s.runFor(37);
    }
    assertThat(s.figure("elections")).isEqualTo(1);
    assertThat(s.write(s.a)).isTrue();
  }

  @Test
  void aLeaderWhoseLoopIsVeryBusyKeepsTheLead() {
    s = new Script(3, Settings.DEFAULT);
    s.a.slowness = 12;
    s.runFor(10_000);
    assertThat(s.figure("elections")).isEqualTo(1);
  }

  @Test
  void aDeadLeaderIsReplacedAfterOneTimeout() {
    s = new Script(3, Settings.DEFAULT);
    assertThat(millisUntil("elections", () -> s.a.stop(MemoryDisk::crash))).isBetween(500L, 750L);
  }

  @Test
  void aHandOverTakesAFewRoundTrips() {
    s = new Script(3, Settings.DEFAULT);
    s.keepWriting(1);
    assertThat(millisUntil("elections", () -> s.a.hashMachine.log.handOver("C"))).isLessThan(25);
    assertThat(s.leaders()).containsExactly(s.c);
  }

  @Test
  void aFounderThatIsHandedTheLeadDoesNotWaitForTheFirstOnesHeadStart() {
    s = new Script(3, Settings.DEFAULT, false, 400);
    assertThat(millisUntil("elections", () -> s.a.hashMachine.log.handOver("C"))).isLessThan(25);
    assertThat(s.leaders()).containsExactly(s.c);
  }

  @Test
  void aCommandMayBeHuge() {
    s = new Script(3, Settings.DEFAULT);
    s.a.hashMachine.write(1, 16 << 20);
    s.runFor(100);
    assertThat(s.highestAcked).isEqualTo(2);
    s.expectWhole("ABC");
  }

  @Test
  void aLargeEntryIsNotSentAgainToAFollowerThatIsMerelySlow() {
    s = new Script(3, Settings.DEFAULT);
    s.c.disk.setSyncMillis(3000);
    s.links =
        (_, to, sent) -> {
          if (to == s.c && sent.getAppend().getEntriesCount() > 0) {
            s.count("shipments");
          }
          return true;
        };
    s.a.hashMachine.write(1, 100_000);
    s.runFor(5000);
    assertThat(s.figure("shipments")).isEqualTo(1);
  }

  @Test
  void theLogIsTrimmed() {
    s = new Script(3, Settings.TINY);
    s.keepWriting(10);
    s.runFor(30_000);
    assertThat(s.b.disk.logRecords()).isLessThan(250);
  }

  @Test
  void aShortAbsenceIsMadeUpFromTheLogOnDisk() {
    s = new Script(3, Settings.DEFAULT);
    s.c.stop(MemoryDisk::crash);
    for (int i = 0; i < 40; i++) {
      s.write(s.a);
    }
    s.runFor(10_000);
    s.c.start(false);
    s.expectWhole("ABC");
    assertThat(s.figure("first fetches")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"30000, 0", "130000, 1"})
  void theLogIsKeptForARestartEvenByTheNextLeaderButNotForEver(long absence, int copies) {
    s = new Script(3, Settings.DEFAULT);
    s.c.stop(MemoryDisk::crash);
    for (int megabytes = 0; megabytes < 30; megabytes++) {
      s.a.hashMachine.write(1, 1 << 20);
      s.runFor(500);
    }
    s.a.hashMachine.log.handOver("B");
    s.runFor(absence);
    s.write(s.b);
    s.runFor(6000); // Until the next flush, after which logs are trimmed.
    s.c.start(false);
    s.expectWhole("ABC");
    assertThat(s.figure("first fetches")).isEqualTo(copies);
  }

  @Test
  void aNewLeaderCommitsWithOnlyAFollowerThatIsFarBehind() {
    s = new Script(3, Settings.DEFAULT);
    s.connect("AB");
    s.keepWriting(10);
    s.runFor(2000);
    s.connect("BC");
    assertThat(s.writeOn("BC")).isTrue();
  }

  @Test
  void theLeaderItselfCanBeReplacedAndComeBack() {
    s = new Script(3, Settings.TINY);
    s.keepWriting(10);
    s.d.open(false);
    s.a.hashMachine.log.moveTo(Script.names("BCD"));
    s.runUntil(() -> s.b.leads(), 3000);
    s.b.hashMachine.log.moveTo(Script.names("BCD"));
    s.expectWhole("BCD");
    s.a.retire();
    s.a.open(false);
    s.keepMovingTo("ABC");
    s.expectWhole("ABC");
  }

  @Test
  void aDeadMemberIsReplaced() {
    s = new Script(3, Settings.TINY);
    s.a.stop(MemoryDisk::crash);
    s.d.open(false);
    s.keepMovingTo("BCD");
    s.expectWhole("BCD");
  }

  @Test
  void fiveAdmitAWipedReplicaWhileOneStaysDown() {
    s = new Script(5, Settings.TINY);
    s.e.stop(MemoryDisk::crash);
    s.d.restart(MemoryDisk::wipe);
    assertThat(s.runUntil(s.d::isProven, 5000)).isTrue();
    s.keepMovingTo("ABCDF");
    s.f.open(false);
    s.expectWhole("ABCDF");
  }

  @Test
  void aSilentVoterIsKeptUntilTheNewcomerVotes() {
    s = new Script(5, Settings.TINY);
    s.d.stop(MemoryDisk::crash);
    s.e.stop(MemoryDisk::crash);
    s.f.open(false);
    s.keepMovingTo("ABCDF");
    s.links = (from, _, sent) -> from != s.f || !sent.hasAccepted();
    s.runFor(15_000);
    assertThat(s.a.report().voters()).contains("E");

    s.connectAll();
    assertThat(s.runUntil(() -> !s.a.report().voters().contains("E"), 15_000)).isTrue();
    assertThat(s.a.report().voters()).containsExactlyInAnyOrder("A", "B", "C", "D", "F");
  }

  @Test
  void aVoterIsNotDroppedForAShortSilence() {
    s = new Script(3, Settings.TINY);
    s.connect("ABD");
    s.d.open(false);
    s.keepMovingTo("ABD");
    s.runFor(5_000);
    s.b.stop(MemoryDisk::crash);
    s.connectAll();
    assertThat(s.writeOn("AC")).isTrue();
  }

  @Test
  void aLoneReplicaCanMove() {
    s = new Script(1, Settings.TINY);
    s.b.open(false);
    s.keepMovingTo("B");
    s.expectWhole("B");
  }

  @Test
  void aLoneReplicaAcknowledgesOnlyAfterItsSyncAndSurvivesAReboot() {
    s = new Script(1, Settings.TINY);
    s.a.disk.failSyncs();
    assertThat(s.write(s.a)).isFalse();
    s.a.restart(MemoryDisk::cutPower);
    s.expectWhole("A");
  }

  @Test
  void aLoneReplicaWaitsOnAWrongDiskUntilTheRightOneIsBack() {
    s = new Script(1, Settings.TINY);
    Image old = s.a.disk.image();
    s.write(s.a);
    s.runFor(2000);
    Image right = s.a.disk.image();
    expectWaiting(MemoryDisk::wipe, "its disk is empty");
    expectWaiting(disk -> disk.restore(old), "older than what it has acknowledged");
    expectWaiting(disk -> disk.restore(Image.EMPTY.withStateOf(right)), "its log is missing");
    s.a.restart(disk -> disk.restore(right));
    s.expectWhole("A");
  }

  private void expectWaiting(Consumer<MemoryDisk> fate, String why) {
    s.a.restart(fate);
    assertThat(s.writeOn("A")).isFalse();
    assertThat(s.a.report().waitingFor()).contains(why, "no other replica");
  }

  @Test
  void emptyDisksBootstrapNothing() {
    s = new Script(3, Settings.TINY);
    s.servers.forEach(server -> server.restart(MemoryDisk::wipe));
    assertThat(s.writeOn("ABC")).isFalse();
  }

  @Test
  void anOperatorCanTrustTheLastDisk() {
    s = new Script(3, Settings.TINY);
    s.a.restart(MemoryDisk::wipe);
    s.b.restart(MemoryDisk::wipe);
    assertThat(s.writeOn("ABC")).isFalse();
    s.runUntil(() -> s.c.report().waitingFor().contains("unsafe-trust-disk"), 1000);
    assertThat(s.c.report().waitingFor()).contains("most replicas have lost data");
    s.c.hashMachine.log.trustDisk();
    s.expectWhole("ABC");
  }

  @Test
  void anOperatorCanTrustAMajorityAfterAPowerCut() {
    s = new Script(3, Settings.TINY);
    s.a.stop(MemoryDisk::cutPower);
    s.b.restart(MemoryDisk::cutPower);
    s.c.restart(MemoryDisk::cutPower);
    assertThat(s.writeOn("BC")).isFalse();
    assertThat(s.b.report().waitingFor()).contains("no vote yet from A");
    s.b.hashMachine.log.trustDisk();
    s.c.hashMachine.log.trustDisk();
    assertThat(s.writeOn("BC")).isTrue();
  }
}
