package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of a state, and the log that is kept for them, do not fill a disk. */
class RoomTest {
  private static final int VALUE_BYTES = 1000;

  /** What is written between two looks at the disk. A real disk keeps slack for it. */
  private static final long SLACK_BYTES = 20 * VALUE_BYTES;

  private final Script s = new Script(3, Settings.TINY);
  private long peakBytes;

  RoomTest() {
    write(200);
  }

  @AfterEach
  void nothingWentWrong() {
    assertThat(s.failures).isEmpty();
  }

  @Test
  void aReplicaWhoseDiskIsMostlyFullReturnsAfterALongAbsence() {
    s.c.stop(MemoryDisk::crash);
    long capacity = limit(s.c, s.c.disk.usedBytes() * 10 / 7);
    write(50);
    s.c.start(false);
    s.runFor(30_000);

    s.expectWhole("ABC");
    assertThat(peakBytes).isLessThan(capacity);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOldStateIsKeptWhileOnlyTheLeaderHasANewerOne(boolean otherReturnsEmpty) {
    s.c.stop(MemoryDisk::crash);
    long oldBytes = s.c.disk.usedBytes();
    limit(s.c, oldBytes * 10 / 7);
    write(50);
    s.c.start(false);
    s.b.stop(MemoryDisk::wipe);
    if (otherReturnsEmpty) {
      s.b.start(false);
    }
    s.links = (from, _, sent) -> !sent.hasChunk() && !(from == s.a && sent.hasAppend());
    s.runFor(otherReturnsEmpty ? 1000 : 5000);
    s.links = (_, _, sent) -> !sent.hasChunk();
    s.runFor(10_000);

    assertThat(s.c.disk.usedBytes()).isGreaterThan(oldBytes / 2);

    s.connectAll();
    s.c.disk.setCapacityBytes(Long.MAX_VALUE);
    if (!otherReturnsEmpty) {
      s.b.start(false);
    }
    s.runFor(60_000);
    s.expectWhole("ABC");
  }

  @Test
  void aReplicaThatCrashesAfterDeletingItsOldStateReturns() {
    s.c.stop(MemoryDisk::crash);
    long oldBytes = s.c.disk.usedBytes();
    limit(s.c, oldBytes * 10 / 7);
    write(50);
    s.links = (_, _, sent) -> !sent.hasChunk();
    s.c.start(false);
    assertThat(s.runUntil(() -> s.c.disk.usedBytes() < oldBytes / 2, 10_000)).isTrue();
    s.c.restart(MemoryDisk::crash);
    s.connectAll();
    s.runFor(60_000);

    s.expectWhole("ABC");
  }

  /** B's proof waits for C, which makes room only once B holds a newer state. */
  @Test
  void aReplicaWhoseDiskIsMostlyFullReturnsThoughAnotherAwaitsItsProof() {
    s.c.stop(MemoryDisk::cutPower);
    limit(s.c, s.c.disk.usedBytes() * 10 / 7);
    write(50);
    s.a.restart(MemoryDisk::cutPower);
    s.b.restart(MemoryDisk::cutPower);
    s.c.start(false);
    s.runFor(300);
    s.b.restart(MemoryDisk::cutPower);
    s.runFor(60_000);

    s.expectWhole("ABC");
  }

  @Test
  void aCopyThatCannotFitWaitsAndSaysSo() {
    long capacity = limit(s.c, s.c.disk.usedBytes() / 2);
    s.c.restart(MemoryDisk::wipe);
    s.runFor(1000);
    peakBytes = 0;
    assertThat(s.runUntil(() -> s.c.report().waitingFor().contains("no room"), 30_000)).isTrue();
    s.runFor(30_000);
    assertThat(peakBytes).isLessThan(capacity + SLACK_BYTES);

    s.c.disk.setCapacityBytes(Long.MAX_VALUE);
    s.runFor(60_000);
    s.expectWhole("ABC");
  }

  @Test
  void theLogThatIsKeptForASlowFollowerLeavesRoom() {
    long capacity = limit(s.a, s.a.disk.usedBytes() + 200 * VALUE_BYTES);
    s.links = (_, _, sent) -> !sent.hasChunk();
    s.c.restart(MemoryDisk::wipe);
    write(200);
    write(200);
    assertThat(peakBytes).isLessThan(capacity);
  }

  private void write(int keys) {
    for (int key = 100; key < 100 + keys; key++) {
      for (Server leader : s.leaders()) {
        leader.hashMachine.write(key, VALUE_BYTES);
      }
      s.runFor(50);
    }
    s.runFor(5000);
  }

  private long limit(Server server, long capacity) {
    server.disk.setCapacityBytes(capacity);
    watch(server.disk);
    return capacity;
  }

  private void watch(MemoryDisk disk) {
    peakBytes = Math.max(peakBytes, disk.usedBytes());
    s.scheduler.after(20, () -> watch(disk));
  }
}
