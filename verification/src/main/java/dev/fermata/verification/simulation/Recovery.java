package dev.fermata.verification.simulation;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.admission.Budgets;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.memory.MemoryLoop;
import dev.fermata.verification.simulation.load.SteadyTrade;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.ClusterShape;
import dev.fermata.verification.simulation.world.Computer;
import dev.fermata.verification.simulation.world.LogWatch;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * The property that a stall does not become a lasting collapse, on lanes whose work takes time. At
 * 70% of the load that they sustain, latency is normal and nothing is refused from ten seconds
 * after a freeze of two, whether of one node or of all.
 */
public final class Recovery {
  /** What a run found: its failures, and lines with its figures. */
  public record Result(List<String> failures, List<String> lines) {}

  private static final ClusterShape SHAPE =
      new ClusterShape(
          3,
          3,
          0,
          4,
          1,
          false,
          false,
          HomePolicy.DEFAULT,
          ControlTimings.REBUILD_AFTER_MILLIS,
          ClusterShape.Theme.PLAIN);
  private static final long MICROS_PER_TASK = 150;
  private static final double FIRST_RATE = 30;
  private static final double RATE_STEP = 1.25;
  private static final long TRIAL_MILLIS = 4_000;

  /** A load is sustained while its p99 is within this, and nothing is refused. */
  private static final long NORMAL_P99_MILLIS = 400;

  private static final double SHARE = 0.7;
  private static final long FREEZE_MILLIS = 2_000;
  private static final long RECOVERY_MILLIS = 10_000;
  private static final long TIMEOUT_MILLIS = 120_000;

  private final World world;
  private final SimulatedCluster fleet;
  private final Clients clients;
  private final SteadyTrade trade;
  private final List<String> story;

  private Recovery(World world, SteadyTrade.Mix mix, List<String> story) {
    invariant(SHAPE.budgets().equals(Budgets.DEFAULT), "the budgets must be the real ones");
    this.world = world;
    this.fleet = new SimulatedCluster(world, SHAPE, SteadyTrade::services);
    this.clients = new Clients(fleet);
    this.trade = new SteadyTrade(world, clients, mix);
    this.story = story;
  }

  public static Result run(long seed, SteadyTrade.Mix mix) {
    var world = new World(seed, null);
    var story = new ArrayList<String>();
    LogWatch.over(world, () -> new Recovery(world, mix, story).live());
    return new Result(world.failures(), story);
  }

  private void live() {
    fleet.bootstrap(clients, null);
    world.runUntil(clients::allAnswered, TIMEOUT_MILLIS);
    trade.open();
    world.runUntil(clients::allAnswered, TIMEOUT_MILLIS);
    pass(RECOVERY_MILLIS); // Leads find their places.
    loopsOf(fleet.all()).forEach(loop -> loop.slowDown(MICROS_PER_TASK));

    double rate = SHARE * sustainedRate();
    if (rate == 0) {
      world.fail(Check.RECOVERS, "no load was sustained");
    }
    if (!world.hasFailed()) {
      stall(rate, "one node", fleet.leadersOf(0));
      stall(rate, "all nodes", fleet.all());
    }
  }

  private double sustainedRate() {
    double sustained = 0;
    for (double rate = FIRST_RATE; !world.hasFailed(); rate *= RATE_STEP) {
      long from = world.scheduler.millis();
      trade.offer(rate, TRIAL_MILLIS);
      drainAfter(TRIAL_MILLIS);
      if (!isNormal(trade.between(from, from + TRIAL_MILLIS))) {
        break;
      }
      sustained = rate;
    }
    story.add("%.0f purchases a second are sustained".formatted(sustained));
    return sustained;
  }

  private void stall(double rate, String who, List<Computer> victims) {
    // The load goes on past the judged time, so that this is not judged on an emptying cluster.
    trade.offer(rate, 3 * TRIAL_MILLIS + FREEZE_MILLIS + RECOVERY_MILLIS);
    pass(TRIAL_MILLIS);
    loopsOf(victims).forEach(MemoryLoop::pause);
    pass(FREEZE_MILLIS);
    loopsOf(victims).forEach(MemoryLoop::resume);
    long thawedAt = world.scheduler.millis();
    drainAfter(RECOVERY_MILLIS + 2 * TRIAL_MILLIS);
    long judgedFrom = thawedAt + RECOVERY_MILLIS;
    var judged = trade.between(judgedFrom, judgedFrom + TRIAL_MILLIS);
    story.add(
        "after %s froze: %s, and then %s"
            .formatted(who, trade.between(thawedAt, judgedFrom), judged));
    if (!isNormal(judged)) {
      world.fail(Check.RECOVERS, story.getLast());
    }
  }

  private static boolean isNormal(SteadyTrade.Sample sample) {
    return sample.refusals() == 0 && sample.p99Millis() <= NORMAL_P99_MILLIS;
  }

  private void drainAfter(long millis) {
    pass(millis);
    if (!world.runUntil(() -> trade.unserved() == 0, TIMEOUT_MILLIS)) {
      world.fail(Check.FINISHES, trade.unserved() + " requests were never served");
    }
  }

  private void pass(long millis) {
    world.runUntil(() -> false, millis);
  }

  private static List<MemoryLoop> loopsOf(List<Computer> computers) {
    return computers.stream().flatMap(computer -> computer.loops().stream()).toList();
  }
}
