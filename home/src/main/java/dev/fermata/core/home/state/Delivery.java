package dev.fermata.core.home.state;

import static dev.fermata.core.port.Invariants.invariant;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.tables.Answers;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Call;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.DeliveryState;
import dev.fermata.core.schema.DeliveryState.Stage;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.QueuedCall;
import dev.fermata.core.schema.Reclaim;
import dev.fermata.core.schema.Repeat;
import dev.fermata.core.service.DeedRules;
import dev.fermata.core.service.IdempotencyKeys;
import dev.fermata.core.service.Prepares;
import dev.fermata.core.service.Retries;
import org.jspecify.annotations.Nullable;

/**
 * The delivery state of one call. Each transition also updates the home's {@link CallQueue}.
 *
 * <p>The stages are WAITING, SENDING, ACCEPTED and CLOSED, in that order, and a failed attempt
 * leads from SENDING back to WAITING. A detached call that is refused becomes FAILED, and so does a
 * deed that must not be sent unasked. An operator can make it WAITING again.
 *
 * <p>Invariant: a call has one owner at a time, and goes back to WAITING only on that owner's
 * report of that very attempt. A once call goes back only if the report says that nothing was sent,
 * or if its sender is lost before the home has let it go.
 */
final class Delivery extends KeptIntent {
  private final Outbox outbox;

  final ByteString call;

  private final boolean detached;
  private Stage stage = Stage.CLOSED;
  private int generation;
  private long due;
  private PastSends past = PastSends.NONE;

  /** The process that is sending it, and the nonce of the request that made it so. */
  private @Nullable Owner owner;

  private long nonce;

  /** For a once call, the shard time of that request, until it is let go. Otherwise 0. */
  private long grantedAt;

  /** The shard time at which the attempt that is out got its sender, or 0. */
  private long sentAt;

  /** A new call. {@link #send} or {@link #waitUntil} must follow. */
  Delivery(Outbox outbox, Intent intent) {
    super(intent);
    this.outbox = outbox;

    this.call = intent.getCall();
    this.detached = intent.getDetached();
  }

  /**
   * Reads a stored delivery. Returns null for a timer, a memo, or an answered call that has no
   * delivery state.
   */
  static @Nullable Delivery read(Outbox outbox, ByteString call, Call stored, boolean ended) {
    boolean sendable =
        stored.getKind() == Intent.Kind.ONCE || stored.getKind() == Intent.Kind.KEYED;
    boolean closed = stored.hasAnswer() && !stored.hasDelivery();
    if (!sendable || (closed && stored.getFirstSentWallMillis() == 0)) {
      return null;
    }
    var state = stored.hasDelivery() || closed ? stored.getDelivery() : beforeQueues(stored, ended);
    var intent = stored.getIntent().toBuilder().setCall(call).setKind(stored.getKind());
    var delivery = new Delivery(outbox, intent.setDetached(state.getDetached()).build());
    if (!stored.hasIntent()) {
      delivery.intent = Intent.getDefaultInstance();
    }
    delivery.moveTo(state.getStage());
    delivery.generation = state.getGeneration();
    delivery.due = state.getDue();
    delivery.past = PastSends.read(state, stored.getFirstSentWallMillis());
    delivery.owner = state.getStage() == Stage.SENDING ? stored.getOwner() : null;
    delivery.nonce = stored.getNonce();
    delivery.grantedAt = state.getGrantedAt();
    delivery.sentAt = state.getSentAt();
    return delivery;
  }

  /** An open call from an older backup. Its generation of 0 says that no queue counts it. */
  private static DeliveryState beforeQueues(Call stored, boolean ended) {
    var stage = stored.hasIntent() ? Stage.SENDING : ended ? Stage.CLOSED : Stage.ACCEPTED;
    return DeliveryState.newBuilder().setStage(stage).setDetached(ended).build();
  }

