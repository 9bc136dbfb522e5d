package dev.fermata.verification.simulation.load;

import static dev.fermata.verification.simulation.programs.Dialogues.CONFIRM;
import static dev.fermata.verification.simulation.programs.Dialogues.HEARD;
import static dev.fermata.verification.simulation.programs.Dialogues.NOTHING;
import static java.util.Objects.requireNonNull;

import dev.fermata.core.workflow.Conflicts;
import dev.fermata.verification.simulation.programs.Dialogues;
import dev.fermata.verification.simulation.programs.Dialogues.Exchange;
import dev.fermata.verification.simulation.programs.Dialogues.Manner;
import dev.fermata.verification.simulation.programs.Dialogues.Minutes;
import dev.fermata.verification.simulation.programs.Dialogues.Script;
import dev.fermata.verification.simulation.programs.Dialogues.Step;
import dev.fermata.verification.simulation.programs.Dialogues.Use;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks the rule of rewinds on one dialogue, using only the script and what the outside world has
 * seen and done. It knows nothing of runs, replays or journals.
 *
 * <ul>
 *   <li>No commit rests on a reply that was given to another question, or at another fare.
 *   <li>Every time that is committed is true.
 *   <li>No commit comes before the timers since the last change have run, unless a reply has come.
 *   <li>No deed follows a sleep that began before a change.
 *   <li>Nothing pauses a dialogue unless a change makes a difference to it, or restarts its timers.
 * </ul>
 */
final class DialogueJudge {
  /** A timer's clock may run faster than the world's. */
  private static final double CLOCK_TOLERANCE = 0.98;

  private final World world;
  private final String id;
  private final Script script;
  private final DialogueRecord record;
  private final boolean isSteady;

  /** What a true wall clock shows when the world begins. */
  private final long epochMillis;

  /** What the workflow first said that each request has got. */
  private final Map<String, String> told = new HashMap<>();

  /** When the workflow first told of a reply that it had got. */
  private long firstHeardAt = DialogueRecord.NEVER;

  DialogueJudge(World world, String id, Script script, DialogueRecord record) {
    this.world = world;
    this.id = id;
    this.script = script;
    this.record = record;
    isSteady = DialogueScripts.isSteady(script);
    epochMillis = world.scheduler.newLoop().wallMillis() - world.scheduler.millis();
  }

  /** A call has told the customer what a request has got. */
  void onTold(String request, String heard) {
    judgeWait(request, heard);
    var step = script.stepOf(request);
    if (step.manner().getsReplies() && !step.manner().looks() && !heard.equals(NOTHING)) {
      firstHeardAt = Math.min(firstHeardAt, world.scheduler.millis());
    }
    if (step.byDeeds() && isSteady && !script.use().peeks() && onlySleeps()) {
      long earliestEnd = cameAt(request) + shortestMillis(step);
      for (var change : record.fareChanges) {
        require(
            change.acknowledgedAt >= earliestEnd
                || world.scheduler.millis() >= change.sentAt + shortestMillis(step),
            "the deed after the sleep of %s is early, since the fare changed at %d",
            request,
            change.sentAt);
      }
    }
  }

  void onConflict(String detail) {
    boolean isSealed = detail.contains(Conflicts.OVER_A_REPLY);
    require(
        aChangeMatters() || (isSealed && aChangeRestartsTimers()),
        "a change that makes no difference has paused it: %s",
        detail);
    boolean mayOweADeed = !isSteady && script.steps().stream().anyMatch(Step::byDeeds);
    // A look in vain may show a removal. Each dialogue ends with one, and a failed pin is one too.
    boolean isAtALook = isSealed && detail.contains("the result of a look");
    // Of a new fare and another seat, either may be a reply that was given for the other.
    boolean hasTwoChanges =
        isSealed && !script.use().peeks() && !record.fareChanges.isEmpty() && isRewoundBySeat();
    require(
        record.mayHaveHadAReply() || mayOweADeed || isAtALook || hasTwoChanges,
        "it was paused with no reply, and was not retried: %s",
        detail);
  }

