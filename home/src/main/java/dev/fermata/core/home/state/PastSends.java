package dev.fermata.core.home.state;

import dev.fermata.api.Retry;
import dev.fermata.core.home.state.CallQueue.Section;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.DeliveryState;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Repeat;
import dev.fermata.core.service.Prepares;
import dev.fermata.core.service.Retries;
import org.jspecify.annotations.Nullable;

/**
 * What the earlier attempts at a call mean for the next: whether there is one, and whether it could
 * make a deed twice.
 *
 * @param state holds their failures. Its stage, generation and due time mean nothing here
 * @param firstWallMillis when the service may first have seen the key, or 0. The key's lifetime
 *     runs from then
 */
record PastSends(DeliveryState state, long firstWallMillis) {
  static final PastSends NONE = new PastSends(DeliveryState.getDefaultInstance(), 0);

  private static final int MAX_ERROR_BYTES = 200;

  /**
   * The number of attempts in the standard policy. Later attempts need a token of the service's
   * retry budget.
   */
  private static final int EARLY_ATTEMPTS = Retry.standard().attempts();

  static PastSends read(DeliveryState state, long firstWallMillis) {
    var past = new PastSends(state, firstWallMillis);
    return !state.hasOutcomeUnknown() && past.failures() > 0 ? past.withUnknownOutcome() : past;
  }

  int failures() {
    return state.getFailedAttempts();
  }

  /** Whether no attempt has failed since the service last said that it is busy, or at all. */
  boolean isOnlyKeptWaiting() {
    return failures() == state.getLastBusyAttempt();
  }

  /**
   * How far the backoff has come with this report, counted from 1. A true failure begins it anew,
   * since a yes may have been lost, whose locks all others in the line then wait for.
   */
  int backoffStep(Intent intent, Answer report) {
    return failures() + 1 - (Prepares.isBusy(intent, report) ? 0 : state.getLastBusyAttempt());
  }

  /** Where the call waits for its next attempt. */
  Section waitingSection(Intent intent) {
    if (intent.getWaitsApart()) {
      return failures() == 0 ? Section.ENDING_NEW : Section.ENDING_RETRY;
    } else if (intent.getDetached()) {
      return failures() == 0 ? Section.DETACHED_NEW : Section.DETACHED_RETRY;
    }
    return failures() == 0
        ? Section.HELD
        : state.getEarlyRetry() ? Section.EARLY_RETRY : Section.RETRY;
  }

  PastSends voted() {
    return with(state.toBuilder().setVoted(true));
  }

  /** Whether only its key keeps the service from acting twice, if the call is sent again. */
  boolean reliesOnKey(Intent intent) {
    return state.getSentByEarlierRun()
        || (mayHaveArrived() && intent.getKind() == Intent.Kind.KEYED);
  }

  boolean hasKeyExpired(Intent intent, Grant grant) {
    long byClocks = firstWallMillis == 0 ? 0 : grant.wallMillis() - firstWallMillis;
    long first = grant.agesByShardTime() ? state.getFirstSentAt() : 0;
    long byShard = first == 0 ? 0 : grant.time() - first;
    return Math.max(byClocks, byShard) >= Retries.keyLifetimeMillis(intent);
  }

  /**
   * Whether the service may have acted on an earlier attempt. The logs of earlier releases have no
   * wall times, and must lead to the answers that they led to then.
   */
  boolean isInDoubt() {
    return state.getMadeBefore() || (mayHaveArrived() && firstWallMillis != 0);
  }

  /**
   * The answer as its program gets it: a refusal says if an earlier attempt may have had effect.
   */
  Answer qualify(Answer answer, Intent intent) {
    boolean inDoubt = isInDoubt() || Retries.mayMeanAnothersAttempt(intent, answer.getStatus());
    return inDoubt && answer.getKind() == Answer.Kind.FAILED
        ? answer.toBuilder().setAfterUnknownOutcome(true).build()
        : answer;
  }

