package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.schema.MessageStatus;
import dev.fermata.core.workflow.Mail;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Event.Message.Fate;
import dev.fermata.verification.history.History;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.programs.Correspondence;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Clients who send workflows messages, and repeat each until they know its fate. */
final class Correspondents {
  private record Letter(Submission to, String id, ByteString body, long sentAt) {
    Clients.Request<MessageStatus> request(long waitMillis) {
      var mailbox = Correspondence.LETTERS.name();
      return (lane, then) ->
          lane.clientService().messages().send(to.id, mailbox, id, body, waitMillis, then);
    }
  }

  private record Answered(Letter letter, MessageStatus status, long seenAt) {}

  private final World world;
  private final Clients clients;
  private final SeededRandom random;
  private final List<Answered> answered = new ArrayList<>();
  private final List<Answered> forgotten = new ArrayList<>();
  private final History history;

  Correspondents(World world, Clients clients, SeededRandom random) {
    this.world = world;
    this.history = world.history();
    this.clients = clients;
    this.random = random;
  }

  /** Some letters come together, some before the start, and some around the end. */
  void writeTo(Submission order) {
    var habit = Json.parse(order.submission.input(), Correspondence.Habit.class);
    // Short gaps make long exchanges, and long gaps make letters that come after a silence.
    int longestGap = (int) habit.patienceMillis() * random.between(1, 2);
    long at = 0;
    for (int left = random.between(1, 8); left > 0; left--) {
      var id = "m" + left;
      var wish = random.pick(List.of(Correspondence.Wish.values()));
      var letter = new Correspondence.Letter(wish, "x".repeat(random.chance(0.2) ? 600 : 0));
      var body = ByteString.copyFromUtf8(Json.canonical(Json.write(letter)));
      at += random.chance(0.4) ? 0 : random.between(1, longestGap);
      order.hold();
      clients.later("a letter", at, () -> send(new Letter(order, id, body, world.micros()), 0));
    }
  }

  /** A promoted cluster must have every reply that was handed out before the loss. */
  void askAgain(Clients promoted, long lostAt, boolean purgesJournals) {
    for (var it : answered.stream().filter(it -> it.seenAt() < lostAt).toList()) {
      promoted.retryUntilKnown(
          "an old letter",
          it.letter().request(0),
          outcome -> {
            if (purgesJournals
                && outcome instanceof Outcome.Refused<MessageStatus>(var why, _)
                && why == Why.FORGOTTEN) {
              forgotten.add(it);
            } else if (!(outcome instanceof Outcome.Done<MessageStatus>(var status)
                && status.getReply().equals(it.status().getReply()))) {
              lacks(it, outcome);
            }
          });
    }
  }

  /** Where the promoted cluster has purged a reply, the workflow's result must show it. */
  void judgeForgotten(Map<Event.Submission, Event.Outcome> promoted) {
    for (var it : forgotten) {
      var outcome = Objects.requireNonNull(promoted.get(it.letter().to().submission));
      boolean isWaived =
          Stream.of(history, world.history())
              .flatMap(each -> each.stories().stream())
              .flatMap(story -> story.waivers().stream())
              .anyMatch(waiver -> waiver.workflow().equals(outcome.workflow()));
      if (outcome.committed()
          && !isWaived
          && Json.parse(Objects.requireNonNull(outcome.result()), Correspondence.Diary.class)
              .letters()
              .stream()
              .noneMatch(taken -> taken.answer().equals(textOf(it.status())))) {
        lacks(it, outcome);
      }
    }
  }

  private void lacks(Answered it, Object instead) {
    world.fail(
        Check.EXACT_BACKUP,
        "the archive lacks the reply of %s to %s: %s"
            .formatted(it.letter().to().id, it.letter().id(), instead));
  }

  private void send(Letter letter, int leastWaitMillis) {
    long waitMillis = random.chance(0.5) ? leastWaitMillis : random.between(500, 2_000);
    clients.retryUntilKnown(
        "the letter %s to %s".formatted(letter.id(), letter.to().id),
        letter.request(waitMillis),
        outcome -> onOutcome(letter, outcome));
  }

  private void onOutcome(Letter letter, Outcome<MessageStatus> outcome) {
    switch (outcome) {
      case Outcome.Done<MessageStatus>(var status) when status.getReply().isEmpty() -> {
        record(letter, Fate.RECORDED, "");
        send(letter, 500);
      }
      case Outcome.Done<MessageStatus>(var status) -> {
        world.reach(CoveragePoint.MESSAGE_ANSWERED);
        answered.add(new Answered(letter, status, world.micros()));
        finish(letter, Fate.ANSWERED, textOf(status));
      }
      case Outcome.Refused<MessageStatus>(var why, _) when why == Why.NOT_FOUND ->
          clients.later("an early letter", 50, () -> send(letter, 0));
      case Outcome.Refused<MessageStatus>(var why, _) when why == Why.GONE ->
          finish(letter, Fate.TOO_LATE, "");
      case Outcome.Refused<MessageStatus>(var why, _) when why == Why.FORGOTTEN ->
          finish(letter, Fate.FORGOTTEN, "");
      case Outcome.Refused<MessageStatus>(var why, var detail) when why == Why.UNANSWERED ->
          finish(letter, fateIn(detail), "");
      default ->
          world.fail(Check.HONEST_ANSWERS, "%s was met with %s".formatted(letter.id(), outcome));
    }
  }

  private Fate fateIn(String detail) {
    if (detail.contains("without reading")) {
      world.reach(CoveragePoint.MESSAGE_UNREAD);
      return Fate.UNREAD;
    }
    return Fate.UNANSWERED;
  }

  private static String textOf(MessageStatus answered) {
    return answered.getState() == MessageStatus.State.REFUSED
        ? Mail.reasonIn(answered.getReply())
        : Json.parse(answered.getReply().toStringUtf8(), Correspondence.Answer.class).text();
  }

  private void finish(Letter letter, Fate fate, String answer) {
    record(letter, fate, answer);
    if (random.chance(0.2)) {
      clients.later("a repeated letter", random.scale(1, 2_000), () -> send(letter, 0));
    } else {
      letter.to().letGo();
    }
  }

  private void record(Letter letter, Fate fate, String answer) {
    var workflow = letter.to().submission.workflow();
    world.record(
        new Event.Message(workflow, letter.id(), letter.sentAt(), world.micros(), fate, answer));
  }
}