  private boolean aChangeMatters() {
    boolean fareMatters = !script.use().peeks() && (!isSteady || script.use() == Use.BOUGHT);
    // A lost seat can retry it, and the clock then changes how often it polls.
    boolean clockMatters = script.takesASeat() && !isSteady;
    boolean aReplyUndoesALook =
        record.replies.keySet().stream()
            .anyMatch(it -> isOfAStep(it) && script.stepOf(it).claimsSilence());
    return fareMatters || clockMatters || aReplyUndoesALook;
  }

  /** Even a harmless change does, if it comes before any reply. That rerun is then sealed. */
  private boolean aChangeRestartsTimers() {
    boolean hasTimers =
        script.steps().stream()
            .anyMatch(it -> it.manner() != Manner.POSTED && it.manner() != Manner.ORDER);
    boolean hasANewFare =
        !script.use().peeks()
            && record.fareChanges.stream().anyMatch(it -> it.sentAt <= firstHeardAt);
    return hasTimers && (hasANewFare || isRewoundBySeat());
  }

  private boolean isRewoundBySeat() {
    return record.seatLostAt != DialogueRecord.NEVER && record.seatLostAt <= firstHeardAt;
  }

  private boolean onlySleeps() {
    return script.steps().stream().allMatch(it -> it.manner() == Manner.SLEEP);
  }

  private static boolean isOfAStep(String request) {
    return Character.isDigit(request.charAt(0));
  }

  void onAbort(String reason) {
    require(reason.equals(Dialogues.TOO_DEAR) && isTooDear(), "it aborted as %s", reason);
  }

  /**
   * @param isAccepted whether an operator has accepted a new fare for it
   */
  void onCommit(Minutes minutes, boolean isAccepted) {
    judgeData(minutes);
    minutes.topics().forEach(this::judgeReplies);
    judgeDeeds(minutes);
    var exchanges = minutes.topics().stream().flatMap(List::stream).toList();
    exchanges.forEach(this::judgeTimes);
    if (script.use() == Use.BOUGHT && !isAccepted) {
      exchanges.forEach(this::requireGivenAtTheLastFare);
    }
    // A message that no wait has taken is no reply. A tuple may be taken for one at the very end.
    boolean hasHadAReply =
        record.hasPutAReply
            || record.balanceHasChanged
            || exchanges.stream().anyMatch(it -> it.clockMillis() != 0);
    if (!script.use().peeks() && !hasHadAReply) {
      minutes.topics().forEach(this::requireTimersSinceTheLastFare);
    }
  }

  void require(boolean holds, String problem, Object... details) {
    if (!holds) {
      world.fail(
          Check.REPLIES, "%s: %s, under %s".formatted(id, problem.formatted(details), script));
    }
  }

  /** Every change came before the commit, so all that it has claimed must be the last state. */
  private void judgeData(Minutes minutes) {
    require(!isTooDear(), "it committed at the fare %d", record.lastFare());
    if (script.use() == Use.BOUGHT || script.use() == Use.PINNED) {
      require(minutes.fare() == record.lastFare(), "it committed the fare %d", minutes.fare());
    }
    if (script.use() == Use.PEEKED || minutes.confirmation().isEmpty()) {
      for (var exchange : minutes.topics().stream().flatMap(List::stream).toList()) {
        require(
            minutes.fare() == Dialogues.UNUSED
                || !exchange.request().contains(" at ")
                || exchange.request().endsWith(" at " + minutes.fare()),
            "it committed the fare %d after %s",
            minutes.fare(),
            exchange);
      }
    } else {
      require(
          minutes.confirmation().equals(record.replyTexts.get(CONFIRM + minutes.fare())),
          "it committed the fare %d on '%s'",
          minutes.fare(),
          minutes.confirmation());
    }
    require(!script.takesASeat() || minutes.seat() == record.seatLeft, "it has a rival's seat");
    require(!script.debits() || minutes.balance() == record.balance, "it debited an old balance");
  }

  private void judgeReplies(List<Exchange> topic) {
    var unheard = new ArrayList<String>();
    for (var exchange : topic) {
      var request = exchange.request();
      var heard = exchange.heard().text();
      judgeWait(request, heard);
      unheard.add(record.replyTexts.getOrDefault(request, request + "?"));
      require(
          heard.equals(NOTHING) || unheard.remove(heard),
          "%s has a reply to no question that this run had asked, in %s",
          exchange,
          topic);
    }
  }

