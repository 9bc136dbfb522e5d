package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Load;
import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.core.rpc.Groups;
import dev.fermata.stubs.Due;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Layout;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.Setup;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.History;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.history.WorkflowHistory;
import dev.fermata.verification.plot.Figures;
import dev.fermata.verification.plot.Latency;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Steady load on a cluster, first without faults and then with them, and the figures for each
 * fault.
 */
final class FaultRun implements AutoCloseable {
  /** How long the cluster may take to leave a slow node. */
  private static final long REACTION_MICROS = 5_000_000;

  /** The purchases that a death hits hardest have their approval due this soon after it. */
  private static final long JUST_AFTER_MICROS = 300_000;

  /** For how long after a silent death the waits are printed, and in which steps. */
  private static final long FAILOVER_MICROS = 1_500_000;

  private static final long FAILOVER_STEP_MICROS = 100_000;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** What a death may add to the p99 of purchases that need none of the dead node's shards. */
  private static final double BYSTANDER_MILLIS = 50;

  private record LeaderChange(int group, long seenAt) {}

  final Rig rig;
  final Window calm;

  private final Market market;
  private final int shards;
  private final double rate;
  private volatile boolean watches = true;
  private CompletableFuture<Void> trading;
  private final Queue<LeaderChange> leaderChanges = new ConcurrentLinkedQueue<>();
  private @Nullable History history;

  FaultRun(Setup setup, Load load) throws IOException {
    this(setup, load, (_, _) -> {});
  }

  FaultRun(Setup setup, Load load, BiConsumer<Rig, Market> beforeTrading) throws IOException {
    rig = Rig.start(setup, Example.TIDEWELL);
    for (int node = 0; node < rig.urls().size(); node++) {
      int index = node;
      Await.require("the nodes to be ready", () -> Await.join(rig.driver().isReady(index)));
    }
    shards = Layout.of(rig.driver()).shards().size();
    load.traffic().tune(rig.stubs());
    market = Market.open(rig.driver(), rig.phase(), load.traffic(), load.seed());
    beforeTrading.accept(rig, market);
    calm = load.window(rig.now());
    rate = load.rate();
    trading = market.trade(rate, new Window(rig.now(), Long.MAX_VALUE));
    Thread.ofPlatform().daemon().name("leaders").start(this::watchLeaders);
  }

  void awaitCalmEnd() {
    rig.driver().clock().sleepUntil(calm.endedAt());
  }

  /** Stops the load, and waits until all purchases have ended. */
  void pauseTrade() {
    trading.complete(null);
    rig.driver().drain(Await.AMPLE);
  }

  void resumeTrade() {
    trading = market.trade(rate, new Window(rig.now(), Long.MAX_VALUE));
  }

  private void watchLeaders() {
    var known = new HashMap<Integer, String>();
    while (watches) {
      for (var group : Layout.of(rig.driver().get("/v1/cluster").join()).groups()) {
        var leader = group.leader().orElse(null);
        var before = leader == null ? null : known.put(group.id(), leader);
        if (before != null && !before.equals(leader)) {
          leaderChanges.add(new LeaderChange(group.id(), rig.now()));
        }
      }
      Await.sleep(POLL_INTERVAL);
    }
  }

  long leaderChanges(Window time) {
    return leaderChanges.stream().filter(change -> time.contains(change.seenAt())).count();
  }

  /** The leader of the hottest item's shard, or of the control group. */
  String leader(boolean ofControlGroup) {
    var layout = Layout.of(rig.driver());
    var place = Await.join(rig.driver().get("/v1/placement?key=" + market.item(0)));
    var group = ofControlGroup ? layout.sequencer() : layout.shard(place.path("shard").asInt());
    return group.leader().orElse(group.replicas().getFirst());
  }

  /** Lets this much time pass, and returns it. */
  Window pass(Duration time) {
    long from = rig.now();
    Await.sleep(time);
    return new Window(from, rig.now());
  }

