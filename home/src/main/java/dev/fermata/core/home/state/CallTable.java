package dev.fermata.core.home.state;

import static dev.fermata.core.port.Invariants.invariant;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.tables.Answers;
import dev.fermata.core.home.tables.EncodedPage;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.DeliveryState.Stage;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.TicketId;
import dev.fermata.core.schema.TicketIds;
import dev.fermata.core.schema.WorkflowRecord;
import dev.fermata.core.service.Retries;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A workflow's calls, timers and memos. The table is separate from the journal, so a rewind does
 * not change it.
 *
 * <p>Invariant: the first response recorded for a call is final. That keeps promise 4: a recorded
 * response is never fetched twice. A cancellation or a timeout is no response, and a rewind may
 * undo it. A deed is never evicted.
 *
 * <p>Invariant: each entry is in exactly one of {@link #open}, {@link #detached} and {@link
 * #answers}, and each change of one is followed by {@link #changed}.
 */
public final class CallTable {
  private static final int BYTES_OF_A_CALL = 32;
  private static final int BYTES_OF_AN_ENTRY = 512;

  /** Those that a branch may be waiting for, by number. */
  final List<CallEntry> open = new ArrayList<>();

  /** After-commit calls and {@link Notices}. No program sees them, so they get no answer. */
  final List<CallEntry> detached = new ArrayList<>();

  final AnswerLog answers;
  final Participants participants;
  final Stopwatch stopwatch;

  /** Null unless the workflow is a consumer's. */
  final @Nullable DeedHistory deeds;

  private final CallPages pages;
  private final Outbox outbox;
  final String workflow;
  private final Map<ByteString, CallEntry> entries = HashMap.newHashMap(CallPages.PAGE_CALLS);

  CallTable(CallPages pages, CallQueue queue, WorkflowRecord record) {
    this.pages = pages;

    workflow = record.getStatus().getWorkflow();
    outbox = new Outbox(queue, workflow);
    boolean consumes = !record.getStart().getRun().getSeries().isEmpty();
    deeds =
        consumes || record.getStatus().hasSentKeys()
            ? new DeedHistory(
                workflow,
                record.getStatus().getSentKeys(),
                record.getStart().getRun().getSentKeys())
            : null;
    participants = new Participants(this, pages);
    stopwatch = new Stopwatch(this, record);
    var stored = pages.read(record, outbox);
    for (var entry : stored) {
      participants.add(entry);
      entries.put(entry.call, entry);
      if (entry.answer == null) {
        (entry.isDetached() ? detached : open).add(entry);
      }
    }
    answers = new AnswerLog(pages, record, stored);
  }

  /** See {@link Participants#ticketsKeptInPlaceOf}. */
  public @Nullable TicketIds ticketsKeptInPlaceOf(TicketId ticket) {
    return participants.ticketsKeptInPlaceOf(ticket);
  }

  @Nullable CallEntry find(ByteString call) {
    return entries.get(call);
  }

  /** How many calls, timers and memos it has. */
  public int size() {
    return entries.size();
  }

  public boolean has(ByteString call) {
    return find(call) != null;
  }

  /** Whether a branch may be waiting for the call. */
  public boolean isOpen(ByteString call) {
    var entry = find(call);
    return entry != null && entry.isOpen();
  }

  public boolean hasUnseen() {
    return !answers.unseen().isEmpty();
  }

  /** The answers that no worker has acted on yet, in order. */
  public List<Answer> unseen() {
    var unseen = new ArrayList<Answer>(answers.unseen().size());
    for (var entry : answers.unseen()) {
      unseen.add(entry.answer());
    }
    return unseen;
  }

  /**
   * Whether over so many calls await a post, none a response, and all that is unseen is services'
   * values.
   */
  public boolean isGathering(int arriving) {
    return !isSending()
        && AwaitedCall.countIn(this) > arriving
        && answers.unseen().stream().allMatch(CallEntry::hasServicesValue);
  }

  /** The earliest deadline of an open call, or 0. */
  public long deadline() {
    long earliest = 0;
    for (var entry : open) {
      long deadline = stopwatch.deadlineOf(entry);
      if (deadline != 0 && (earliest == 0 || deadline < earliest)) {
        earliest = deadline;
      }
    }
    return earliest;
  }

  /** The processes that are sending this workflow's calls. */
  public List<Owner> owners() {
    if (!isSending()) {
      return List.of();
    }
    var owners = new ArrayList<Owner>(1);
    for (var entry : unanswered()) {
      var owner = entry.delivery == null ? null : entry.delivery.owner();
      if (owner != null && !owners.contains(owner)) {
        owners.add(owner);
      }
    }
    return owners;
  }

  boolean isSending() {
    return outbox.isSending();
  }

  /** False only if no call is withheld. */
  boolean mayWithhold() {
    return outbox.hasFailed();
  }

  /**
   * The calls that the request with this nonce assigned to its sender, and that still need sending.
   */
  public List<Intent> givenBy(long nonce) {
    return givenBy(nonce, entry -> entry.delivery().intentToSend());
  }

  /** The keys of those calls. This reads none of their requests. */
  List<ByteString> keysGivenBy(long nonce) {
    return givenBy(nonce, entry -> entry.call);
  }

  private <T> List<T> givenBy(long nonce, Function<CallEntry, T> part) {
    if (!isSending()) {
      return List.of();
    }
    var given = new ArrayList<T>();
    for (var entry : unanswered()) {
      if (entry.delivery != null && entry.delivery.wasGivenBy(nonce)) {
        given.add(part.apply(entry));
      }
    }
    return given;
  }

  boolean hasDetached() {
    return !detached.isEmpty();
  }

  boolean hasUndelivered() {
    return hasDetached() && detached.stream().anyMatch(it -> it.delivery().isUndelivered());
  }

  List<CallEntry> unanswered() {
    return detached.isEmpty() ? open : Stream.concat(open.stream(), detached.stream()).toList();
  }

  /** Whether this answer to an open call would be recorded as it is. */
  public boolean takesAsItIs(Answer answer) {
    var entry = find(answer.getCall());
    return entry != null
        && entry.isOpen()
        && answers.hasRoomFor(answer)
        && !Withholding.leavesInDoubt(entry.delivery, answer)
        && (entry.delivery == null || entry.delivery.qualify(answer).equals(answer));
  }

  /** The name of the class that a post to this call would be read as, or empty. */
  public String answerType(ByteString call) {
    var entry = find(call);
    return entry == null || entry.delivery == null || !(entry.isOpen() || entry.isUsedUp())
        ? ""
        : entry.delivery.answerType();
  }

  /** Whether the call has this very answer. That of a detached call is not kept. */
  public boolean hasAnswer(Answer answer) {
    var entry = find(answer.getCall());
    return entry != null && entry.answer != null && Answers.areAlike(answer, pages.answerOf(entry));
  }

  boolean isRecorded(Answer answer) {
    var entry = find(answer.getCall());
    return (entry != null && entry.isDetached()) || hasAnswer(answer);
  }

  /**
   * Adds a detached call, which no branch waits for, and which is sent until its service accepts
   * it.
   */
  void detach(@Nullable Intent intent, long time) {
    var delivery =
        intent == null ? null : enter(intent.toBuilder().setDetached(true).build(), time);
    if (delivery != null) {
      delivery.waitUntil(time);
      if (delivery.isEnding()) {
        var ending = delivery.intent();
        outbox
            .listener()
            .prepareEnded(
                ending.getService(),
                ending.getCancelledCall(),
                delivery.kind() == CallReport.Kind.CONFIRM);
      }
    }
  }

  /** Adds an intent to the table. Returns its delivery if the call must be sent, or else null. */
  @Nullable Delivery enter(Intent intent, long time) {
    var entry = find(intent.getCall());
    if (entry != null) {
      return intent.getReopen() ? new Reopening(this).enterAgain(entry, intent, time) : null;
    }
    entry = add(intent, time);
    if (entry.kind == Intent.Kind.REPLY) {
      MessageLog.reply(this, entry, intent);
      return null;
    }
    if (entry.kind == Intent.Kind.MEMO) {
      answers.put(entry, entry.memo(intent));
      return null;
    }
    if (!intent.getDetached() && intent.getQuestion() && hasNotice(entry.call)) {
      // It was evicted, but its service still knows that nobody waits under this key.
      answers.put(entry, Answers.withdrawn(Answers.of(entry.call, Answer.Kind.CANCELLED)));
      return null;
    }
    if (entry.kind != Intent.Kind.TIMER) {
      entry.delivery = newDelivery(intent);
    }
    addInOrder(entry.isDetached() ? detached : open, entry);
    participants.add(entry);
    return entry.delivery;
  }

  CallEntry add(Intent intent, long time) {
    var entry = pages.add(intent, time);
    entries.put(entry.call, entry);
    return entry;
  }

  Answer answerOf(CallEntry entry) {
    return pages.answerOf(entry);
  }

  /**
   * Keeps the order that a load gives, since calls that end together are answered in this order.
   */
  static void addInOrder(List<CallEntry> list, CallEntry entry) {
    int at = list.size();
    while (at > 0 && list.get(at - 1).number > entry.number) {
      at--;
    }
    list.add(at, entry);
  }

  Delivery newDelivery(Intent intent) {
    var delivery = new Delivery(outbox, intent);
    if (deeds != null && !intent.getQuestion() && !intent.getDetached()) {
      delivery.askIn(deeds);
    }
    return delivery;
  }

  boolean hasNotice(ByteString call) {
    return has(Notices.keyFor(call));
  }

  Receipt record(Answer answer, long time) {
    var entry = find(answer.getCall());
    if (entry == null || (entry.kind != Intent.Kind.ONCE && entry.kind != Intent.Kind.KEYED)) {
      return Receipt.NO_SUCH_CALL;
    }
    long retryAfter = answer.getAttempt().getRetryAfterMillis();
    if (retryAfter > 0 && (entry.answer == null || !Answers.isFromService(entry.answer))) {
      entry.notBefore = time + Retries.delayMillis(retryAfter);
      changed(entry);
    }
    boolean accepted = answer.getKind() == Answer.Kind.ACCEPTED;
    if (entry.answer != null) {
      boolean fromService = Answers.isFromService(entry.answer);
      if (accepted && !fromService && entry.delivery != null) {
        // The call was given up while its 202 was on the way.
        detach(entry.delivery.takeNotice(), time);
        changed(entry);
      }
      return fromService ? Receipt.REPEATED : Receipt.TOO_LATE;
    }
    var delivery = entry.delivery();
    // A posted failure is final, even if the 202 that preceded it arrives later.
    if (delivery.stage() == Stage.CLOSED || (accepted && delivery.stage() == Stage.FAILED)) {
      return Receipt.REPEATED;
    }
    if (accepted && delivery.terms().getHttp().getAcceptedIsAnswer()) {
      return Receipt.REPEATED; // It is from an attempt before a migration.
    }
    if (answer.hasSenderNonce() && !delivery.wasGivenBy(answer.getSenderNonce())) {
      return Receipt.REPEATED;
    }
    changed(entry);
    var verdict = answer.hasAttempt() ? delivery.failAttempt(answer, time, entry.deadline) : answer;
    if (accepted) {
      delivery.accept();
    } else if (verdict != null && entry.isDetached()) {
      var _ = delivery.close(verdict, time);
    } else if (verdict != null && answers.hasRoomFor(verdict)) {
      close(entry, delivery.qualify(verdict), time);
    } else if (verdict != null) {
      close(entry, Answers.of(entry.call, Answer.Kind.OVER_LIMIT), time);
      return Receipt.TOO_LATE;
    }
    return Receipt.RECORDED;
  }

  /** Gives an open call its answer, unless an operator must see that first. */
  void close(CallEntry entry, Answer answer, long time) {
    if (Withholding.leavesInDoubt(entry.delivery, answer)) {
      entry.delivery().withhold(time);
      changed(entry);
      return;
    }
    invariant(open.remove(entry), "%s: a call is answered twice", workflow);
    answers.put(entry, answer);
    if (entry.delivery != null) {
      if (deeds != null && entry.isDeed()) {
        deeds.note(entry.delivery, answer);
      }
      var delivery = entry.delivery;
      var sender = delivery.owner();
      if (sender != null && entry.kind == Intent.Kind.KEYED && !Answers.isFromService(answer)) {
        entry.lastSender = sender.getNode();
      }
      detach(delivery.close(answer, time), time);
      participants.answered(entry, time);
      entry.delivery = delivery.isSpent() ? null : delivery;
    }
    pages.closed(entry);
  }

  void cancel(ByteString call, long time) {
    var entry = find(call);
    if (entry != null && entry.isOpen()) {
      close(entry, Answers.of(call, Answer.Kind.CANCELLED), time);
    }
    if (entry != null) {
      participants.giveUp(entry, time);
    }
  }

  /** The service for whose vote the workflow waits in line, or null. */
  public @Nullable String awaitedVoter() {
    return participants.awaitedVoter();
  }

  /** Lets the workflow go on waiting for that service. */
  public void renewVoteTimeout(long time) {
    participants.renewTimeout(time);
  }

  /** Gives each vote without a timeout of its own the whole default one from this time on. */
  public void countVoteTimeoutsFrom(long time) {
    participants.countTimeoutsFrom(time);
  }

  /** Releases what was prepared for a commit, so that nothing stays locked during a pause. */
  public void releaseVotes(long time) {
    Stream.concat(open.stream(), answers.all().stream())
        .filter(entry -> entry.prepare != null && entry.prepare.getAtCommit())
        .filter(entry -> entry.delivery == null || !entry.delivery.mayBeConfirmed())
        .toList()
        .forEach(entry -> cancel(entry.call, time));
  }

  void cancelAll(long time) {
    List.copyOf(open).forEach(entry -> cancel(entry.call, time));
  }

  void expire(long time, @Nullable Position at) {
    open.stream()
        .filter(entry -> stopwatch.deadlineOf(entry) != 0 && entry.deadline <= time)
        .sorted((a, b) -> Long.compare(a.deadline, b.deadline))
        .toList()
        .forEach(entry -> close(entry, timeoutOf(entry, at), time));
  }

  private static Answer timeoutOf(CallEntry entry, @Nullable Position at) {
    var plain = Answers.of(entry.call, Answer.Kind.TIMED_OUT);
    var answer = at == null ? plain : plain.toBuilder().setCameAt(at).build();
    return entry.delivery == null ? answer : entry.delivery.withDetails(answer);
  }

  /**
   * Marks a call that was given up, or has used up its attempts, as one whose service knows that.
   */
  void withdraw(ByteString call) {
    var entry = find(call);
    if (entry != null && (entry.isCancelled() || entry.hasTimedOut() || entry.isUsedUp())) {
      entry.answer = Answers.withdrawn(entry.answer());
      changed(entry);
    }
    if (entry != null) {
      withdrawFromLaterAttempts(entry);
    }
  }

  void withdrawFromLaterAttempts(CallEntry entry) {
    if (deeds != null && entry.isDeed() && entry.delivery != null) {
      deeds.withdraw(entry.delivery.idempotencyKey());
    }
  }

  void setFacts(CallFacts facts) {
    var entry = find(facts.getCall());
    if (entry != null) {
      entry.setFacts(facts);
      changed(entry);
    }
  }

  /** The workflow goes on, with or without the deeds that it was paused for. */
  void endConflict(boolean waive) {
    for (var entry : entries.values()) {
      if (entry.owed) {
        entry.owed = false;
        entry.waived = waive;
        changed(entry);
      }
    }
  }

  /** Tells later runs that an operator has agreed to what this memo stands for. */
  void waive(ByteString memo) {
    var entry = find(memo);
    if (entry != null) {
      entry.waived = true;
      changed(entry);
    }
  }

  /** Whether an open call is being sent, or is about to be. */
  boolean expectsAResponse() {
    return open.stream()
        .filter(entry -> entry.delivery != null)
        .map(entry -> entry.delivery().stage())
        .anyMatch(stage -> stage == Stage.WAITING || stage == Stage.SENDING);
  }

  void evict(List<ByteString> calls) {
    var evicted = new HashSet<CallEntry>();
    for (var call : calls) {
      var entry = find(call);
      if (entry != null && entry.seen && !entry.isDeed() && entry.prepare == null) {
        entries.remove(call);
        pages.evict(entry);
        evicted.add(entry);
      }
    }
    answers.removeAll(evicted);
  }

  /** The approximate bytes that the table has in the store outside its workflow's record. */
  long separateBytes() {
    return pages.isInRecord() ? 0 : answers.bytes() + (long) BYTES_OF_A_CALL * pages.places();
  }

  /** The approximate bytes that the entries of a table with several pages take in memory. */
  long entryBytes() {
    return pages.isPaged() ? (long) BYTES_OF_AN_ENTRY * pages.places() : 0;
  }

  void addOpenCalls(History.Builder history) {
    for (var entry : open) {
      history.addOpenCalls(entry.call).addFacts(entry.allFacts());
      history.addOpenTimeoutsMillis(entry.delivery == null ? 0 : entry.delivery.timeoutMillis());
    }
  }

  /** Must follow each command. */
  public void packAnswers() {
    pages.packAnswers(isSending());
  }

  /** Must follow every change of an entry, or the change may not be stored. */
  void changed(CallEntry entry) {
    pages.changed(entry);
  }

  /** Returns the calls that belong in the record. */
  EncodedPage writeTo(WorkflowRecord.Builder record) {
    answers.writeTo(record);
    stopwatch.writeTo(record);
    return pages.writeTo(record);
  }

  void leaveQueue() {
    for (var entry : entries.values()) {
      if (entry.delivery != null) {
        entry.delivery.leaveQueue();
      }
    }
  }

  void purge() {
    pages.delete();
    entries.clear();
    open.clear();
    detached.clear();
    outbox.clear();
    answers.clear();
  }

  /** From now on, the once calls of this grant are lost with their sender. */
  public void letGo(long nonce) {
    for (var entry : unanswered()) {
      if (entry.delivery != null && entry.delivery.wasGivenBy(nonce)) {
        entry.delivery.letGo();
        changed(entry);
      }
    }
  }
}
