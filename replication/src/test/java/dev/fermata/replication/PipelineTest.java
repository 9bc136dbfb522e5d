package dev.fermata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.store.StateStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long a write takes between distant replicas, and what it costs between near ones. */
class PipelineTest {
  private static final int WRITES = 1_500;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteTakesLittleMoreThanOneRoundTrip(boolean oneFollowerIsDown) {
    var run = new Run(30, 0);
    if (oneFollowerIsDown) {
      run.server("C").stop(MemoryDisk::crash);
    }
    run.write(200);

    assertThat(run.write(WRITES)).isBetween(60.0, 70.0);
    long entries = run.server("A").hashMachine.log.lastEntry().index() - StateStore.GENESIS;
    assertThat(run.entriesSent).as("no entry is sent twice").isLessThanOrEqualTo(2 * entries);
  }

  @Test
  void lostAppendsAreSentAgain() {
    assertThat(new Run(30, 0.05).write(WRITES)).isLessThan(150);
  }

  @Test
  void aWriteBetweenNearReplicasDoesNotWaitForTheOneBefore() {
    assertThat(new Run(4, 0).write(WRITES)).isBetween(8.0, 12.0);
  }

  /** With a follower down, the leader's copy must count though its log is never all durable. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteDoesNotWaitForTheSlowSyncOfTheOneBefore(boolean oneFollowerIsDown) {
    var run = new Run(4, 0);
    run.servers.forEach(server -> server.disk.setSyncMillis(20));
    if (oneFollowerIsDown) {
      run.server("C").stop(MemoryDisk::crash);
    }
    run.write(20);

    assertThat(run.write(WRITES)).isBetween(18.0, 33.0);
  }

  @Test
  void aReadBesideAWriteDoesNotWaitForASlowSync() {
    var run = new Run(4, 0);
    run.servers.forEach(server -> server.disk.setSyncMillis(10));
    run.write(20);
    var confirmed = new AtomicBoolean();
    run.server("A").hashMachine.write(8, 8);
    run.server("A").hashMachine.log.confirm(() -> confirmed.set(true));
    run.runFor(10);

    assertThat(confirmed).isTrue();
  }

  @Test
  void theReadsOfOneConfirmationAreAnsweredInOrderAndInSlices() {
    var run = new Run(4, 0);
    var leader = run.server("A");
    var answered = new ArrayList<Integer>();
    var readsByTask = new HashMap<Long, Integer>();
    var reads = IntStream.range(0, 1_000).boxed().toList();
    for (int read : reads) {
      leader.hashMachine.log.confirm(
          () -> {
            answered.add(read);
            readsByTask.merge(leader.loop.currentTask(), 1, Integer::sum);
          });
    }
    run.runFor(10);

    assertThat(answered).isEqualTo(reads);
    assertThat(readsByTask.values()).allMatch(count -> count <= ReadIndexQueue.SLICE);
  }

  @Test
  void theWritesOfOneTurnShareAnEntry() {
    var run = new Run(4, 0);
    long before = run.entriesSent;
    for (int n = 0; n < 100; n++) {
      run.server("A").hashMachine.write(8, 8);
    }
    run.runFor(100);
    assertThat(run.entriesSent - before).isEqualTo(2);
  }

  /**
   * MicroRaft asks for the leader's flush only when it sends entries itself. It never sends the
   * second entry here: C is too far behind, and B answers for both entries before a resend is due.
   */
  @Test
  void theLastEntryCommitsThoughItWasSentByPipeliningAlone() {
    var run = new Run(30, 0);
    run.server("C").stop(MemoryDisk::crash);
    run.write(WRITES);
    run.runFor(1_000);
    long acked = run.figure("writes");

    run.delayMillis = 1;
    run.losesAnswers = true;
    run.server("A").hashMachine.write(8, 8);
    run.runFor(15);
    run.losesAnswers = false;
    run.server("A").hashMachine.write(8, 8);
    run.runFor(2_000);
    assertThat(run.figure("writes") - acked).isEqualTo(2);
  }

  private static final class Run extends World {
    private final double loss;
    long delayMillis;
    long entriesSent;
    boolean losesAnswers;

    Run(long delayMillis, double loss) {
      super(1, 3, 0, Settings.DEFAULT);
      this.delayMillis = delayMillis;
      this.loss = loss;
      servers.forEach(server -> server.start(true));
      runFor(3_000);
    }

    /** Writes every 3 ms, and returns the mean time until a write is applied. */
    double write(int count) {
      var waits = new LongSummaryStatistics();
      for (int n = 0; n < count; n++) {
        long began = scheduler.millis();
        server("A").hashMachine.write(8, 8, _ -> waits.accept(scheduler.millis() - began));
        runFor(3);
      }
      assertThat(runUntil(() -> waits.getCount() == count, 10_000)).isTrue();
      assertThat(failures).isEmpty();
      return waits.getAverage();
    }

    @Override
    void carry(Server from, Server to, Envelope envelope, Runnable deliver) {
      entriesSent += envelope.getAppend().getEntriesCount();
      if (random.nextDouble() >= loss && !(losesAnswers && envelope.hasAccepted())) {
        scheduler.after(delayMillis, deliver);
      }
    }
  }
}
