package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * What a replica holds between its log and its saved state follows its loop's share of the heap.
 */
class LogMemoryTest {
  private static final int SHARE_BYTES = 1 << 20;
  private static final int WRITE_BYTES = 50_000;
  private static final int WRITES = 140;

  /** The ceiling, and the batch that passes it. */
  private static final int MOST_HELD = 3 * SHARE_BYTES / WRITE_BYTES;

  private Script s = new Script(3, Settings.DEFAULT.withBacklogBytes(SHARE_BYTES), true);

  @AfterEach
  void nothingWentWrong() {
    s.expectWhole("ABC");
    assertThat(s.failures).isEmpty();
  }

  @Test
  void aFollowerThatGetsNoDiffsAppliesItsEntriesOnceTheShareIsSpent() {
    s.links = (_, _, envelope) -> !envelope.hasDiff();
    for (int key = 0; key < WRITES; key++) {
      s.a.hashMachine.write(key, WRITE_BYTES);
      s.runFor(5);
      assertThat(s.highestAcked - s.b.hashMachine.count()).isLessThan(MOST_HELD);
    }
    assertThat(s.highestAcked).isGreaterThan(WRITES - MOST_HELD);
  }

  @Test
  void aFollowerWithASlowDiskTakesNoMoreThanItCanHold() {
    s.b.disk.setSyncMillis(5_000);
    long before = s.b.report().appliedIndex();
    writeMany();
    assertThat(s.b.report().appliedIndex() - before).isLessThan(MOST_HELD);
    s.b.disk.setSyncMillis(1);
  }

  @Test
  void aFollowerThatIsShortOfMemoryKeepsUp() {
    s = new Script(3, Settings.TINY, true);
    s.links = (_, _, envelope) -> !envelope.hasDiff();
    s.b.disk.setSyncMillis(20);
    for (int key = 0; key < 500; key++) {
      s.a.hashMachine.write(key, 1_000);
      s.runFor(30);
    }
    assertThat(s.highestAcked - s.b.hashMachine.count()).isLessThan(100);
  }

  @Test
  void aStartAppliesOnlyWhatFitsAndTheRestAfterASave() {
    s.runFor(40_000); // Until the state is flushed.
    var earlier = s.b.disk.image();
    writeMany();
    s.runFor(100);
    s.b.stop(MemoryDisk::crash);
    s.b.disk.restore(s.b.disk.image().withStateOf(earlier));

    long before = s.figure("applied");
    s.b.start(false);
    s.runUntil(() -> s.b.report().appliedIndex() > WRITES, 0);
    assertThat(s.b.report().appliedIndex()).isGreaterThan(WRITES);
    assertThat(s.figure("applied") - before).isBetween(1L, (long) MOST_HELD);
  }

  @Test
  void aGroupWhoseReplicasAllStartOnLongLogsGetsALeader() {
    s.runFor(40_000); // Until the state is flushed.
    var earlier = s.b.disk.image();
    writeMany();
    for (var server : new Server[] {s.a, s.b, s.c}) {
      server.stop(MemoryDisk::crash);
      server.disk.restore(server.disk.image().withStateOf(earlier));
      server.start(false);
    }
    assertThat(s.writeOn("ABC")).isTrue();
  }

  @Test
  void aLeaderWhoseProposalsPileUpSaysSo() {
    s.connect("BC");
    s.a.hashMachine.write(0, WRITE_BYTES);
    s.runFor(50);
    assertThat(s.a.hashMachine.log.isShortOfMemory()).isFalse();
    for (int key = 0; key < MOST_HELD; key++) {
      s.a.hashMachine.write(key, WRITE_BYTES);
    }
    s.runFor(50);
    assertThat(s.a.hashMachine.log.isShortOfMemory()).isTrue();
    s.connectAll();
  }

  private void writeMany() {
    for (int key = 0; key < WRITES; key++) {
      s.a.hashMachine.write(key, WRITE_BYTES);
      s.runFor(10);
    }
    assertThat(s.runUntil(() -> s.highestAcked > WRITES, 500)).isTrue();
  }
}