  void write(Call.Builder stored) {
    stored.setFirstSentWallMillis(past.firstWallMillis());
    if (hasIntent()) {
      stored.setIntent(intent).setSeparateRequest(storedRequest != null);
    }
    if (owner != null) {
      stored.setOwner(owner).setNonce(nonce);
    }
    if (stage != Stage.CLOSED || detached || hasIntent()) {
      var state = past.state().toBuilder().setOutcomeUnknown(past.state().getOutcomeUnknown());
      state.setGrantedAt(owner == null ? 0 : grantedAt).setSentAt(sentAt);
      stored.setDelivery(
          state.setStage(stage).setGeneration(generation).setDue(due).setDetached(detached));
    }
  }

  /**
   * Adds why it is sent again. After a 401, the sender may be another than the one that saw it, and
   * hold a rejected token too.
   */
  Intent intentToSend() {
    var state = past.state();
    if (!state.getTokenRejected() && !state.hasRepeat()) {
      return intent();
    }
    var marked = intent().toBuilder().setRepeat(state.getRepeat());
    if (state.getTokenRejected()) {
      marked.getHttpBuilder().setNeedsNewToken(true);
    }
    return marked.build();
  }

  /** Adds to this call's timeout what is needed to undo it, if a rewind asks for a longer one. */
  Answer withDetails(Answer timeout) {
    if (!intent.getKeepsTimeout()) {
      return timeout;
    }
    return timeout.toBuilder()
        .setTimeoutMillis(intent.getTimeoutMillis())
        .setAccepted(stage == Stage.ACCEPTED)
        .build();
  }

  /** Whether these terms give a 202 another meaning, and that may already have been read. */
  boolean isTooLateFor(Intent terms) {
    return stage != Stage.WAITING
        && terms.getHttp().getAcceptedIsAnswer() != intent.getHttp().getAcceptedIsAnswer();
  }

  Stage stage() {
    return stage;
  }

  /** 0 if no queue counts it, as for an open call from an older backup. */
  int generation() {
    return generation;
  }

  long due() {
    return due;
  }

  long sentAt() {
    return sentAt;
  }

  PastSends past() {
    return past;
  }

  boolean isDetached() {
    return detached;
  }

  /** Whether this is a detached call that the service has not accepted yet. */
  boolean isUndelivered() {
    return detached && stage != Stage.CLOSED && stage != Stage.ACCEPTED;
  }

  /** Whether it is closed, and nothing of it would be stored. */
  boolean isSpent() {
    return stage == Stage.CLOSED && !detached && !hasIntent() && past.firstWallMillis() == 0;
  }

  /** Whether its answer is only its last failed attempt. A prepare has been released by then. */
  boolean isUsedUp() {
    return past.state().getUsedUp();
  }

  /** The event that gave that answer to the program, or the largest long. */
  long givenAt() {
    return past.state().hasGivenAt() ? past.state().getGivenAt() : Long.MAX_VALUE;
  }

  boolean hasGivenAt() {
    return past.state().hasGivenAt();
  }

  /** Whether this status, which has closed it, would have been retried but for its attempts. */
  boolean couldRunOutOn(int status) {
    return Retries.retries(intent, status)
        && Retries.isUsedUp(intent, past.state().getFailedStatuses() + 1)
        && !isPrepare();
  }

  /**
   * @param startWallMillis its key's lifetime runs from then, unless a better time is known
   */
  void noteUsedUp(long startWallMillis) {
    past = past.usedUp(true);
    if (past.firstWallMillis() == 0 && !intent.getQuestion()) {
      past = past.sentAt(startWallMillis, intent);
    }
  }

  void setGivenAt(long event) {
    past = past.givenAt(event);
  }

  void takeBackFailure() {
    past = past.usedUp(false);
  }

  void noteLateAnswer() {
    past = past.answeredLate();
  }

  boolean isAnsweredLate() {
    return past.state().getAnsweredLate();
  }

  boolean hasFailedAttempts() {
    return past.failures() > 0;
  }

  /** The process that is sending it. */
  @Nullable Owner owner() {
    return owner;
  }

  void renewLease(Owner holder) {
    invariant(
        owner != null && owner.hasLease(), "%s: a call has no lease to renew", outbox.workflow);
    owner = holder;
  }

  /** That of the request which gave it to its owner. */
  long nonce() {
    return nonce;
  }

  boolean wasGivenBy(long request) {
    return owner != null && nonce == request;
  }

