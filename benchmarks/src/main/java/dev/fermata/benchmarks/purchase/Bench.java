package dev.fermata.benchmarks.purchase;

import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Processes;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.history.Event.Fault;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.History;
import dev.fermata.verification.plot.Figures;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** Runs purchases on a rig at a set rate, or finds the highest rate that it sustains. */
public final class Bench {
  private static final double GROWTH = 1.6;
  private static final double PRECISION = 1.1;
  private static final int MAX_STEPS = 12;

  /** A cluster that is this far behind may mistake a starved worker for a lost one. */
  private static final double STARVED_MILLIS = 1000;

  private final Rig rig;
  private final boolean repeatsReads;

  /** The CPU time used so far by the nodes, and by this process with its driver and stubs. */
  private record Usage(Duration nodes, Duration driver, Costs costs) {}

  /** One measured window. CPU is that of all nodes, or 0 if they run elsewhere. */
  public record Trial(Figures figures, long refusedReads, double cpuMillisPerPurchase) {
    boolean isSustained(double p99Millis) {
      return refusedReads == 0 && figures.isSustained(p99Millis);
    }
  }

  /** A bench whose clients repeat each refused read every second, as the scenarios' clients do. */
  public Bench(Rig rig) {
    this(rig, true);
  }

  private Bench(Rig rig, boolean repeatsReads) {
    this.rig = rig;
    this.repeatsReads = repeatsReads;
  }

  /**
   * A bench that counts refused reads, like refused purchases. Repeating them would raise the load
   * for as long as it is too high, until the driver measures only itself.
   */
  public static Bench atAConstantLoad(Rig rig) {
    return new Bench(rig, false);
  }

  public Trial measure(Load load, Scorecard card) throws IOException {
    card.say(
        "%,.0f purchases a second: %d s to warm up, %d s measured, seed %d"
            .formatted(
                load.rate(), load.warmUp().toSeconds(), load.duration().toSeconds(), load.seed()));
    load.traffic().tune(rig.stubs());
    var market = Market.open(rig.driver(), rig.phase(), load.traffic(), load.seed());
    System.gc(); // Collect now, so that the previous phase's history is not collected during this
    // window.

    long stateBytes = rig.isLocal() ? rig.processes().stateBytes() : 0;
    long start = rig.now();
    var window = load.window(start);
    rig.driver().record(window);
    var refusedReads = new LongAdder();
    if (!repeatsReads) {
      market.dropRefusedReads(dueAt -> refusedReads.add(window.contains(dueAt) ? 1 : 0));
    }
    var trading = market.trade(load.rate(), new Window(start, window.endedAt()));
    var before = usageAt(window.beganAt());
    var after = usageAt(window.endedAt());
    trading.join();

    var history = rig.endPhase(market.seededChannels());
    var figures = Figures.of(history, window);
    double nodesMillis = after.nodes().minus(before.nodes()).toMillis();
    double driverMillis = after.driver().minus(before.driver()).toMillis();
    card.note(figures);
    if (!repeatsReads && load.traffic().reads() > 0) {
      card.note("refusedReads", refusedReads.sum());
    }
    if (rig.isLocal()) {
      card.note("cpuMsPerPurchase", nodesMillis / figures.ended());
      card.note("nodeCores", nodesMillis / 1000 / window.seconds());
      after.costs().since(before.costs()).addTo(card, figures.ended());
      // Of all replicas. It includes what is overwritten and not yet compacted away.
      long purchases = Figures.dueIn(history, new Window(start, Long.MAX_VALUE)).size();
      card.note(
          "stateBytesPerPurchase",
          (rig.processes().stateBytes() - stateBytes) / (double) purchases);
    }
    card.note("driverCores", driverMillis / 1000 / window.seconds());
    noteStarvation(history, figures, new Window(start, rig.now()));
    card.checked(rig.check(history, Math.max(1, figures.offered() / 10)));
    return new Trial(figures, refusedReads.sum(), nodesMillis / figures.ended());
  }

  /**
   * Raises the rate until the p99 of answer-to-ack passes the limit or work is refused, and then
   * bisects. Returns the highest rate that was sustained, or 0.
   */
  public double findSustainedRate(Load first, double p99Millis, Scorecard card) throws IOException {
    double sustained = 0;
    double tooHigh = Double.POSITIVE_INFINITY;
    Trial best = null;
    var load = first;
    for (int step = 0; step < MAX_STEPS && tooHigh > sustained * PRECISION; step++) {
      var trial = measure(load, card.section("at" + Math.round(load.rate())));
      if (trial.isSustained(p99Millis)) {
        sustained = load.rate();
        best = trial;
      } else {
        tooHigh = load.rate();
      }
      load = load.at(Double.isInfinite(tooHigh) ? sustained * GROWTH : (sustained + tooHigh) / 2);
    }
    card.say(
        "\nThe highest rate with nothing refused and a p99 within %.0f ms".formatted(p99Millis));
    card.note("sustainedPerSecond", sustained);
    if (best != null) {
      card.note("answerToAckMs", best.figures().answerToAck());
      card.note("cpuMsPerPurchase", best.cpuMillisPerPurchase());
    }
    return sustained;
  }

  /** Tells the checker if the cluster was so overloaded that it may have repeated a call. */
  public static void noteStarvation(History history, Figures figures, Window time) {
    if (figures.refused() > 0 && figures.answerToAck().p99() > STARVED_MILLIS) {
      history.add(new Fault(Fault.Kind.FREEZE, "overload", time.beganAt(), time.endedAt()));
    }
  }

  private Usage usageAt(long time) {
    rig.driver().clock().sleepUntil(time);
    return new Usage(
        rig.isLocal() ? rig.processes().cpu() : Duration.ZERO,
        Processes.cpuOf(ProcessHandle.current()),
        rig.isLocal() ? Costs.of(rig) : new Costs(Map.of()));
  }
}
