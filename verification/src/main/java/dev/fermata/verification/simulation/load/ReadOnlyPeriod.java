package dev.fermata.verification.simulation.load;

import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Position;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.verification.checker.Checker;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.util.function.Consumer;

/**
 * An operator who makes the cluster read-only for a while. It takes two positions in that time, and
 * nothing may commit between them.
 */
public final class ReadOnlyPeriod {
  private static final long POLL_MILLIS = 250;
  private static final int MAX_MILLIS = 4_000;

  /** How long the shards may need to hear that it is over. */
  private static final long RELEASE_MICROS = 2_000_000;

  private final World world;
  private final SimulatedCluster fleet;
  private final Clients clients;
  private long overAt = Long.MAX_VALUE;
  private String from = "";
  private String until = "";

  public ReadOnlyPeriod(SimulatedCluster fleet, Clients clients) {
    this.world = fleet.world;
    this.fleet = fleet;
    this.clients = clients;
  }

  public void beginAfter(long millis) {
    clients.later("the read-only mode", millis, this::begin);
  }

  /**
   * Fails the run if this workflow committed while the cluster was read-only. One that changes no
   * tuple may have taken its position then, but must not have been confirmed.
   */
  public void check(Event.Submission submission, Event.Outcome outcome) {
    var at = outcome.position();
    boolean within = at != null && from.compareTo(at) < 0 && at.compareTo(until) < 0;
    if (within && (outcome.seenAt() < overAt || changedTuples(submission, outcome))) {
      world.fail(Check.HONEST_ANSWERS, "while the cluster was read-only, it came to " + outcome);
    }
  }

  private boolean changedTuples(Event.Submission submission, Event.Outcome outcome) {
    return outcome.committed()
        && (InputGenerator.alwaysChangesTuples(submission.type())
            || Checker.changedTuples(world.history(), outcome, Models.byType()));
  }

  private void begin() {
    long millis = SeededRandom.of(world).between(300, MAX_MILLIS);
    clients.<Boolean>ask(
        (lane, then) -> lane.admin().setReadOnly(true, then),
        outcome -> {
          if (outcome instanceof Outcome.Done) {
            takePosition(this::onFirstPosition);
          }
        });
    clients.later("the end of the read-only mode", millis, () -> overAt = world.micros());
    poll();
  }

  private void onFirstPosition(String position) {
    from = position;
    world.reach(CoveragePoint.READ_ONLY);
  }

  /** It never stops, since a frozen node may pass the request for the mode on much later. */
  private void poll() {
    if (fleet.all().isEmpty()) {
      return;
    }
    if (!isOver() && !from.isEmpty()) {
      takePosition(position -> until = position);
    }
    if (fleet.view().getWriteMode().getReadOnly()) {
      long now = world.micros();
      world.record(
          new Event.Fault(
              Event.Fault.Kind.FREEZE,
              "read-only",
              now - POLL_MILLIS * 1_000,
              now + RELEASE_MICROS));
      if (isOver()) {
        clients.<Boolean>ask((lane, then) -> lane.admin().setReadOnly(false, then), _ -> {});
      }
    }
    world.scheduler.after(POLL_MILLIS, this::poll);
  }

  private boolean isOver() {
    return world.micros() >= overAt;
  }

  private void takePosition(Consumer<String> taken) {
    clients.<Position>ask(
        (lane, then) -> lane.positions().next(it -> then.accept(new Outcome.Done<>(it))),
        outcome -> {
          if (!isOver() && outcome instanceof Outcome.Done<Position>(var position)) {
            taken.accept(SerialOrder.text(position));
          }
        });
  }
}