  QueuedCall queued() {
    return QueuedCall.newBuilder().setCall(call).setGeneration(generation).build();
  }

  boolean isWaitingAs(QueuedCall queued) {
    return (stage == Stage.WAITING || isRefusedForNow()) && generation == queued.getGeneration();
  }

  /** Assigns the call to a sender, unless it is a deed that must wait for an operator. */
  void send(Grant grant) {
    if (!withholdIfNeeded(grant)) {
      leaveQueue();
      enter(Stage.SENDING, due);
      assign(grant);
    }
  }

  /** The one way to the judge, for pushed and pulled calls alike. Returns whether it withholds. */
  boolean withholdIfNeeded(Grant grant) {
    past = Withholding.withOtherCluster(intent, past, grant);
    boolean isNeeded = Withholding.isNeeded(intent, past, grant);
    if (isNeeded) {
      withhold(grant.time());
    }
    return isNeeded;
  }

  private void assign(Grant grant) {
    invariant(
        stage == Stage.SENDING, "%s: a call that is %s gets a sender", outbox.workflow, stage);
    owner = grant.sender();
    nonce = grant.nonce();
    sentAt = Math.max(1, grant.time());
    past = past.sentBy(grant, intent);
    grantedAt = intent.getKind() == Intent.Kind.ONCE ? grant.time() : 0;
    outbox.listener().sending(intent.getService(), call, () -> intent().getRequest().size());
  }

  void withhold(long time) {
    leaveQueue();
    past = past.withError(Withholding.describe(intent, past)).outlastingRefusal(false);
    enter(Stage.FAILED, time);
    if (!past.state().getOutOfTurn()) {
      outbox.listener().withheld(report());
    }
  }

  /** Null unless a branch waits for it, and it is withheld. */
  Withholding.@Nullable Cause withheldFor() {
    return stage != Stage.FAILED || detached ? null : Withholding.causeOf(intent, past);
  }

  /** An operator wants this FAILED call sent. One who was told only of a restore renews no key. */
  void resend(long time) {
    past = isFromBackup() ? past.fromBackup(isPrepare()) : past.renewed();
    waitUntil(time);
  }

  /** Whether it is a prepare with no ending here, which another cluster may have confirmed. */
  boolean mayBeConfirmed() {
    return isPrepare() && isFromBackup();
  }

  boolean isFromBackup() {
    return past.state().getFromBackup();
  }

  boolean isReleaseAgreed() {
    return past.state().hasFromBackup() && !isFromBackup();
  }

  void setMayBeConfirmed(boolean may) {
    past = past.fromBackup(may);
  }

  /** Whether this FAILED call's error has told the operator that it may be a repeat. */
  boolean isWithheld() {
    return past.state().getLastError().equals(Withholding.describe(intent, past));
  }

  /** An operator who has seen only a refusal does not know of its key's age, so that runs on. */
  void resendRefused(long time) {
    past = new PastSends(past.renewed().state(), past.firstWallMillis());
    waitUntil(time);
  }

  /** Learns what a consumer's earlier attempts mean for this deed. */
  void askIn(DeedHistory deeds) {
    past = deeds.ask(intent, idempotencyKey(), past);
  }

  /** Its workflow no longer owes any deed that came before it. */
  void takeTurn(long time) {
    past = past.outOfTurn(false).withError("");
    waitUntil(time);
  }

  /**
   * Goes on from a delivery of the same call that was given up, and so may have arrived.
   *
   * @param firstGeneration so high that no request for that delivery fits this one
   */
  void follow(@Nullable Delivery givenUp, int firstGeneration) {
    past =
        past.withUnknownOutcome()
            .sentAt(givenUp == null ? 0 : givenUp.past.firstWallMillis(), intent);
    generation = firstGeneration;
  }

  void letGo() {
    grantedAt = 0;
  }

  /** Whether it is a once call whose lost sender was still waiting for a cut. */
  boolean wasHeldFrom(Reclaim loss) {
    return loss.hasDeedRule()
        && grantedAt > loss.getRuleSince()
        && DeedRules.needsCut(intent, loss.getDeedRule());
  }