  /** Ends the trade, and checks all of it. */
  History finish(Scorecard card) throws IOException {
    trading.complete(null);
    watches = false;
    var whole = rig.endPhase(market.seededChannels());
    history = whole;
    card.note("calmMs", figures(calm).answerToAck());
    card.atMost("leaderChangesWhileCalm", leaderChanges(calm), 0);
    card.checked(rig.check(whole, figures(new Window(calm.beganAt(), rig.now())).offered() / 2));
    return whole;
  }

  Figures figures(Window time) {
    return Figures.of(Objects.requireNonNull(history), time);
  }

  double calmP99() {
    return figures(calm).answerToAck().p99();
  }

  /** Judges a time in which one node was slow. */
  void judgeSlowness(Window fault, Scorecard card) {
    long reacted = fault.beganAt() + REACTION_MICROS;
    var after = figures(new Window(reacted, fault.endedAt()));
    card.note("first5sMs", figures(new Window(fault.beganAt(), reacted)).answerToAck());
    card.note("thenMs", after.answerToAck());
    card.atMost("thenP99Ms", after.answerToAck().p99(), 2 * calmP99() + 10);
    card.atMost("thenRefused", after.refused(), 0);
    card.note("leaderChanges", leaderChanges(fault));
  }

  /** Judges a time in which a node came back into service. */
  void judgeReturn(Window time, Scorecard card) {
    var figures = figures(time);
    var bySecond =
        accepted(time).stream()
            .collect(Collectors.groupingBy(story -> Due.of(story.id()).orElseThrow() / 1_000_000));
    double worstSecond =
        bySecond.values().stream()
            .mapToDouble(due -> Latency.of(due.stream().mapToLong(Figures::answerToAck)).p99())
            .max()
            .orElse(0);
    card.note("returnMs", figures.answerToAck());
    card.note("returnWorstSecondP99Ms", worstSecond);
    card.atMost("returnP99Ms", figures.answerToAck().p99(), 3 * calmP99());
    card.atMost("returnRefused", figures.refused(), 0);
    card.note("returnLeaderChanges", leaderChanges(time));
  }

  /**
   * Judges deaths, each given as the time for which its node was away. Purchases whose own client
   * or service was talking to the dead node wait for that party's timeout, and are shown apart.
   */
  void judgeDeaths(List<Window> deaths, Scorecard card) {
    var affected = new ArrayList<WorkflowHistory>();
    var bystanders = new ArrayList<WorkflowHistory>();
    var all = new ArrayList<WorkflowHistory>();
    // A purchase that fell due this long before a death may still have been committing.
    long committing = (long) (1_000 * calmP99());
    for (int n = 0; n < deaths.size(); n++) {
      var death = deaths.get(n);
      long from = death.beganAt() - committing;
      var lost = shardsWithNewLeaders(death);
      var justAfter =
          accepted(new Window(from, death.beganAt() + JUST_AFTER_MICROS)).stream()
              .collect(
                  Collectors.partitioningBy(story -> shardsOf(story).anyMatch(lost::contains)));
      var hit = Objects.requireNonNull(justAfter.get(true));
      card.note("justAfterDeath" + (n + 1) + "Ms", waits(hit, false));
      affected.addAll(hit);
      bystanders.addAll(Objects.requireNonNull(justAfter.get(false)));
      all.addAll(accepted(new Window(from, death.endedAt())));
    }
    card.note("justAfterMs", waits(affected, false));
    card.note("bystandersMs", waits(bystanders, false));
    card.note("talkingToTheDeadMs", waits(all, true));
    card.atMost("justAfterP99Ms", waits(affected, false).p99(), 500);
    card.atMost("worstOfTheOthersMs", waits(all, false).max(), 1_000);
    card.atMost("bystandersP99Ms", waits(bystanders, false).p99(), calmP99() + BYSTANDER_MILLIS);
  }