  private void judgeDeeds(Minutes minutes) {
    var made = new ArrayList<String>();
    for (var exchange : minutes.topics().stream().flatMap(List::stream).toList()) {
      var request = exchange.request();
      made.addAll(List.of(request, request + "?", request + HEARD + exchange.heard().text()));
    }
    for (var text : record.requests.keySet()) {
      require(
          !isOfAStep(text) || !script.stepOf(text).byDeeds() || made.contains(text),
          "it committed without the deed '%s'",
          text);
    }
  }

  private void judgeWait(String request, String heard) {
    var step = script.stepOf(request);
    var before = told.putIfAbsent(request, heard);
    require(
        !isSteady || before == null || before.equals(heard),
        "a rewind has turned '%s' into '%s' at %s",
        String.valueOf(before),
        heard,
        request);

    require(
        !step.manner().looks() || heard.equals(NOTHING) || record.replies.containsKey(request),
        "%s has got '%s', though nobody has replied to it",
        request,
        heard);
    if (step.manner() == Manner.ORDER) {
      var order = requireNonNull(record.replyTexts.get(request));
      require(order.equals(heard), "%s came as %s, and not as %s", request, order, heard);
    } else if (heard.equals(NOTHING) && hasAFixedLength(step)) {
      long due = cameAt(request) + shortestMillis(step);
      var reply = record.replies.get(request);
      require(world.scheduler.millis() >= due, "%s has timed out early", request);
      require(
          reply == null || reply.acknowledgedAt >= due,
          "%s has timed out, though its reply came in time",
          request);
    }
  }

  /** The clock was read after the request had come, and before the call that tells of the reply. */
  private void judgeTimes(Exchange exchange) {
    var heard = exchange.heard();
    if (exchange.clockMillis() != 0) {
      var telling = record.requests.get(exchange.request() + HEARD + heard.text());
      long latest = telling == null ? world.scheduler.millis() : telling.cameAt();
      requireBetween(exchange, exchange.clockMillis(), cameAt(exchange.request()), latest);
    }
    if (!heard.message().isEmpty()) {
      var message = requireNonNull(record.messages.get(heard.message()));
      requireBetween(exchange, heard.receivedAtMillis(), message.sentAt, message.acknowledgedAt);
    }
  }

  private void requireBetween(Exchange exchange, long wallMillis, long earliest, long latest) {
    long time = wallMillis - epochMillis;
    long error = world.clockJumpsMillis();
    require(
        earliest <= time + error && time - error <= latest,
        "%s has the false time %d, which is not from %d to %d",
        exchange,
        time,
        earliest,
        latest);
  }

  private void requireGivenAtTheLastFare(Exchange exchange) {
    long changedAt = record.fareChanges.getLast().sentAt;
    var heard = exchange.heard().text();
    require(
        record.replies.keySet().stream().noneMatch(it -> heard.equals(record.replyTexts.get(it)))
            || record.replies.entrySet().stream()
                .filter(it -> heard.equals(record.replyTexts.get(it.getKey())))
                .anyMatch(it -> it.getValue().acknowledgedAt >= changedAt),
        "it bought at a fare that changed at %d, on the earlier reply in %s",
        changedAt,
        exchange);
  }

  private void requireTimersSinceTheLastFare(List<Exchange> topic) {
    long due = record.fareChanges.getLast().sentAt;
    for (var exchange : topic) {
      var step = script.stepOf(exchange.request());
      if (exchange.heard().text().equals(NOTHING) && hasAFixedLength(step)) {
        due += shortestMillis(step);
      }
    }
    require(world.scheduler.millis() >= due, "its timers were early: they last until %d", due);
  }

  private boolean isTooDear() {
    return script.use() == Use.CHECKED && record.lastFare() >= Dialogues.FIRST_DEAR_FARE;
  }

  private long cameAt(String request) {
    return requireNonNull(record.requests.get(request)).cameAt();
  }

  private static boolean hasAFixedLength(Step step) {
    return step.manner() != Manner.FIRM && step.manner() != Manner.POLLING_UNTIL;
  }

  private static long shortestMillis(Step step) {
    return (long) Math.ceil(CLOCK_TOLERANCE * step.millis()) - 1;
  }
}
