package dev.fermata.core.home.state;

import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Paused;
import dev.fermata.core.service.IdempotencyKeys;
import dev.fermata.core.service.Prepares;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.Conflicts;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A home's judge of repeats: when a deed or a commit must wait for an operator, and what the
 * operator is told. It goes by the call's {@link PastSends}, by the {@link DeedHistory} of a
 * consumer's tuple, and by the marks of {@link Restores}.
 *
 * <p>Invariant: a deed leaves only if all that came before it is known.
 *
 * <p>Invariant: a prepare that another cluster may have confirmed is released only after its
 * service's refusal, or on an operator's word. Any other release could lead to a second prepare,
 * under another key.
 */
public final class Withholding {
  static final String RESTORED = "restored";

  private static final int MAX_OWED_SHOWN = 10;

  /** Why one deed is not sent. */
  enum Cause {
    OUT_OF_TURN(Conflicts.REASON),
    ALREADY_SENT("already-sent"),
    KEY_EXPIRED("key-expired"),
    FROM_BACKUP(RESTORED);

    /** That of the pause. */
    final String reason;

    Cause(String reason) {
      this.reason = reason;
    }
  }

  private Withholding() {}

  /** Whether this send could make a deed for the second time. */
  static boolean isNeeded(Intent intent, PastSends past, Grant grant) {
    return (isDeed(intent) || past.state().getFromBackup())
        && switch (causeOf(intent, past)) {
          case OUT_OF_TURN, ALREADY_SENT -> true;
          case KEY_EXPIRED -> past.hasKeyExpired(intent, grant);
          case FROM_BACKUP -> grant.mark().covers(intent) && !intent.getDetached();
        };
  }

  /** Whether a consumer's earlier attempts keep this deed back, whoever would send it and when. */
  static boolean isNeededForEarlierAttempts(Intent intent, PastSends past) {
    var cause = causeOf(intent, past);
    return cause == Cause.OUT_OF_TURN || cause == Cause.ALREADY_SENT;
  }

  /** What can keep this deed back. */
  static Cause causeOf(Intent intent, PastSends past) {
    var state = past.state();
    if (state.getOutOfTurn()) {
      return Cause.OUT_OF_TURN;
    } else if (state.getMadeBefore()
        && (intent.getKind() == Intent.Kind.ONCE || state.getWithdrawnBefore())) {
      return Cause.ALREADY_SENT;
    }
    return past.reliesOnKey(intent) && !state.getFromBackup()
        ? Cause.KEY_EXPIRED
        : Cause.FROM_BACKUP;
  }

  /**
   * The past of a call that is about to be sent. If it follows an ending, and a backup has it as
   * unsent, the other cluster may have sent it at once. So its key ages from then. If a branch
   * waits for it, its key is no guard: the service may have refused that, and the other cluster may
   * then have made the deed under another.
   */
  static PastSends withOtherCluster(Intent intent, PastSends past, Grant grant) {
    var mark = grant.mark();
    if (mayBeMadeElsewhere(intent, mark)) {
      return past.fromBackup(past.reliesOnKey(intent) && !past.hasKeyExpired(intent, grant));
    }
    return intent.getDetached()
            && isDeed(intent)
            && mark.unsentAtWallMillis() != 0
            && mark.covers(intent)
            && !past.reliesOnKey(intent)
        ? past.mayHaveArrivedSince(mark.unsentAtWallMillis())
        : past;
  }

  /** Whether a branch waits for this deed, which the other cluster may have gone on with. */
  static boolean mayBeMadeElsewhere(Intent intent, Restores.Mark mark) {
    return mark.holdsOpenCalls() && mark.covers(intent) && isDeed(intent) && !intent.getDetached();
  }

  /** For the lists of calls. */
  static String describe(Intent intent, PastSends past) {
    return switch (causeOf(intent, past)) {
      case OUT_OF_TURN -> "its workflow leaves out a call of an earlier attempt at its tuple";
      case ALREADY_SENT ->
          "an earlier attempt at its tuple has sent it"
              + (past.state().getWithdrawnBefore() ? ", and may have withdrawn it" : "");
      case KEY_EXPIRED ->
          "it may have arrived at %s, and its service may have forgotten its key since"
              .formatted(Instant.ofEpochMilli(past.firstWallMillis()));
      case FROM_BACKUP ->
          "the cluster that was backed up may have "
              + (intent.hasPrepares() ? "confirmed it" : "sent it");
    };
  }

  /** Why a workflow must pause because of a deed that is withheld, or null. */
  static @Nullable Paused pauseOf(WorkflowState workflow) {
    var calls = workflow.calls();
    if (!calls.mayWithhold()) {
      return null;
    }
    Intent outOfTurn = null;
    for (var entry : calls.open) {
      var cause = entry.delivery == null ? null : entry.delivery.withheldFor();
      if (cause == Cause.OUT_OF_TURN) {
        outOfTurn = entry.delivery().intent();
      } else if (cause == Cause.FROM_BACKUP && entry.delivery().mayBeConfirmed()) {
        return fromBackup(
            "may have committed it, and confirmed %s. Here that has neither a yes nor a no. Resume it to ask again under the same key, and to allow all later calls with side effects, or cancel it."
                .formatted(nameOf(entry.delivery().intent())),
            workflow);
      } else if (cause == Cause.FROM_BACKUP) {
        return beforeDeedOfBackup(entry.delivery().intent(), workflow);
      } else if (cause != null) {
        return beforeRepeat(entry, cause);
      }
    }
    // Until the workflow has come to rest, another branch may yet ask for what is owed.
    return outOfTurn == null || workflow.isRunnable() || calls.expectsAResponse()
        ? null
        : inDebt(Objects.requireNonNull(calls.deeds), "send the call " + nameOf(outOfTurn));
  }

