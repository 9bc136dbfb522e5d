package dev.fermata.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Monitor;
import dev.fermata.core.schema.Party;
import dev.fermata.core.space.leader.VirtualLoop;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LaneSchedulerTest {
  private static final Budgets BUDGETS = Budgets.DEFAULT;
  private static final long TIMEOUT_MILLIS = 10_000;

  private final VirtualLoop loop = new VirtualLoop(0);
  private final List<String> started = new ArrayList<>();
  private final List<String> refused = new ArrayList<>();
  private final Monitor monitor =
      new Monitor() {
        @Override
        public void refused(String work, String cause) {
          refused.add(work + "/" + cause);
        }
      };
  private final LaneScheduler scheduler = new LaneScheduler(0, loop, BUDGETS, monitor);
  private int flows;

  @Test
  void servesTheClassesInOrderAndDelaysNothingWhileThereIsRoom() {
    for (var priority : List.of(Priority.values()).reversed()) {
      offer(priority, 1, priority.label(), 5);
    }
    loop.runFor(0);
    assertThat(started).containsExactly("commit", "answer", "resume", "start", "scan", "read");
  }

  @Test
  void aHotFlowDelaysNeitherAnotherFlowNorAStart() {
    for (int i = 0; i < 1_000; i++) {
      offer(Priority.RESUME, 1, "crowd", 10);
    }
    loop.runFor(30);
    offer(Priority.RESUME, 2, "bystander", 10);
    offer(Priority.START, 3, "start", 10);
    loop.runFor(0);
    assertThat(started).hasSizeLessThan(500).contains("bystander", "start");
    loop.runFor(700);
    assertThat(started).as("sooner than at its first share, since that grows").hasSize(1_002);
    assertThat(refused).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"2, 1, true", "5, 1, false", "8, 0.5, true", "30, 0.5, false", "30, 0.05, false"})
  void theLimitFollowsTheLagThatTheLaneItselfCauses(long lagMillis, double use, boolean grows) {
    int resting = scheduler.limit();
    loop.setLagMillis(lagMillis);
    loop.setUse(use);
    for (int i = 0; i < 5_000; i++) {
      offer(Priority.START, ++flows, "start", 100);
    }
    loop.runFor(200);
    assertThat(Integer.signum(scheduler.limit() - resting)).isEqualTo(grows ? 1 : -1);
  }

  @Test
  void whileWritesStandInAQueueStartsWaitAndAcceptedWorkDoesNot() {
    var writes = new WriteDelay(scheduler);
    writeFor(500, 2, writes);
    IntStream.range(0, 20).forEach(i -> writeFor(100, 50 + 10 * i, writes));
    started.clear();
    for (int i = 0; i < 8; i++) {
      offer(Priority.START, Flows.CLIENTS, "start", 100);
      offer(Priority.RESUME, ++flows, "resume", 100);
    }
    loop.runFor(0);
    assertThat(started).hasSize(8).containsOnly("resume");
  }

  @Test
  void writesThatAreOnlySlowSoonHoldNoStartBack() {
    var writes = new WriteDelay(scheduler);
    writeFor(500, 2, writes);
    loop.runFor(100);
    writeFor(500, 100, writes);
    started.clear();
    for (int i = 0; i < BUDGETS.minLimit() - 1; i++) {
      offer(Priority.START, Flows.CLIENTS, "start", 100);
    }
    loop.runFor(0);
    assertThat(started).hasSize(BUDGETS.minLimit() - 1);
  }

  private void writeFor(long millis, long eachMillis, WriteDelay writes) {
    for (long at = 0; at < millis; at += 10) {
      writes.applied(loop.millis() - eachMillis);
      scheduler.slice(Flows.NONE, () -> {});
      loop.runFor(10);
    }
  }

  @Test
  void aPopularFlowDoesNotWaitUntilAllOthersAreDone() {
    loop.setLagMillis(30);
    for (int i = 0; i < 20_000; i++) {
      offer(Priority.RESUME, i < 1_000 ? -1 : 10 + i, i < 1_000 ? "popular" : "other", 50);
    }
    loop.runFor(3_000);
    assertThat(started).hasSizeLessThan(10_000).filteredOn("popular"::equals).hasSize(1_000);
  }

  @Test
  void answersToSleepersSlowDownWhileResumesPileUp() {
    for (int i = 0; i < 1_000; i++) {
      offer(Priority.RESUME, 10 + i, "resume", 50);
      offer(Priority.ANSWER, Flows.SLEEPERS, "sleeper", 50);
    }
    offer(Priority.ANSWER, -1, "bystander", 50);
    loop.runFor(0);
    assertThat(started).contains("bystander").filteredOn("sleeper"::equals).hasSizeBetween(1, 8);
  }

  @Test
  void aBacklogOfChildrenHoldsBackOnlyChildren() {
    loop.setLagMillis(30);
    for (int i = 0; i < 20_000; i++) {
      scheduler
          .tenant(Namespace.DEFAULT, Party.CHILDREN)
          .submit(Priority.RESUME, ++flows, 0, permit -> loop.after(20, permit::release));
    }
    loop.runFor(1_100);
    scheduler
        .tenant(Namespace.DEFAULT, Party.CHILDREN)
        .submit(Priority.START, 1, 0, _ -> started.add("child"));
    offer(Priority.START, Flows.CLIENTS, "put", 5);
    loop.runFor(0);
    assertThat(started).containsExactly("put");
  }

  @Test
  void soDoesOneWhoseRunsEachUseUpATimeSlice() {
    for (int i = 0; i < 200; i++) {
      scheduler
          .tenant(Namespace.DEFAULT, Party.CHILDREN)
          .submit(
              Priority.RESUME,
              ++flows,
              0,
              permit -> {
                loop.block(50);
                permit.release();
              });
    }
    loop.runFor(100);
    offer(Priority.START, Flows.CLIENTS, "put", 5);
    offer(Priority.READ, 1, "read", 5);
    loop.runFor(200);
    assertThat(started).containsExactly("put", "read");
    assertThat(scheduler.waiting()).isGreaterThan(100);
  }

  @Test
  void twoBusyTenantsGetHalfOfTheLaneEach() {
    loop.setLagMillis(30);
    for (int i = 0; i < 20_000; i++) {
      scheduler
          .tenant(Namespace.DEFAULT, Party.CHILDREN)
          .submit(
              Priority.START,
              ++flows,
              0,
              permit -> {
                started.add("child");
                loop.after(10, permit::release);
              });
    }
    trade(2_000, 20, 0);
    assertThat(started)
        .filteredOn("child"::equals)
        .hasSizeBetween(started.size() * 45 / 100, started.size() * 55 / 100);
  }

  @Test
  void refusesReadsAndNoStartWhileTheStartsAloneFit() {
    loop.setLagMillis(30);
    trade(8_000, 2, 10);
    assertThat(refused).isNotEmpty().containsOnly("read/queue-delay");
  }

  @Test
  void childStartsKeepUpDuringAFloodOfClientsStarts() {
    loop.setLagMillis(30);
    int[] waiting = {0};
    Consumer<Permit> child =
        permit -> {
          waiting[0]--;
          loop.after(10, permit::release);
        };
    loop.every(
        1,
        () -> {
          waiting[0]++;
          scheduler.tenant(Namespace.DEFAULT, Party.CHILDREN).submit(Priority.START, 0, 0, child);
        });
    trade(6_000, 20, 0);
    assertThat(waiting[0]).as("a tenth of a second's").isLessThan(100);
  }

  @Test
  void aBurstOnALateLaneIsNotRefused() {
    loop.setLagMillis(800);
    for (int i = 0; i < 1_000; i++) {
      offer(Priority.START, ++flows, "start", 100);
    }
    loop.runFor(2_000);
    assertThat(started).hasSize(1_000);
  }

  @Test
  void workThatIsStuckElsewhereKeepsNothingOutForLong() {
    loop.setLagMillis(30);
    for (int i = 0; i < 200; i++) {
      scheduler.submit(Priority.RESUME, ++flows, _ -> {});
    }
    offer(Priority.START, ++flows, "start", 5);
    loop.runFor(300);
    assertThat(started).containsExactly("start");
  }

  @Test
  void newWorkWaitsWhileOneFlowsBacklogStands() {
    loop.setLagMillis(30);
    for (int i = 0; i < 10_000; i++) {
      scheduler.submit(Priority.RESUME, 1, permit -> loop.after(20, permit::release));
    }
    loop.runFor(1_100);
    offer(Priority.START, Flows.CLIENTS, "start", 5);
    loop.runFor(Priority.START.maxWaitMillis() + 100);
    assertThat(refused).containsExactly("start/queue-delay");
  }

  @Test
  void dropsWhatHasExpiredAndWhatDoesNotFitButNeverWhatWasPromised() {
    loop.setLagMillis(30);
    for (int i = 0; i < 100; i++) {
      scheduler.submit(Priority.ANSWER, 1, _ -> started.add("promised"));
    }
    for (int i = 0; i < 65; i++) {
      scheduler.submit(Priority.ANSWER, 1, 100, 1 << 20, _ -> started.add("late"), _ -> {});
    }
    assertThat(refused).containsExactly("answer/queue-full");
    loop.runFor(5_000);
    assertThat(refused).filteredOn("answer/deadline"::equals).hasSize(64);
    assertThat(started).hasSize(100).containsOnly("promised");
  }

  /** This lane is on time, and the shard answers five reads in each millisecond. */
  @Test
  void aLaneSendsAShardNoMoreReadsThanItCanAnswerInTime() {
    var atShard = new ArrayDeque<Permit>();
    int longestQueue = 0;
    for (int millis = 0; millis < 10_000; millis++) {
      for (int n = 0; n < 20; n++) {
        scheduler.submit(Priority.READ, ++flows, TIMEOUT_MILLIS, 0, atShard::add, _ -> {});
      }
      loop.runFor(1);
      longestQueue = Math.max(longestQueue, atShard.size());
      for (int n = 0; n < 5 && !atShard.isEmpty(); n++) {
        atShard.remove().release();
      }
    }
    assertThat(longestQueue).as("a quarter of a second's").isBetween(BUDGETS.idleLimit(), 1_250);
  }

  /**
   * Each round of the event loop spends 4 ms on its sockets, and brings 1 ms of commits. A scan is
   * the shard's part of a read that another lane has admitted, and holds a permit there.
   */
  @Test
  void scansAreServedWhileRequestsKeepTheEventLoopBusy() {
    loop.every(
        1,
        () -> {
          loop.block(4);
          scheduler.submit(Priority.COMMIT, 1, permit -> permit.releasing(loop::block).accept(1L));
          offer(Priority.SCAN, 2, "scan", 0);
        });
    loop.runFor(2_000);
    assertThat(refused).isEmpty();
    assertThat(scheduler.waiting()).isLessThan(10);
  }

  @Test
  void largeRequestsThatBlockTheLaneGetHalfOfItsTime() {
    offerLarge(20, 100, 1 << 20);
    loop.runFor(2_000);
    assertThat(started).hasSizeBetween(9, 11);
    assertThat(scheduler.limit()).isLessThanOrEqualTo(BUDGETS.idleLimit());
  }

  @Test
  void largeRequestsThatAreCheapGetNoPause() {
    offerLarge(100, 0, 250_000);
    loop.runFor(25);
    assertThat(started).hasSize(100);
  }

  @Test
  void aFloodOfLargeRequestsLeavesRoomForSmallOnes() {
    offerLarge(200, 100, 1 << 20);
    assertThat(refused).isNotEmpty();
    offer(Priority.START, 7, "small", 5);
    loop.runFor(110);
    assertThat(started).containsExactly("large", "small");
  }

  /** Each blocks the event loop for so long, and is answered a millisecond later. */
  private void offerLarge(int count, long blocksMillis, int bytes) {
    for (int i = 0; i < count; i++) {
      scheduler.submit(
          Priority.START,
          Flows.LARGE,
          TIMEOUT_MILLIS,
          bytes,
          permit -> {
            started.add("large");
            loop.block(blocksMillis);
            loop.after(1, permit::release);
          },
          _ -> {});
    }
  }

  /** Offers so many starts and reads in each millisecond. Each takes 10 ms. */
  private void trade(long millis, int starts, int reads) {
    for (long i = 0; i < millis; i++) {
      for (int n = 0; n < starts + reads; n++) {
        offer(n < starts ? Priority.START : Priority.READ, ++flows, "", 10);
      }
      loop.runFor(1);
    }
  }

  private void offer(Priority priority, int flow, String name, long takesMillis) {
    scheduler.submit(
        priority,
        flow,
        TIMEOUT_MILLIS,
        0,
        permit -> {
          started.add(name);
          loop.after(takesMillis, permit::release);
        },
        _ -> {});
  }
}
