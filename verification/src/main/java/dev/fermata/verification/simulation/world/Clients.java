package dev.fermata.verification.simulation.world;

import dev.fermata.core.rpc.Outcome;
import dev.fermata.lane.Lane;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sends clients' requests to random nodes, including those that are frozen, cut off or just
 * starting.
 */
public final class Clients {
  /** Something to ask of a lane. */
  public interface Request<T> {
    void send(Lane lane, Consumer<Outcome<T>> then);
  }

  public static final long FIRST_RETRY_MILLIS = 200;

  private static final int MAX_LATENCY_MICROS = 400;

  private final World world;
  private final SimulatedCluster fleet;
  private final SeededRandom random;
  private final Map<Object, String> unanswered = new LinkedHashMap<>();

  private List<Computer> gateways = List.of();

  public Clients(SimulatedCluster fleet) {
    this.world = fleet.world;
    this.fleet = fleet;
    this.random = SeededRandom.of(world);
  }

  /** From now on, only these nodes are asked. */
  public void askOnly(List<Computer> nodes) {
    gateways = List.copyOf(nodes);
  }

  /** Asks one node, once. The answer may come very late, or never. */
  public <T> void ask(Request<T> request, Consumer<Outcome<T>> then) {
    if (fleet.all().isEmpty()) {
      return;
    }
    var computer = random.pick(gateways.isEmpty() ? fleet.allAndTwins() : gateways);
    travel(
        () ->
            computer.runOnLane(
                lane ->
                    request.send(
                        lane,
                        lane.standbyGate().before(outcome -> travel(() -> then.accept(outcome))))));
  }

  /**
   * Asks node after node until one knows the answer, and fails the run if that is a refusal.
   *
   * @param what names the request in a failure
   */
  public <T> void expectSuccess(String what, Request<T> request, Consumer<T> then) {
    retryUntilKnown(
        what,
        request,
        outcome -> {
          if (outcome instanceof Outcome.Done<T>(var value)) {
            then.accept(value);
          } else {
            world.fail(Check.HONEST_ANSWERS, "%s was met with %s".formatted(what, outcome));
          }
        });
  }

  /** Asks node after node, and takes the first answer that is neither unknown nor overload. */
  public <T> void retryUntilKnown(String what, Request<T> request, Consumer<Outcome<T>> then) {
    new RetryingRequest<>(what, request, then).tryOnce();
  }

  /** Keeps the run from ending until a task that is set for later has run. */
  public void later(String what, long millis, Runnable task) {
    var token = new Object();
    unanswered.put(token, what);
    world.scheduler.afterMicros(
        millis * 1_000 + random.between(0, 999),
        () -> {
          unanswered.remove(token);
          task.run();
        });
  }

  /** What clients are still waiting for. */
  public Collection<String> unanswered() {
    return Collections.unmodifiableCollection(unanswered.values());
  }

  public boolean allAnswered() {
    return unanswered.isEmpty();
  }

  private void travel(Runnable arrive) {
    world.scheduler.afterMicros(random.between(20, MAX_LATENCY_MICROS), arrive);
  }

  private final class RetryingRequest<T> {
    private final Request<T> request;
    private final Consumer<Outcome<T>> then;

    RetryingRequest(String what, Request<T> request, Consumer<Outcome<T>> then) {
      this.request = request;
      this.then = then;
      unanswered.put(this, what);
    }

    void tryOnce() {
      if (unanswered.containsKey(this)) {
        ask(request, this::onOutcome);
        world.scheduler.after(random.scale(FIRST_RETRY_MILLIS, 3_000), this::tryOnce);
      }
    }

    void onOutcome(Outcome<T> outcome) {
      if (outcome instanceof Outcome.Refused<T>(var why, _) && why == Outcome.Why.OVERLOADED) {
        world.reach(CoveragePoint.OVERLOAD);
      } else if (!(outcome instanceof Outcome.Unknown) && unanswered.remove(this) != null) {
        then.accept(outcome);
      }
    }
  }
}