  /** The pause that takes the place of this append, or null if it may be applied. */
  public static @Nullable Paused pauseInsteadOf(
      Append append, WorkflowState workflow, Restores restores) {
    var deeds = workflow.calls().deeds;
    if (deeds != null && append.getEnding().getCommitted() && deeds.isInDebt()) {
      return inDebt(deeds, "commit");
    }
    var release = beforeRelease(append, workflow);
    if (!restores.marks(workflow)) {
      return release;
    }
    var mark = restores.markOf(workflow);
    for (var intent : callsOf(append, workflow)) {
      if (mark.covers(intent)
          && Prepares.leavesATrace(intent)
          && !workflow.calls().isOpen(intent.getCall())) {
        return beforeDeedOfBackup(intent, workflow);
      }
    }
    return release == null && append.getFeedsTrigger()
        ? fromBackup(
            "may have committed it, and a trigger there may have acted on what it puts. Resume it to"
                + " put that again, or cancel it.",
            workflow)
        : release;
  }

  /** Null unless this append would release a prepare that may be confirmed. */
  private static @Nullable Paused beforeRelease(Append append, WorkflowState workflow) {
    var released = workflow.calls().participants.inDoubtAndReleasedBy(append);
    if (released.isEmpty()) {
      return null;
    }
    var names =
        released.stream().map(Withholding::nameOf).distinct().limit(MAX_OWED_SHOWN).toList();
    var step =
        append.hasEnding() && !append.getEnding().getCommitted()
            ? "is about to abort. Resume it to abort, and to release that."
            : "no longer wants that. Resume it to release that, or cancel it.";
    var doubt =
        "may have committed it, and confirmed %s. Here it %s"
            .formatted(String.join(", ", names), step);
    return fromBackup(doubt, workflow).toBuilder()
        .addAllReleases(released.stream().map(Intent::getCall).toList())
        .build();
  }

  /**
   * Whether this answer must not end its call: a prepare that may be confirmed, and of which the
   * answer says neither yes nor no.
   */
  static boolean leavesInDoubt(@Nullable Delivery call, Answer answer) {
    return call != null
        && call.mayBeConfirmed()
        && (answer.getKind() == Answer.Kind.TIMED_OUT
            || (answer.getKind() == Answer.Kind.FAILED
                && !Prepares.rulesOutAConfirm(answer.getStatus())));
  }

  /** Those that an append makes or promises. */
  private static List<Intent> callsOf(Append append, WorkflowState workflow) {
    var intents = new ArrayList<>(append.getProgress().getIntentsList());
    intents.removeIf(it -> it.getKind() == Intent.Kind.TIMER || it.getKind() == Intent.Kind.MEMO);
    var promised = append.getEnding().getCommitActions();
    intents.addAll(promised.getCallsList());
    for (var confirm : promised.getConfirmsList()) {
      intents.add(
          Objects.requireNonNull(workflow.calls().find(confirm.getCall())).delivery().intent());
    }
    if (append.hasEnding() && !workflow.start().getOnEnd().isEmpty()) {
      intents.add(EndNotice.of(workflow.start(), workflow.status()));
    }
    return intents;
  }

  /** A notice is harmless to repeat. */
  private static boolean isDeed(Intent intent) {
    return !intent.getQuestion() && intent.getCancelledCall().isEmpty();
  }

  private static Paused beforeRepeat(CallEntry entry, Cause cause) {
    var delivery = entry.delivery();
    var deed = delivery.intent();
    var detail =
        ("The call %s, with the key %s, is not sent again: %s. If the service has acted, answer"
                + " the call by hand. Then resume the workflow, which sends the call if it is still"
                + " open.")
            .formatted(nameOf(deed), IdempotencyKeys.of(deed), delivery.report().getLastError());
    return Paused.newBuilder()
        .setReason(cause.reason)
        .setCall(IdempotencyKeys.of(entry.call))
        .setDetail(detail)
        .build();
  }

  private static Paused inDebt(DeedHistory deeds, String step) {
    var owed = new ArrayList<>(deeds.owed().stream().limit(MAX_OWED_SHOWN).toList());
    if (deeds.lacksSome()) {
      owed.add("calls of which no list is kept");
    }
    var detail =
        "It would %s, but it leaves out what earlier attempts at its tuple have sent: %s. Sort that out with the services, and then resume it with --waive, or cancel it."
            .formatted(step, String.join(", ", owed));
    var paused = Paused.newBuilder().setReason(Conflicts.REASON).setOwesEarlierAttempt(true);
    return paused.setDetail(detail).build();
  }

  private static Paused beforeDeedOfBackup(Intent deed, WorkflowState workflow) {
    return fromBackup(
        "may have made its next call with side effects, %s. Resume it to make that call and all later ones, or cancel it."
            .formatted(nameOf(deed)),
        workflow);
  }

  private static Paused fromBackup(String doubt, WorkflowState workflow) {
    var detail = "It comes from a backup, and the cluster that was backed up " + doubt;
    var starter = workflow.start().getStarter();
    if (starter.hasTrigger()) {
      detail +=
          " Its trigger's new runs pause likewise, until 'fermata triggers --resume %s --reason restored'."
              .formatted(Namespace.localName(starter.getTrigger()));
    }
    return Paused.newBuilder().setReason(RESTORED).setDetail(detail).build();
  }

  private static String nameOf(Intent deed) {
    return Namespace.localName(deed.getService()) + "/" + deed.getOperation();
  }
}