  /** Its sender is lost, and no other has room for it now. */
  void waitAfterLoss(Grant grant) {
    past = past.withUnknownOutcome().toRepeatAfter(Repeat.Reason.SENDER_LOST, grant.wallMillis());
    waitUntil(grant.time());
  }

  Answer qualify(Answer answer) {
    return past.qualify(answer, intent);
  }

  void waitUntil(long time) {
    if (Withholding.isNeededForEarlierAttempts(intent, past)) {
      withhold(time);
      return;
    }
    leaveQueue();
    past = past.withoutRejectedToken();
    enter(Stage.WAITING, time);
  }

  /**
   * Applies a sender's report of a failed attempt. Returns the call's final answer, or null if the
   * call will be sent again or the report is out of date.
   *
   * @param deadline when the call times out, or 0
   */
  @Nullable Answer failAttempt(Answer report, long time, long deadline) {
    var attempt = report.getAttempt();
    if (!wasGivenBy(attempt.getNonce())) {
      return null;
    }
    long jitterSeed = nonce ^ call.hashCode();
    long retryAfter = attempt.getRetryAfterMillis();
    long wait =
        Retries.delayMillis(
            intent.getRetry(), past.backoffStep(intent, report), retryAfter, jitterSeed);
    var failed =
        past.failed(report, intent, time, wait, deadline == 0 ? Long.MAX_VALUE : deadline - time);
    if (failed == null) {
      past = past.withError(attempt.getError());
      if (report.getKind() == Answer.Kind.FAILED
          && Retries.retries(intent, report.getStatus())
          && !isPrepare()) {
        past = past.usedUp(true);
      }
      return report.toBuilder().clearAttempt().build();
    }
    leaveQueue();
    if (attempt.getStale()) {
      // The call keeps its due time and gets no backoff, since the connection that it waited for
      // will soon be closed as idle.
      enter(Stage.WAITING, due);
      return null;
    }
    reportTime(time, true);
    past = failed.toRepeatAfter(report);
    enter(Stage.WAITING, time + wait);
    var retry =
        new CallQueue.Retry(
            past.waitingSection(intent), due, outbox.workflow, queued(), past.failures());
    outbox.listener().willRetry(intent.getService(), retry);
    boolean responded = report.getKind() == Answer.Kind.FAILED;
    boolean unavailable = !responded || Retries.isTransient(report.getStatus());
    outbox.listener().failed(report(), unavailable && !Prepares.isBusy(intent, report));
    return null;
  }

  /**
   * Handles the loss of the call's sender. A once call gets the answer LOST, which is returned. A
   * keyed call is assigned to the new sender.
   */
  @Nullable Answer handOver(Grant grant) {
    if (intent.getKind() == Intent.Kind.ONCE) {
      return lose();
    }
    past = past.withUnknownOutcome().toRepeatAfter(Repeat.Reason.SENDER_LOST, grant.wallMillis());
    if (!withholdIfNeeded(grant)) {
      assign(grant);
    }
    return null;
  }

  /** Nobody can tell whether the request arrived, so only a keyed call may be sent again. */
  Answer lose() {
    past = past.withError("its sender was lost");
    return Answers.of(call, Answer.Kind.LOST);
  }

  /** The service has said 202. A detached call keeps its request, since a failure may follow. */
  void accept() {
    if (stage == Stage.SENDING) {
      outbox.listener().succeeded(intent.getService(), 0);
    }
    leaveQueue();
    enter(Stage.ACCEPTED, 0);
    if (!detached && !isPrepare()) {
      storedRequest = null;
      intent = intent.toBuilder().clearRequest().clearHttp().build();
    }
  }

