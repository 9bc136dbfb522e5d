package dev.fermata.core.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.home.machine.Home;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.home.task.Slices;
import dev.fermata.core.home.watches.Watches;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Blocked;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Start;
import dev.fermata.core.space.leader.CountingStore;
import dev.fermata.core.space.leader.Messages;
import dev.fermata.core.space.leader.SpaceHarness;
import dev.fermata.core.tuple.ChannelHashes;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A home's new leader takes over many suspended workflows in small steps, and misses none. */
class SleepersTest {
  private static final int SLEEPERS = 20_000;

  /**
   * The limit on reads and writes of the store. Loading every suspended workflow at once would take
   * over 20,000.
   */
  private static final long MAX_WORK_OF_A_TASK = 2_500;

  private static final long HOUR = 3_600_000;

  private final SpaceHarness rig = new SpaceHarness(1, 2);
  private final CountingStore store = new CountingStore(0x50, 0x7f);
  private final Set<String> woken = new LinkedHashSet<>();
  private final Set<String> activated = new LinkedHashSet<>();
  private final List<String> expired = new ArrayList<>();
  private Home home = new Home(store);
  private @Nullable Leader leader;
  private long term;

  @Test
  void waitersWakeAfterEitherSideHasFailedOver() {
    sleep(i -> waitFor("payments/p" + i));
    failOverHome();
    run(1_000);
    pay(7);
    assertThat(woken).containsExactly("w7");

    rig.failOver(0);
    rig.failOver(1);
    pay(SLEEPERS - 1);
    run(2_000);
    assertThat(woken).containsExactly("w7", "w" + (SLEEPERS - 1));

    failOverHome();
    run(120_000);
    pay(500);
    assertThat(woken).contains("w500").hasSize(3);
    assertThat(activated).isEmpty();
  }

  @Test
  void waitsFromBeforeTheIndexByChannelAreSentByTheScan() {
    sleep(
        i -> {
          var append = waitFor("payments/p" + i);
          append.getBlockedBuilder().clearIndexed();
          return append;
        });
    failOverHome();
    pay(9_999);
    run(2_000);
    pay(7);
    assertThat(woken).containsExactly("w9999", "w7");
  }

  @Test
  void aWakeDoesNotWaitForTheScanOfAllWaiters() {
    sleep(i -> waitFor("payments/p" + i));
    // These two ids come last in the scan. One is paid before the failover, and one after it.
    pay(9_998);
    rig.failOver(0);
    rig.failOver(1);
    home.save();
    long before = store.work();
    failOverHome();
    run(10);
    Objects.requireNonNull(leader).tick();
    pay(9_999);
    leader.tick();
    run(5);

    assertThat(woken).containsExactlyInAnyOrder("w9998", "w9999");
    assertThat(store.work() - before).isLessThan(SLEEPERS * 3 / 4);
  }

  @Test
  void theIndexByChannelHasOnlyCurrentWaits() {
    sleep(i -> waitFor("payments/p" + i));
    var index = home.workflows.suspendedIndex();
    long revision = Objects.requireNonNull(home.workflows.find("w7")).revision();
    var append = waitFor("payments/p8").setWorkflow("w7").setRevision(revision).setNonce(2);
    apply(HomeCommand.newBuilder().setAppend(append));
    home.workflows.discard("w8");

    assertThat(index.waitingOn(hashOf("payments/p7"), "", 10)).isEmpty();
    assertThat(index.waitingOn(hashOf("payments/p8"), "", 10)).containsExactly("w7");
  }

  @Test
  void aShardWithoutALeaderDoesNotKeepTheOthersWaitersAsleep() {
    sleep(i -> waitFor("payments/p" + i));
    var onShard0 = IntStream.range(0, SLEEPERS).filter(i -> rig.router.shardOf("p" + i) == 0);
    int last = onShard0.filter(i -> ("" + i).startsWith("99")).max().orElseThrow();
    rig.depose(1);
    failOverHome();
    pay(last);
    run(2_000);
    assertThat(woken).containsExactly("w" + last);

    rig.failOver(1);
    run(2_000);
    IntStream.range(0, 10).forEach(this::pay);
    assertThat(woken).hasSize(11);
  }

  @Test
  void oneTupleWakesAllItsReadersInSlices() {
    sleep(_ -> waitFor("payments/p0"));
    failOverHome();
    run(1_000);
    pay(0);
    run(1_000);
    assertThat(woken).hasSize(SLEEPERS);
  }

  /** After a split, a home's next leader may have nothing to tell a shard that the last watched. */
  @Test
  void theWatchesOfASilentHomeLastForOneLease() {
    sleep(i -> waitFor("payments/p" + i));
    failOverHome();
    run(1_000);
    Objects.requireNonNull(leader).close();

    run(rig.loop.timings().shard().subscriptionLeaseMillis - 2_000);
    assertThat(watchedBytes()).isPositive();
    run(3_000);
    assertThat(watchedBytes()).isZero();
  }

  @Test
  void aRecentWaitThatWasSentAgainLeavesNoWatchOnAnyShard() {
    failOverHome();
    apply(HomeCommand.newBuilder().setStart(Start.newBuilder().setWorkflow("w")));
    var workflow = Objects.requireNonNull(home.workflows.find("w"));
    var wait = waitFor(channelOn(0)).setWorkflow("w").setParked(true);
    wait.getBlockedBuilder().addClaims(waitFor(channelOn(1)).getBlocked().getUntil(0));
    apply(HomeCommand.newBuilder().setAppend(wait.setRevision(workflow.revision()).setNonce(1)));
    var watches = Objects.requireNonNull(leader).watches;
    watches.waitChanged(workflow, null);
    watches.sendAgain("w");
    run(1_000);
    assertThat(watchedBytes()).isPositive();

    var before = wait.getBlocked();
    wait.clearBlocked().setRevision(workflow.revision()).setNonce(2);
    apply(HomeCommand.newBuilder().setAppend(wait));
    watches.waitChanged(workflow, before);
    run(1_000);
    assertThat(watchedBytes()).isZero();
  }

