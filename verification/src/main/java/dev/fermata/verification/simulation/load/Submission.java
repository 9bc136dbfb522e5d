package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Paused;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.PurgeLimit;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One workflow or transaction, and the client that submits it and waits for its outcome. */
final class Submission {
  private static final long POLL_MILLIS = 300;

  final String id;

  final Event.Submission submission;

  private final PurgeLimit purges;
  private final World world;
  private final Clients clients;
  private final SeededRandom random;
  private final BiConsumer<Submission, Event.Outcome> ended;
  private Event.@Nullable Outcome firstOutcome;
  private Consumer<Paused> paused = _ -> {};
  private boolean hasEnded;
  private boolean startIsOpen;
  private int holders;
  private long cancelledAt = -1;

  /** Its client has let go of it, so its outcome may be gone. */
  private boolean released;

  /** {@code ended} hears of the first final status that any of its requests is given. */
  Submission(
      SimulatedCluster fleet,
      Clients clients,
      SeededRandom random,
      Event.Submission submission,
      BiConsumer<Submission, Event.Outcome> ended) {
    this.id = submission.workflow();
    this.purges = fleet.purges;
    this.world = fleet.world;
    this.clients = clients;
    this.random = random;
    this.submission = submission;
    this.ended = ended;
    world.record(submission);
    fleet.placeHome(id);
  }

  /** Submits it, for the first time or again, and follows it to its end. */
  void submit() {
    startIsOpen = true;
    demand("the start of " + id, start(), () -> startIsOpen = false);
  }

  /** Its outcome has been purged, so this must be refused. */
  void repeatTooLate() {
    clients.retryUntilKnown(
        "the late repeat of " + id,
        start(),
        outcome -> {
          if (outcome instanceof Outcome.Refused<Status>(var why, _)
              && why == Outcome.Why.FORGOTTEN) {
            world.reach(CoveragePoint.LATE_REPEAT_REFUSED);
          } else {
            world.fail(Check.HONEST_ANSWERS, "a late repeat of %s met %s".formatted(id, outcome));
          }
        });
  }

  private Clients.Request<Status> start() {
    var input = ByteString.copyFromUtf8(submission.input());
    return (lane, then) -> {
      if (submission.type().equals(Event.Submission.TRANSACTION)) {
        lane.clientService().transact(id, input, then);
      } else {
        lane.clientService().start(id, submission.type(), input, "", then);
      }
    };
  }

  /** The listener hears of each status that says so. */
  void whenPaused(Consumer<Paused> listener) {
    paused = listener;
  }

  Event.@Nullable Outcome outcome() {
    return firstOutcome;
  }

  /** When its client set out to cancel it, if it did. */
  OptionalLong cancelledAt() {
    return cancelledAt < 0 ? OptionalLong.empty() : OptionalLong.of(cancelledAt);
  }

  /** Keeps its outcome from being purged until {@link #letGo}, for another client's sake. */
  void hold() {
    holders++;
  }

  void letGo() {
    holders--;
  }

  /** Lets the outcome be purged, as soon as no client waits for it. */
  void release(Runnable then) {
    if (startIsOpen || holders > 0) {
      clients.later("the last start of " + id, POLL_MILLIS, () -> release(then));
    } else {
      released = true;
      purges.release(id);
      then.run();
    }
  }

  void awaitPurge(Runnable gone) {
    clients.<Status>retryUntilKnown(
        "the purge of " + id,
        (lane, then) -> lane.clientService().status(id, 0, then),
        outcome -> {
          if (outcome instanceof Outcome.Done) {
            clients.later("the purge of " + id, 3 * POLL_MILLIS, () -> awaitPurge(gone));
          } else if (outcome instanceof Outcome.Refused<Status>(var why, _)
              && why == Outcome.Why.FORGOTTEN) {
            world.reach(CoveragePoint.OUTCOME_PURGED);
            gone.run();
          } else {
            world.fail(
                Check.HONEST_ANSWERS, "%s had ended, and then met %s".formatted(id, outcome));
          }
        });
  }

  /** For a workflow that a commit has promised, and that may not have been started yet. */
  void expect() {
    clients.<Status>retryUntilKnown(
        "the child " + id,
        (lane, then) -> lane.clientService().status(id, 0, then),
        outcome -> {
          if (outcome instanceof Outcome.Done) {
            await();
          } else {
            world.fail(Check.HONEST_ANSWERS, "the promised child %s met %s".formatted(id, outcome));
          }
        });
  }

  /** It may overtake the start, and then finds nothing. */
  void cancel() {
    cancelledAt = world.micros();
    world.record(new Event.Cancellation(id, cancelledAt));
    clients.<Status>retryUntilKnown(
        "the cancel of " + id,
        (lane, then) -> lane.clientService().cancel(id, then),
        outcome -> {
          if (outcome instanceof Outcome.Done<Status>(var status)) {
            see(status, true);
          }
        });
  }

  private void await() {
    long waitMillis = random.between(500, 2_000);
    demand(
        "the end of " + id,
        (lane, then) -> lane.clientService().status(id, waitMillis, then),
        () -> {});
  }

  private void demand(String what, Clients.Request<Status> request, Runnable answered) {
    boolean knownToHaveEnded = hasEnded;
    clients.retryUntilKnown(
        what,
        request,
        outcome -> {
          answered.run();
          if (released) {
            return;
          }
          if (outcome instanceof Outcome.Done<Status>(var status)) {
            see(status, knownToHaveEnded);
            if (!status.hasEnding()) {
              await();
            }
          } else {
            world.fail(Check.HONEST_ANSWERS, "%s was met with %s".formatted(what, outcome));
          }
        });
  }

  private void see(Status status, boolean mustHaveEnded) {
    if (released) {
      return;
    }
    if (!status.hasEnding()) {
      if (mustHaveEnded) {
        world.fail(Check.HONEST_ANSWERS, id + " had ended, and was then said to be running");
      } else if (status.hasPaused()) {
        paused.accept(status.getPaused());
      }
      return;
    }
    var outcome = outcomeOf(status.getEnding());
    world.record(outcome);
    if (!hasEnded) {
      hasEnded = true;
      firstOutcome = outcome;
      ended.accept(this, outcome);
      askStatusOnce();
    }
  }

  /**
   * Asks one more node for the status, just once, so that a stale answer is recorded and not
   * replaced by a retry's.
   */
  private void askStatusOnce() {
    clients.<Status>ask(
        (lane, then) -> lane.clientService().status(id, 0, then),
        outcome -> {
          if (outcome instanceof Outcome.Done<Status>(var status)) {
            see(status, true);
          } else if (outcome instanceof Outcome.Refused && !released) {
            world.fail(
                Check.HONEST_ANSWERS, "%s had ended, and then met %s".formatted(id, outcome));
          }
        });
  }

  private Event.Outcome outcomeOf(Ending ending) {
    if (!ending.getDetail().isEmpty()) {
      world.trace(() -> id + ": " + ending.getDetail());
    }
    return new Event.Outcome(
        submission.workflow(),
        ending.hasPosition() ? SerialOrder.text(ending.getPosition()) : null,
        ending.getCommitted() ? ending.getResult().toStringUtf8() : null,
        ending.getCommitted() ? null : ending.getReason(),
        world.micros());
  }
}