  /**
   * Ends the call with this answer, or marks a detached call as failed. Returns the cancellation
   * notice that must be sent to the service, if any.
   */
  @Nullable Intent close(Answer answer, long time) {
    var before = stage;
    long tookMillis = sentAt == 0 ? 0 : Math.max(0, time - sentAt);
    boolean refused = answer.getKind() == Answer.Kind.FAILED;
    boolean lost = answer.getKind() == Answer.Kind.LOST;
    leaveQueue();
    if (answer.getKind() != Answer.Kind.CANCELLED) {
      reportTime(time, answer.getKind() != Answer.Kind.VALUE);
    }
    if ((refused || lost) && before != Stage.FAILED) {
      past = past.endedBy(answer);
    }
    if (isVote() && answer.getKind() == Answer.Kind.VALUE) {
      past = past.voted();
    }
    if (refused && detached) {
      fail(answer, time);
    } else {
      enter(Stage.CLOSED, 0);
    }
    outbox.closed(this, before, answer, tookMillis);
    boolean abandoned =
        answer.getKind() == Answer.Kind.CANCELLED || answer.getKind() == Answer.Kind.TIMED_OUT;
    var notice = abandoned && before == Stage.ACCEPTED ? takeNotice() : null;
    if (stage == Stage.CLOSED) {
      // Only a deed that was given up, or has used up its attempts, can be wanted again.
      past = (abandoned || isUsedUp()) && !intent.getQuestion() ? past : past.withoutKey();
      forgetIntent(abandoned && before == Stage.SENDING);
    }
    return notice;
  }

  private void reportTime(long time, boolean failed) {
    if (sentAt != 0) {
      outbox.listener().timed(intent.getService(), Math.max(0, time - sentAt), failed);
    }
  }

  private void fail(Answer refusal, long time) {
    boolean again = Prepares.outlastsRefusal(intent, refusal);
    past = past.outlastingRefusal(again).withoutRejectedToken().toRepeatAfter(refusal);
    long wait = again ? Retries.delayMillis(intent.getRetry(), past.failures(), 0, nonce) : 0;
    enter(Stage.FAILED, time + wait);
  }

  boolean isRefusedForNow() {
    return stage == Stage.FAILED && past.state().getOutlastsRefusal();
  }

  /** Whether it was refused, and is being sent again unasked. */
  boolean isRetryingRefusal() {
    return stage == Stage.SENDING && past.state().getOutlastsRefusal();
  }

  void discard() {
    outbox.listener().discarded(report());
    leaveQueue();
    enter(Stage.CLOSED, 0);
    forgetIntent(false);
  }

  /** Whether it is a patient vote that waits only for its turn, at its service or at its home. */
  boolean waitsInLine() {
    return intent.getPrepares().getPatient() && stage == Stage.WAITING && past.isOnlyKeptWaiting();
  }

  /** Returns the intent of a closed prepare, once. */
  Intent takePrepare() {
    leaveQueue();
    var prepare = intent();
    storedRequest = null;
    intent = Intent.getDefaultInstance();
    return prepare;
  }

  String idempotencyKey() {
    return hasIntent() ? IdempotencyKeys.of(intent) : IdempotencyKeys.of(call);
  }

  CallReport report() {
    return CallReports.of(this, outbox.workflow, call, past)
        .setNextTry(stage == Stage.WAITING ? due : 0)
        .build();
  }

  CallReport.Kind kind() {
    return CallReports.kindOf(intent, detached);
  }

  /**
   * Clears the intent of a closed call. The service and operation are kept if there are failed
   * attempts to report, if a late 202 may still need a cancellation notice, or if that or a late
   * post may withdraw a shared key.
   */
  private void forgetIntent(boolean mayYetBeAccepted) {
    if (isPrepare()) {
      return;
    }
    storedRequest = null;
    boolean sharesKey = !intent.getIdempotencyKey().isEmpty();
    if (mayYetBeAccepted && (sharesKey || !intent.getOnCancel().isEmpty())) {
      intent = intent.toBuilder().clearRequest().clearHttp().build();
    } else if (past.failures() > 0 || isEnding() || (sharesKey && past.isInDoubt())) {
      intent = intent.toBuilder().clearRequest().clearHttp().clearOnCancel().build();
    } else {
      intent = Intent.getDefaultInstance();
    }
  }

  void leaveQueue() {
    outbox.leave(this);
  }

  private void enter(Stage next, long time) {
    moveTo(next);
    due = time;
    generation++;
    owner = null;
    sentAt = next == Stage.ACCEPTED ? sentAt : 0;
    outbox.enter(this);
  }

  private void moveTo(Stage next) {
    outbox.moved(stage, next);
    stage = next;
  }
}
