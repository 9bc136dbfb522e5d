package dev.fermata.proving.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.route.Groups;
import dev.fermata.core.route.Outcome;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.proving.history.Event;
import dev.fermata.proving.simulation.world.Check;
import dev.fermata.proving.simulation.world.Clients;
import dev.fermata.proving.simulation.world.Dice;
import dev.fermata.proving.simulation.world.Fleet;
import dev.fermata.proving.simulation.world.World;
import java.util.function.Consumer;

/** One workflow or transaction, as its client sees it through. */
final class Order {
  final String id;

  private final World world;
  private final Clients clients;
  private final Dice dice;
  private final Event.Submission submission;
  private final Consumer<Event.Outcome> ended;
  private boolean hasEnded;

  /** {@code ended} hears of the first final status that any of its requests is given. */
  Order(
      Fleet fleet,
      Clients clients,
      Dice dice,
      Event.Submission submission,
      Consumer<Event.Outcome> ended) {
    this.id = submission.workflow();
    this.world = fleet.world;
    this.clients = clients;
    this.dice = dice;
    this.submission = submission;
    this.ended = ended;
    world.record(submission);
    world.record(new Event.Placement(true, id, Groups.shardOf(id, fleet.shape.shards())));
  }

  /** Submits it, for the first time or again, and follows it to its end. */
  void submit() {
    var input = ByteString.copyFromUtf8(submission.input());
    demand(
        "the start of " + id,
        (lane, then) -> {
          if (submission.type().equals(Event.Submission.TRANSACTION)) {
            lane.desk().transact(id, input, then);
          } else {
            lane.desk().start(id, submission.type(), input, "", then);
          }
        },
        this::await);
  }

  /** For a workflow that a commit has promised, and that may not have been started yet. */
  void expect() {
    clients.<Status>insist(
        "the child " + id,
        (lane, then) -> lane.desk().status(id, 0, then),
        outcome -> {
          if (outcome instanceof Outcome.Done) {
            await();
          } else {
            clients.later("the child " + id, 100, this::expect);
          }
        });
  }

  /** It may overtake the start, and then finds nothing. */
  void cancel() {
    world.record(new Event.Cancellation(id, world.micros()));
    clients.<Status>insist(
        "the cancel of " + id,
        (lane, then) -> lane.desk().cancel(id, then),
        outcome -> {
          if (outcome instanceof Outcome.Done<Status>(var status)) {
            see(status, true);
          }
        });
  }

  private void await() {
    long waitMillis = dice.between(500, 2_000);
    demand(
        "the end of " + id, (lane, then) -> lane.desk().status(id, waitMillis, then), this::await);
  }

  private void demand(String what, Clients.Request<Status> request, Runnable ifRunning) {
    boolean knownToHaveEnded = hasEnded;
    clients.demand(
        what,
        request,
        status -> {
          see(status, knownToHaveEnded);
          if (!status.hasEnding()) {
            ifRunning.run();
          }
        });
  }

  private void see(Status status, boolean mustHaveEnded) {
    if (!status.hasEnding()) {
      if (mustHaveEnded) {
        world.fail(Check.HONEST_ANSWERS, id + " had ended, and was then said to be running");
      }
      return;
    }
    var outcome = outcomeOf(status.getEnding());
    world.record(outcome);
    if (!hasEnded) {
      hasEnded = true;
      ended.accept(outcome);
      askForSecondOpinion();
    }
  }

  /** Asks just once, so that the answer of a node that is out of date is not overtaken. */
  private void askForSecondOpinion() {
    clients.<Status>ask(
        (lane, then) -> lane.desk().status(id, 0, then),
        outcome -> {
          if (outcome instanceof Outcome.Done<Status>(var status)) {
            see(status, true);
          } else if (outcome instanceof Outcome.Refused) {
            world.fail(
                Check.HONEST_ANSWERS, "%s had ended, and then met %s".formatted(id, outcome));
          }
        });
  }

  private Event.Outcome outcomeOf(Ending ending) {
    if (!ending.getDetail().isEmpty()) {
      world.tell(() -> id + ": " + ending.getDetail());
    }
    return new Event.Outcome(
        id,
        ending.hasPosition() ? SerialOrder.text(ending.getPosition()) : null,
        ending.getCommitted() ? ending.getResult().toStringUtf8() : null,
        ending.getCommitted() ? null : ending.getReason(),
        world.micros());
  }
}