  @Test
  void timersAreReadOnlyAsTheyComeDue() {
    sleep(i -> timer(i % 2 == 0 ? HOUR : 2 * HOUR));
    apply(HomeCommand.newBuilder().setStart(Start.newBuilder().setWorkflow("runnable")));
    home.save();
    long before = store.work();
    failOverHome();
    assertThat(activated).containsExactly("runnable");
    assertThat(store.work() - before).isLessThan(50);
    assertThat(home.workflows.suspendedIndex().running()).isEqualTo(SLEEPERS + 1);

    rig.loop.runFor(HOUR - 5_000);
    run(4_999);
    assertThat(expired).isEmpty();
    run(2_000);
    assertThat(expired).hasSize(SLEEPERS / 2).doesNotHaveDuplicates();
  }

  @Test
  void aCrowdOfTimersStaysInTheStoreAlsoAfterASlowRead() {
    sleep(i -> timer(i < 300 ? 1_500 : 3_050));
    failOverHome();
    rig.loop.block(1_000);
    Objects.requireNonNull(leader).tick(); // The first 300 are still being read.
    rig.loop.block(100);
    long before = store.work();
    run(800);
    assertThat(store.work() - before).isLessThan(SLEEPERS / 2);

    run(3_000);
    assertThat(expired).hasSize(SLEEPERS).doesNotHaveDuplicates();
  }

  private void sleep(IntFunction<Append.Builder> how) {
    for (int i = 0; i < SLEEPERS; i++) {
      var id = "w" + i;
      apply(HomeCommand.newBuilder().setStart(Start.newBuilder().setWorkflow(id)));
      long revision = Objects.requireNonNull(home.workflows.find(id)).revision();
      var append = how.apply(i).setWorkflow(id).setRevision(revision).setNonce(1).setParked(true);
      apply(HomeCommand.newBuilder().setAppend(append));
    }
  }

  private static Append.Builder waitFor(String channel) {
    var none = Claim.newBuilder().setPattern(Messages.pattern(channel, "*")).setMax(0);
    return Append.newBuilder().setBlocked(Blocked.newBuilder().addUntil(none).setIndexed(true));
  }

  private String channelOn(int shard) {
    var keys = IntStream.range(0, SLEEPERS).mapToObj(i -> "p" + i);
    return "payments/" + keys.filter(it -> rig.router.shardOf(it) == shard).findAny().orElseThrow();
  }

  private long watchedBytes() {
    return rig.scheduler.memory().used(MemoryBudget.Use.WATCHES);
  }

  private static int hashOf(String channel) {
    return ChannelHashes.of(Messages.pattern(channel, "*").getChannel());
  }

  private static Append.Builder timer(long millis) {
    var append = Append.newBuilder();
    append
        .getProgressBuilder()
        .addIntentsBuilder()
        .setCall(ByteString.copyFrom(new byte[16]))
        .setKind(Intent.Kind.TIMER)
        .setTimeoutMillis(millis);
    return append;
  }

  private void pay(int payer) {
    rig.commitNow(List.of(Messages.delta("payments/p" + payer, "{}", 1)));
  }

  private HomeResponse apply(HomeCommand.Builder command) {
    return home.apply(command.build(), rig.loop.millis());
  }

  private void failOverHome() {
    if (leader != null) {
      leader.close();
    }
    home.save();
    home = new Home(store);
    leader = new Leader();
  }

  /** Lets time pass, and checks after each task that it was short. */
  private void run(long millis) {
    long[] before = {work()};
    rig.loop.runUntil(
        () -> {
          assertThat(work() - before[0]).isLessThan(MAX_WORK_OF_A_TASK);
          before[0] = work();
          return false;
        },
        millis);
  }

  private long work() {
    return store.work() + rig.store(0).work() + rig.store(1).work();
  }

  /** The tasks of a home's leader that handle suspended workflows. */
  private final class Leader implements HomeLog {
    final Slices slices = new Slices(rig.loop, rig.scheduler, 0);
    final TimerQueue timers =
        new TimerQueue(
            home.workflows,
            this,
            rig.loop,
            slices,
            rig.router.overdueCalls(),
            rig.scheduler::answerDelayMillis,
            add(activated),
            _ -> false);
    final Watches watches =
        new Watches(0, ++term, home.workflows, rig.router, rig.loop, slices, add(woken));
    final Loop.Timer ticker = rig.loop.every(100, this::tick);

    Leader() {
      timers.tick();
      watches.inherit();
    }

    static Consumer<WorkflowState> add(Set<String> ids) {
      return workflow -> ids.add(workflow.id());
    }

    void tick() {
      timers.tick();
      watches.tick();
    }

    void close() {
      ticker.cancel();
      slices.close();
      timers.close();
      watches.close();
    }

    @Override
    public void propose(HomeCommand command, Consumer<HomeResponse> applied) {
      expired.add(command.getExpire());
      rig.loop.after(1, () -> applied.accept(HomeResponse.getDefaultInstance()));
    }

    @Override
    public long proposeBatched(HomeCommand command, Consumer<HomeResponse> applied) {
      propose(command, applied);
      return now();
    }

    @Override
    public void confirm(Runnable confirmed) {
      confirmed.run();
    }

    @Override
    public long now() {
      return rig.loop.millis();
    }

    @Override
    public long lastAppliedStamp() {
      return now();
    }
  }
}