  PastSends sentBy(Grant grant, Intent intent) {
    var sent = sentAt(grant.wallMillis(), intent);
    boolean ages = intent.getKind() == Intent.Kind.KEYED && !intent.getQuestion();
    return !ages || (state.getFirstSentAt() != 0 && reliesOnKey(intent))
        ? sent
        : sent.with(state.toBuilder().setFirstSentAt(grant.time()));
  }

  PastSends sentAt(long wallMillis, Intent intent) {
    return firstWallMillis != 0 && reliesOnKey(intent) ? this : new PastSends(state, wallMillis);
  }

  PastSends sentByEarlierRunAt(long wallMillis) {
    return new PastSends(state.toBuilder().setSentByEarlierRun(true).build(), wallMillis);
  }

  PastSends madeBefore(boolean withdrawn) {
    return with(state.toBuilder().setMadeBefore(true).setWithdrawnBefore(withdrawn));
  }

  PastSends fromBackup(boolean isFromBackup) {
    return with(state.toBuilder().setFromBackup(isFromBackup));
  }

  PastSends outOfTurn(boolean isOutOfTurn) {
    return with(state.toBuilder().setOutOfTurn(isOutOfTurn));
  }

  /** Somebody else may have sent it, after this time and after its own attempts in vain. */
  PastSends mayHaveArrivedSince(long wallMillis) {
    return new PastSends(state, Math.max(wallMillis, firstWallMillis)).withUnknownOutcome();
  }

  /** An operator has begun the key's lifetime anew. */
  PastSends renewed() {
    var renewed = state.toBuilder().setOutcomeUnknown(mayHaveArrived() || isInDoubt());
    renewed.clearFirstSentAt().clearMadeBefore().clearWithdrawnBefore();
    return new PastSends(renewed.clearInProgressSince().clearSentByEarlierRun().build(), 0);
  }

  PastSends usedUp(boolean isUsedUp) {
    return with(state.toBuilder().setUsedUp(isUsedUp).clearGivenAt());
  }

  PastSends answeredLate() {
    return with(state.toBuilder().setAnsweredLate(true));
  }

  PastSends givenAt(long event) {
    return with(state.toBuilder().setGivenAt(event));
  }

  PastSends outlastingRefusal(boolean outlasts) {
    return with(state.toBuilder().setOutlastsRefusal(outlasts));
  }

  PastSends withoutKey() {
    return new PastSends(state, 0);
  }

  PastSends withUnknownOutcome() {
    return with(state.toBuilder().setOutcomeUnknown(true));
  }

  PastSends withoutRejectedToken() {
    return state.getTokenRejected() ? with(state.toBuilder().clearTokenRejected()) : this;
  }

  /** Notes an attempt that has failed and may have arrived, for the next to tell its service. */
  PastSends toRepeatAfter(Repeat.Reason reason, long wallMillis) {
    return toRepeatAfter(Repeat.newBuilder().setReason(reason).setFailedWallMillis(wallMillis));
  }

  /** The same for a sender's report, unless that says that nothing was sent. */
  PastSends toRepeatAfter(Answer report) {
    var attempt = report.getAttempt();
    if (report.getKind() == Answer.Kind.FAILED) {
      return toRepeatAfter(Repeat.Reason.STATUS, attempt.getWallMillis());
    } else if (attempt.getUnsent()) {
      return this;
    }
    return toRepeatAfter(
        Repeat.newBuilder()
            .setReason(attempt.getSilence() ? Repeat.Reason.SILENCE : Repeat.Reason.NO_RESPONSE)
            .setFailedWallMillis(attempt.getWallMillis())
            .setWaitedMillis(attempt.getWaitedMillis()));
  }

  private PastSends toRepeatAfter(Repeat.Builder failure) {
    return with(
        state.toBuilder().setRepeat(failure.setAttempts(state.getRepeat().getAttempts() + 1)));
  }

