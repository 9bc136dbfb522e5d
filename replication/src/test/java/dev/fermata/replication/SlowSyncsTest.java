package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Rule;
import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.schema.Envelope;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Crashes leaders and cuts the power while every disk is slow and one replica is cut off. Writes
 * come faster than syncs, so a leader's log is never all durable.
 */
class SlowSyncsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 10);
  private static final int ROUNDS = 10;

  @Test
  void nothingThatWasAppliedOrReadIsLost() {
    assertThat(failuresWith(Settings.DEFAULT)).isEmpty();
  }

  @Test
  void aLeaderThatCountsItsUnsyncedEntriesLosesSome() {
    var failures = failuresWith(Settings.DEFAULT.without(Rule.LEADER_COUNTS_ONLY_SYNCED));

    assertThat(failures.anyMatch(it -> it.endsWith("lost write"))).isTrue();
  }

  @ParameterizedTest(name = "syncs of {0} and {1} ms")
  @CsvSource({"1000, 1000", "2000, 2000", "1, 2400", "3300, 3300"})
  void aMajorityWithVerySlowDisksElectsALeader(int oneMillis, int otherMillis) {
    var s = new Script(3, Settings.DEFAULT);
    s.b.disk.setSyncMillis(oneMillis);
    s.c.disk.setSyncMillis(otherMillis);
    s.keepWriting(100);
    s.runFor(10_000);
    s.a.stop(MemoryDisk::crash);
    long acked = s.highestAcked;

    assertThat(s.runUntil(() -> s.highestAcked > acked, 120_000)).isTrue();
    assertThat(s.failures).isEmpty();
  }

  private static Stream<String> failuresWith(Settings settings) {
    return LongStream.range(0, SEEDS)
        .boxed()
        .flatMap(seed -> new Run(seed, settings).play().map(it -> "seed " + seed + ": " + it));
  }

  private static final class Run extends World {
    private Server cutOff;

    Run(long seed, Settings settings) {
      super(seed, 3, 0, settings);
      store = new SlowStore(this);
      servers.forEach(server -> server.start(true));
      runFor(3_000);
      request();
    }

    Stream<String> play() {
      for (int round = 0; round < ROUNDS && failures.isEmpty(); round++) {
        servers.forEach(server -> server.disk.setSyncMillis(random.nextInt(3, 80)));
        cutOff = servers.get(random.nextInt(servers.size()));
        long goal = highestAcked + random.nextInt(20, 100);
        if (!runUntil(() -> highestAcked >= goal, 30_000)) {
          fail("no progress");
        }
        if (round % 3 == 0) {
          leaders().forEach(leader -> leader.restart(MemoryDisk::crash));
        } else if (round % 3 == 1) {
          servers.forEach(server -> server.restart(MemoryDisk::cutPower));
          cutOff = null;
          runFor(3_000);
        }
      }
      return failures.stream();
    }

    private void request() {
      scheduler.after(random.nextInt(1, 6), this::request);
      for (var leader : leaders()) {
        leader.hashMachine.write(8, 8);
        leader.hashMachine.read();
      }
    }

    @Override
    void carry(Server from, Server to, Envelope envelope, Runnable deliver) {
      if (from != cutOff && to != cutOff) {
        scheduler.after(random.nextInt(3), deliver);
      }
    }
  }
}