  /**
   * Judges the time for which one node was silent. A purchase is affected if it needs one of the
   * lost shards while their failover may last. One whose client or service was talking to the dead
   * node waits for that party's own timeout, which no cluster can shorten, and is judged apart.
   */
  void judgeSilence(
      Window away, List<Integer> lost, double affectedMillis, double othersMillis, Scorecard card) {
    long from = away.beganAt() - (long) (1_000 * calmP99());
    var failover = new Window(from, away.beganAt() + (long) (1_000 * affectedMillis));
    var byNeed =
        accepted(failover).stream()
            .collect(Collectors.partitioningBy(story -> shardsOf(story).anyMatch(lost::contains)));
    var affected = waits(Objects.requireNonNull(byNeed.get(true)), false);
    var bystanders = waits(Objects.requireNonNull(byNeed.get(false)), false);
    var later = waits(accepted(new Window(failover.endedAt(), away.endedAt())), false);
    for (long at = from; at < away.beganAt() + FAILOVER_MICROS; at += FAILOVER_STEP_MICROS) {
      var due = accepted(new Window(at, at + FAILOVER_STEP_MICROS));
      card.say("  due at %+5d ms: %s".formatted((at - away.beganAt()) / 1_000, waits(due, false)));
    }
    card.note("diedAtEpochMs", System.currentTimeMillis() - (rig.now() - away.beganAt()) / 1_000);
    card.note("affectedMs", affected);
    card.note("bystandersMs", bystanders);
    card.note("laterMs", later);
    var talking = waits(accepted(new Window(from, away.endedAt())), true);
    card.note("talkingToTheDeadMs", talking);
    card.atMost("affectedP99Ms", affected.p99(), affectedMillis);
    card.atMost("talkingToTheDeadP99Ms", talking.p99(), affectedMillis);
    card.atMost("bystandersP99Ms", bystanders.p99(), othersMillis);
    card.atMost("laterP99Ms", later.p99(), othersMillis);
  }

  /** Prints the p99 of the purchases that fell due in each second. */
  void sayTimeline(Window time, Scorecard card) {
    var bySecond =
        accepted(time).stream()
            .collect(
                Collectors.groupingBy(
                    story -> (Due.of(story.id()).orElseThrow() - time.beganAt()) / 1_000_000,
                    TreeMap::new,
                    Collectors.toList()));
    card.say(
        bySecond.values().stream()
            .map(due -> Latency.of(due.stream().mapToLong(Figures::answerToAck)))
            .map(second -> "%.0f".formatted(second.p99()))
            .collect(Collectors.joining(" ", "  each second's p99 in ms: ", "")));
  }

  /** Judges a time in which several nodes were away, with those who talked to them shown apart. */
  void judgeOutage(Window outage, double worstMillis, Scorecard card) {
    long from = outage.beganAt() - (long) (1_000 * calmP99());
    var purchases = accepted(new Window(from, outage.endedAt()));
    card.note("outageMs", waits(purchases, false));
    card.note("talkingToTheDeadMs", waits(purchases, true));
    card.atMost("outageWorstMs", waits(purchases, false).max(), worstMillis);
    card.atMost("outageRefused", figures(outage).refused(), 0);
  }

  private Set<Integer> shardsWithNewLeaders(Window time) {
    return leaderChanges.stream()
        .filter(change -> time.contains(change.seenAt()))
        .map(LeaderChange::group)
        .collect(Collectors.toSet());
  }

  /** The shards of a purchase's home, its buyer and its items. */
  private Stream<Integer> shardsOf(WorkflowHistory story) {
    var purchase = Json.parse(story.submission().orElseThrow().input(), Purchase.class);
    return Stream.concat(
            Stream.of(story.id(), purchase.buyer()),
            purchase.lines().stream().map(Purchase.Line::item))
        .map(key -> Groups.shardOf(key, shards));
  }

  private List<WorkflowHistory> accepted(Window due) {
    return Figures.dueIn(Objects.requireNonNull(history), due).stream()
        .filter(story -> !story.refused())
        .toList();
  }

  private Latency waits(List<WorkflowHistory> purchases, boolean interrupted) {
    return Latency.of(
        purchases.stream()
            .filter(story -> wasInterrupted(story.id()) == interrupted)
            .mapToLong(Figures::answerToAck));
  }

  private boolean wasInterrupted(String workflow) {
    return rig.driver().lostConnectionFor(workflow) || rig.stubs().lostConnectionFor(workflow);
  }

  @Override
  public void close() {
    trading.complete(null);
    watches = false;
    rig.close();
  }
}