  PastSends withError(String error) {
    return with(state.toBuilder().setLastError(error));
  }

  /** Counts the refusal or the loss that ends the call. */
  PastSends endedBy(Answer answer) {
    var next = state.toBuilder().setFailedAttempts(failures() + 1);
    return with(
        answer.getKind() == Answer.Kind.FAILED ? next.setLastError(describe(answer)) : next);
  }

  /**
   * Counts a failed attempt. Returns null if no other may follow.
   *
   * @param waitMillis until the next attempt
   * @param leftMillis until the call times out
   */
  @Nullable PastSends failed(
      Answer report, Intent intent, long time, long waitMillis, long leftMillis) {
    var attempt = report.getAttempt();
    boolean responded = report.getKind() == Answer.Kind.FAILED;
    boolean inProgress =
        responded
            && Retries.mayMeanInProgress(intent, report.getStatus())
            && outwaits(intent, time, waitMillis, leftMillis);
    boolean busy = Prepares.isBusy(intent, report);
    if (!inProgress && !busy && isFinal(report, intent)) {
      return null;
    }
    var next = state.toBuilder().setFailedAttempts(failures() + 1);
    if (responded && !inProgress && !busy && !attempt.getTokenRejected()) {
      next.setFailedStatuses(state.getFailedStatuses() + 1);
    }
    if (responded ? Retries.leavesOutcomeUnknown(report.getStatus()) : !attempt.getUnsent()) {
      next.setOutcomeUnknown(true);
    }
    if (inProgress && state.getInProgressSince() == 0) {
      next.setInProgressSince(time);
    }
    if (responded) {
      next.setTokenRejected(attempt.getTokenRejected());
    }
    if (busy) {
      next.setLastBusyAttempt(failures() + 1);
    }
    next.setEarlyRetry(
        attempt.getEarlyRetries()
            && !intent.getDetached()
            && backoffStep(intent, report) < EARLY_ATTEMPTS);
    return with(next.setLastError(responded ? describe(report) : attempt.getError()));
  }

  /** Whether the call still waits for an earlier attempt that its service says is under way. */
  private boolean outwaits(Intent intent, long time, long waitMillis, long leftMillis) {
    long waited = state.getInProgressSince() == 0 ? 0 : time - state.getInProgressSince();
    boolean mayBeItsOwn = state.getOutcomeUnknown() && isInDoubt();
    return mayBeItsOwn
        ? Retries.outwaits(intent, waited)
        : intent.getSharedKey() && Retries.outwaitsAnother(waited, waitMillis, leftMillis);
  }

  private boolean isFinal(Answer report, Intent intent) {
    var attempt = report.getAttempt();
    if (intent.getKind() == Intent.Kind.ONCE) {
      return !attempt.getUnsent();
    } else if (attempt.getTokenRejected()) {
      return state.getTokenRejected();
    }
    int status = report.getStatus();
    boolean plainConflict =
        Retries.mayMeanInProgress(intent, status) && !Retries.retries(intent, status);
    return report.getKind() == Answer.Kind.FAILED
        && (plainConflict || Retries.isUsedUp(intent, state.getFailedStatuses() + 1));
  }

  private boolean mayHaveArrived() {
    return state.getOutcomeUnknown() || state.getInProgressSince() != 0;
  }

  private PastSends with(DeliveryState.Builder next) {
    return new PastSends(next.build(), firstWallMillis);
  }

  /** One line, for logs and lists: the status and the beginning of the body. */
  private static String describe(Answer failure) {
    var body = failure.getBody();
    var text = body.substring(0, Math.min(body.size(), MAX_ERROR_BYTES)).toStringUtf8();
    var line = text.replaceAll("[\\p{Cc}\\s]+", " ").strip();
    return "status " + failure.getStatus() + (line.isEmpty() ? "" : ": " + line);
  }
}
