package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Layout;
import dev.fermata.verification.history.Event.Window;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The everyday outages of nodes, one after another on one cluster, at 60% of the load that it
 * sustains. The variant "given" takes the rate of the options instead, and searches for none. With
 * "prompt", clients and services leave a silent node about as soon as the Java client does.
 */
final class NodeOutages implements Scenario {
  enum Outage {
    /** A node freezes, and resets no connection. Later it is killed and started again. */
    SILENT_DEATH,
    /** Each node gets SIGTERM and is started again, as the manual says. */
    ROLLING_RESTART,
    /**
     * All nodes are killed and started. The load returns as soon as they say that they are ready.
     */
    COLD_START
  }

  private enum Variant {
    GIVEN,
    PROMPT
  }

  private static final double SHARE = 0.6;
  private static final Duration SILENCE = Duration.ofSeconds(8);
  private static final Duration AFTERMATH = Duration.ofSeconds(5);
  private static final Duration COMPILING = Duration.ofSeconds(10);

  private static final double AFFECTED_MILLIS = 500;
  private static final double OTHERS_MILLIS = 100;
  private static final double ROLLING_MILLIS = 150;
  private static final double READY_SECONDS = 20;

  private final List<Outage> outages;

  NodeOutages(Outage... outages) {
    this.outages = List.of(outages);
  }

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    var variants = terms.variants().isEmpty() ? List.of() : terms.chosen(Variant.values());
    boolean searches = !variants.contains(Variant.GIVEN);
    var load = searches ? Stall.search(terms.load().traffic(), SHARE, terms, card) : terms.load();
    card.note("offeredPerSecond", load.rate());
    try (var run = new FaultRun(terms.setup(), load)) {
      run.awaitCalmEnd();
      if (variants.contains(Variant.PROMPT)) {
        run.rig.driver().leaveSilentNodesPromptly();
        run.rig.stubs().leaveSilentNodesPromptly();
      }
      var judges = new ArrayList<Runnable>();
      for (var outage : outages) {
        var judge = cause(outage, run, terms);
        judges.add(() -> judge.judge(card.section(Terms.label(outage))));
      }
      run.finish(card);
      judges.forEach(Runnable::run);
    }
  }

  /** Judges an outage once the run's history is complete. */
  private interface Judge {
    void judge(Scorecard card);
  }

  private static Judge cause(Outage outage, FaultRun run, Terms terms) {
    return switch (outage) {
      case SILENT_DEATH -> dieSilently(run);
      case ROLLING_RESTART -> restartOneByOne(run);
      case COLD_START -> startCold(run, terms.p99Millis());
    };
  }

  private static Judge dieSilently(FaultRun run) {
    var processes = run.rig.processes();
    var victim = run.leader(false);
    var before = Layout.of(run.rig.driver());
    var lost =
        before.shards().stream()
            .filter(shard -> shard.leader().filter(victim::equals).isPresent())
            .map(Layout.Group::id)
            .toList();
    long diedAt = processes.freeze(victim);
    Await.sleep(SILENCE.dividedBy(4));
    int mostLeads = mostLeads(Layout.of(run.rig.driver()), processes.ids());
    run.rig.driver().clock().sleepUntil(diedAt + Await.micros(SILENCE));
    processes.kill(victim);
    var back = comeBack(run, victim);
    var returning = new Window(back.beganAt(), run.pass(AFTERMATH).endedAt());
    return card -> {
      var away = new Window(diedAt, back.beganAt());
      run.judgeSilence(away, lost, AFFECTED_MILLIS, OTHERS_MILLIS, card);
      int survivors = processes.ids().size() - 1;
      card.atMost(
          "mostLeadsOfASurvivor", mostLeads, Math.ceilDiv(before.shards().size(), survivors));
      card.note("settledAfterSeconds", back.seconds());
      run.sayTimeline(returning, card);
      card.atMost("returnP99Ms", run.figures(returning).answerToAck().p99(), OTHERS_MILLIS);
      card.atMost("refused", run.figures(new Window(diedAt, returning.endedAt())).refused(), 0);
    };
  }

  private static int mostLeads(Layout layout, List<String> nodes) {
    var leaders = layout.shards().stream().flatMap(shard -> shard.leader().stream()).toList();
    return nodes.stream()
        .mapToInt(node -> (int) leaders.stream().filter(node::equals).count())
        .max()
        .orElseThrow();
  }

  private static Judge restartOneByOne(FaultRun run) {
    var turns = new ArrayList<Window>();
    for (var node : run.rig.processes().ids()) {
      long stoppedAt = run.rig.now();
      run.rig.processes().stop(node);
      turns.add(new Window(stoppedAt, comeBack(run, node).endedAt()));
    }
    var all = new Window(turns.getFirst().beganAt(), run.pass(AFTERMATH).endedAt());
    return card -> {
      for (var turn : turns) {
        run.sayTimeline(turn, card);
        card.note("node" + (turns.indexOf(turn) + 1) + "Ms", run.figures(turn).answerToAck());
      }
      card.note("seconds", all.seconds());
      card.atMost("p99Ms", run.figures(all).answerToAck().p99(), ROLLING_MILLIS);
      card.atMost("refused", run.figures(all).refused(), 0);
    };
  }

  /** Starts a node, and returns the time from then until the next one may be stopped. */
  private static Window comeBack(FaultRun run, String node) {
    long startedAt = run.rig.now();
    run.rig.processes().restart(node);
    int index = run.rig.processes().ids().indexOf(node);
    Await.require(node + " to settle", () -> Await.join(run.rig.driver().isSettled(index)));
    return new Window(startedAt, run.rig.now());
  }

  private static Judge startCold(FaultRun run, double p99Millis) {
    run.pauseTrade();
    var processes = run.rig.processes();
    processes.ids().forEach(processes::kill);
    long startedAt = run.rig.now();
    processes.ids().forEach(processes::restart);
    awaitAll(run, run.rig.driver()::isReady);
    var starting = new Window(startedAt, run.rig.now());
    run.resumeTrade();
    var compiling = run.pass(COMPILING);
    var then = run.pass(COMPILING);
    return card -> {
      var all = new Window(compiling.beganAt(), then.endedAt());
      run.sayTimeline(all, card);
      card.atMost("readyAfterSeconds", starting.seconds(), READY_SECONDS);
      card.note("first10sMs", run.figures(compiling).answerToAck());
      card.atMost("thenP99Ms", run.figures(then).answerToAck().p99(), p99Millis);
      card.atMost("refused", run.figures(all).refused(), 0);
    };
  }

  private static void awaitAll(FaultRun run, IntFunction<CompletableFuture<Boolean>> probe) {
    Await.require(
        "all nodes",
        () -> IntStream.range(0, run.rig.urls().size()).mapToObj(probe).allMatch(Await::join));
  }
}
