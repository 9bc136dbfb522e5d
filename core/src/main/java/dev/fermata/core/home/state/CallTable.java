package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.AfterCommit;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Call;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.Deadline;
import dev.fermata.core.schema.DeliveryState.Stage;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.MigrationVerdict;
import dev.fermata.core.schema.OpenCall;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Paused;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Reclaim;
import dev.fermata.core.schema.ResolveCalls;
import dev.fermata.core.schema.Seen;
import dev.fermata.core.schema.WorkflowRecord;
import dev.fermata.core.service.Retries;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.workflow.Timeouts;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A workflow's calls, timers and memos. The table is separate from the journal, so a rewind does
 * not change it.
 *
 * <p>Invariant: the first answer recorded for a call is final. That keeps promise 4: a recorded
 * response is never fetched twice. A cancellation or a timeout is no response, and a rewind may
 * undo it. A deed is never evicted.
 */
public final class CallTable {
  private static final int BYTES_OF_A_CALL = 32;
  private static final int BYTES_OF_AN_ENTRY = 512;

  /** How far apart the generations of a reopened call's deliveries begin. */
  private static final int GENERATIONS_APART = 1 << 12;

  private final CallPages pages;
  private final CallQueue queue;
  private final String workflow;

  /** By number. The place of an evicted entry is null, until a new one takes it. */
  private final List<@Nullable CallEntry> numbered = new ArrayList<>();

  private final BitSet free = new BitSet(0);
  private final Map<ByteString, CallEntry> entries = new HashMap<>();
  private final List<CallEntry> open = new ArrayList<>();
  private final List<CallEntry> answered = new ArrayList<>();
  private final List<CallEntry> unseen = new ArrayList<>();
  private long answerBytes;

  /** The part of those bytes that is in memos, and so counts towards no limit. */
  private long memoBytes;

  private boolean rewound;
  private @Nullable OldAnswerLimit oldLimit;

  /** Null unless the workflow is a consumer's. */
  final @Nullable KeyAges keyAges;

  /** After-commit calls and cancellation notices. No program sees them, so they get no answer. */
  private final List<CallEntry> detached = new ArrayList<>();

  CallTable(CallPages pages, CallQueue queue, WorkflowRecord record) {
    this.pages = pages;
    this.queue = queue;
    this.workflow = record.getStatus().getWorkflow();
    rewound = record.getStatus().getRewinds() > 0;
    oldLimit = OldAnswerLimit.of(record);
    keyAges =
        record.getStart().getRun().getSeries().isEmpty()
            ? null
            : new KeyAges(record.getStatus().getSentKeys());
    for (var call : pages.read(record)) {
      if (call.getCall().isEmpty()) {
        free.set(numbered.size());
        numbered.add(null);
        continue;
      }
      var entry = CallEntry.fromStored(numbered.size(), call);
      entry.delivery = Delivery.read(queue, workflow, call, record.getStatus().hasEnding());
      if (call.getSeparateRequest()) {
        releaseRequest(entry);
      }
      numbered.add(entry);
      entries.put(entry.call, entry);
      (entry.answer != null ? answered : entry.isDetached() ? detached : open).add(entry);
    }
    answered.sort(Comparator.comparingInt(entry -> entry.answeredAs));
    for (var entry : answered) {
      count(entry, entry.answerBytes());
      if (!entry.seen) {
        entry.answer = answerOf(entry);
        unseen.add(entry);
      }
    }
  }

  /** Whether the workflow's limit on answers allows this one too. */
  public boolean hasRoomFor(Answer answer) {
    int bytes = Limits.bytesOf(answer);
    if (bytes == 0 || answerBytes + bytes <= Limits.MAX_ANSWER_BYTES) {
      return true;
    } else if (oldLimit != null) {
      return oldLimit.hasRoomFor(bytes, answered);
    }
    long most = rewound ? Limits.MAX_REWOUND_ANSWER_BYTES : Limits.MAX_ANSWER_BYTES;
    return answerBytes - memoBytes + bytes <= most;
  }

  /** Whether the call is unanswered and not detached, so that a branch may be waiting for it. */
  public boolean isOpen(ByteString call) {
    var entry = entries.get(call);
    return entry != null && entry.answer == null && !entry.isDetached();
  }

  public boolean has(ByteString call) {
    return entries.containsKey(call);
  }

  public boolean hasUnseen() {
    return !unseen.isEmpty();
  }

  /** The answers that no worker has acted on yet, in order. */
  public List<Answer> unseen() {
    var answers = new ArrayList<Answer>(unseen.size());
    for (var entry : unseen) {
      answers.add(entry.answer());
    }
    return answers;
  }

  /** The earliest deadline of an open call, or 0. */
  public long deadline() {
    long earliest = 0;
    for (var entry : open) {
      if (entry.deadline != 0 && (earliest == 0 || entry.deadline < earliest)) {
        earliest = entry.deadline;
      }
    }
    return earliest;
  }

  /** The processes that are sending this workflow's calls. */
  public List<Owner> owners() {
    var owners = new ArrayList<Owner>(1);
    for (var entry : unanswered()) {
      var owner = entry.delivery == null ? null : entry.delivery.owner();
      if (owner != null && !owners.contains(owner)) {
        owners.add(owner);
      }
    }
    return owners;
  }

  /**
   * The calls that the request with this nonce assigned to its sender, and that still need sending.
   */
  public List<Intent> givenBy(long nonce) {
    var intents = new ArrayList<Intent>();
    for (var entry : unanswered()) {
      if (entry.delivery != null && entry.delivery.wasGivenBy(nonce)) {
        intents.add(entry.delivery.intentToSend());
      }
    }
    return intents;
  }

  public @Nullable CallReport report(ByteString call) {
    var entry = entries.get(call);
    return entry == null || entry.delivery == null ? null : entry.delivery.report();
  }

  /**
   * Reports the detached and open calls, and then the answered calls that had failed attempts,
   * latest first.
   */
  public List<CallReport> reports(int most) {
    return Stream.of(detached, open, answered.reversed())
        .flatMap(List::stream)
        .flatMap(entry -> Stream.ofNullable(entry.delivery))
        .filter(it -> it.stage() != Stage.CLOSED || it.hasFailedAttempts())
        .filter(Delivery::hasIntent)
        .limit(most)
        .map(Delivery::report)
        .toList();
  }

  /** The terms of the open calls, which a migration must preserve. */
  List<OpenCall> openCalls() {
    var calls = new ArrayList<OpenCall>();
    for (var entry : open) {
      if (entry.delivery != null && entry.delivery.hasIntent()) {
        var report = entry.delivery.report();
        calls.add(
            OpenCall.newBuilder()
                .setCall(entry.call)
                .setName(report.getService() + "/" + report.getOperation())
                .setTerms(entry.delivery.terms())
                .setAccepted(entry.delivery.stage() == Stage.ACCEPTED)
                .build());
      }
    }
    return calls;
  }

  /** Stores what a migration's program changes, and gives up the calls that it does not make. */
  void migrate(MigrationVerdict verdict, boolean converted, long time) {
    oldLimit = converted ? null : oldLimit;
    endConflict(false);
    for (var memo : verdict.getMemosList()) {
      var _ = enter(memo, time);
    }
    verdict.getFactsList().forEach(this::setFacts);
    verdict.getDroppedCallsList().forEach(call -> drop(call, time));
    adopt(verdict.getAwaitedList());
    for (var terms : verdict.getNewTermsList()) {
      var entry = entries.get(terms.getCall());
      if (entry != null && entry.delivery != null && isOpen(entry.call)) {
        if (entry.delivery.isTooLateFor(terms)) {
          drop(entry.call, time);
          continue;
        }
        if (terms.getTimeoutMillis() != entry.delivery.terms().getTimeoutMillis()) {
          entry.deadline = deadline(terms, time);
        }
        entry.kind = terms.getKind();
        entry.delivery.setTerms(terms);
        changed(entry);
      }
    }
  }

  /** Waives a call. If it has no response, a program that needs it after all makes it again. */
  private void drop(ByteString call, long time) {
    var entry = entries.get(call);
    if (entry == null || entry.isDetached()) {
      return;
    }
    entry.waived = true;
    changed(entry);
    if (entry.answer == null) {
      var answer = Answers.of(call, Answer.Kind.CANCELLED).toBuilder().setRepeatable(true);
      close(entry, answer.build(), time);
    } else if (entry.isCancelled() || entry.hasTimedOut()) {
      entry.answer = entry.answer().toBuilder().setRepeatable(true).build();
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

  private void setFacts(CallFacts facts) {
    var entry = entries.get(facts.getCall());
    if (entry != null) {
      entry.question = facts.getQuestion();
      entry.waived = facts.getWaived();
      entry.facts = facts.toBuilder().clearCall().clearKind().clearQuestion().clearWaived().build();
      changed(entry);
    }
  }

  private void evict(List<ByteString> calls) {
    var evicted = new HashSet<CallEntry>();
    for (var call : calls) {
      var entry = entries.get(call);
      if (entry != null && entry.answer != null && entry.seen && !entry.isDeed()) {
        count(entry, -entry.answerBytes());
        entries.remove(call);
        numbered.set(entry.number, null);
        free.set(entry.number);
        pages.evict(entry.number);
        evicted.add(entry);
      }
    }
    answered.removeIf(evicted::contains);
  }

  /** The deadlines of its open calls, given what must be added to shard time to get wall time. */
  public List<Deadline> deadlines(long wallOffset) {
    return open.stream()
        .filter(entry -> entry.deadline != 0)
        .map(
            entry ->
                Deadline.newBuilder()
                    .setCall(entry.call)
                    .setWallMillis(entry.deadline + wallOffset)
                    .build())
        .toList();
  }

  boolean hasDetached() {
    return !detached.isEmpty();
  }

  boolean hasUndelivered() {
    return hasDetached() && detached.stream().anyMatch(it -> it.delivery().isUndelivered());
  }

  /** Null if all its after-commit calls are delivered or discarded. */
  @Nullable AfterCommit afterCommit() {
    int pending = 0;
    int failed = 0;
    for (var entry : detached) {
      var delivery = entry.delivery();
      if (delivery.isUndelivered() && delivery.kind() == CallReport.Kind.AFTER_COMMIT) {
        pending += delivery.stage() == Stage.FAILED ? 0 : 1;
        failed += delivery.stage() == Stage.FAILED ? 1 : 0;
      }
    }
    return pending + failed == 0
        ? null
        : AfterCommit.newBuilder().setPending(pending).setFailed(failed).build();
  }

  /**
   * Adds the calls, timers and memos of an append. Calls that are not held back are assigned to the
   * append's worker. Returns whether one is a new deed.
   */
  boolean intend(Append append, long time) {
    var progress = append.getProgress();
    rewound |= append.getRewinds() > 0;
    boolean newDeed = false;
    var held = Set.copyOf(append.getHeldCallsList());
    for (var intent : progress.getIntentsList()) {
      var known = entries.get(intent.getCall());
      var delivery =
          known != null && AppendConverter.isNeededFor(append)
              ? new AppendConverter(this, time).enterAgain(known, intent)
              : enter(intent, time);
      newDeed |= delivery != null && !intent.getQuestion() && !intent.getReopen();
      long notBefore =
          delivery == null ? 0 : Objects.requireNonNull(entries.get(intent.getCall())).notBefore;
      if (delivery != null && (held.contains(intent.getCall()) || notBefore > time)) {
        delivery.waitUntil(Math.max(time, notBefore));
      } else if (delivery != null) {
        delivery.send(Grant.of(append, time));
      }
    }
    progress.getFactsList().forEach(this::setFacts);
    for (var call : progress.getOwedList()) {
      var entry = entries.get(call);
      if (entry != null) {
        entry.owed = true;
        changed(entry);
      }
    }
    if (progress.getEvictionsCount() > 0) {
      evict(progress.getEvictionsList());
    }
    if (append.getRenewsLimits()) {
      oldLimit = OldAnswerLimit.renewedAt(answered);
    }
    return newDeed;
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
    }
  }

  /** Adds an intent to the table. Returns its delivery if it is a new call, or else null. */
  private @Nullable Delivery enter(Intent intent, long time) {
    var entry = entries.get(intent.getCall());
    if (entry != null) {
      return intent.getReopen() ? enterAgain(entry, intent, time) : null;
    }
    int number = free.isEmpty() ? numbered.size() : free.nextSetBit(0);
    entry = new CallEntry(number, intent.getCall(), intent.getKind(), deadline(intent, time));
    entry.question = intent.getQuestion();
    if (number == numbered.size()) {
      numbered.add(entry);
    } else {
      numbered.set(number, entry);
      free.clear(number);
    }
    changed(entry);
    entries.put(entry.call, entry);
    if (entry.kind == Intent.Kind.MEMO) {
      entry.seen = true;
      addAnswer(entry, entry.memo(intent));
      return null;
    }
    if (!intent.getDetached() && intent.getQuestion() && hasNotice(entry.call)) {
      // It was evicted, but its service still knows that nobody waits under this key.
      var cancelled = Answers.of(entry.call, Answer.Kind.CANCELLED);
      addAnswer(entry, cancelled.toBuilder().setWithdrawn(true).build());
      return null;
    }
    if (entry.kind != Intent.Kind.TIMER) {
      entry.delivery = new Delivery(queue, workflow, intent);
      if (keyAges != null && entry.isDeed() && !intent.getDetached()) {
        entry.delivery.followEarlierRun(keyAges.firstSent(entry.delivery.idempotencyKey()));
      }
    }
    addInOrder(entry.isDetached() ? detached : open, entry);
    return entry.delivery;
  }

  /**
   * Keeps the order that a load gives, since calls that end together are answered in this order.
   */
  private static void addInOrder(List<CallEntry> list, CallEntry entry) {
    int at = list.size();
    while (at > 0 && list.get(at - 1).number > entry.number) {
      at--;
    }
    list.add(at, entry);
  }

  static long deadline(Intent intent, long time) {
    long timeout = Math.min(intent.getTimeoutMillis(), Long.MAX_VALUE - time);
    boolean timed = (timeout > 0 && !intent.getDetached()) || intent.getKind() == Intent.Kind.TIMER;
    return timed ? Math.max(1, time + timeout) : 0;
  }

  Receipt record(Answer answer, long time) {
    var entry = entries.get(answer.getCall());
    if (entry == null || entry.kind == Intent.Kind.TIMER || entry.kind == Intent.Kind.MEMO) {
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
    } else if (verdict != null && hasRoomFor(verdict)) {
      close(entry, delivery.qualify(verdict), time);
    } else if (verdict != null) {
      close(entry, Answers.of(entry.call, Answer.Kind.OVER_LIMIT), time);
      return Receipt.TOO_LATE;
    }
    return Receipt.RECORDED;
  }

  /**
   * Resends or discards one or all undelivered calls, and returns whether there were any. A resend
   * ignores a pending call, so that a repeated request cannot cut a {@code Retry-After} short.
   */
  boolean resolve(ResolveCalls resolve, long time) {
    boolean found = false;
    for (var entry : detached) {
      var delivery = entry.delivery();
      var key = resolve.getIdempotencyKey();
      if (delivery.isUndelivered() && (key.isEmpty() || key.equals(delivery.idempotencyKey()))) {
        found = true;
        changed(entry);
        if (resolve.getDiscard()) {
          delivery.discard();
        } else if (delivery.stage() == Stage.FAILED) {
          delivery.resend(time);
        }
      }
    }
    return found;
  }

  /** Why the workflow must pause, if one of its deeds waits for an operator. */
  @Nullable Paused pause() {
    for (var entry : open) {
      var pause = entry.delivery == null ? null : entry.delivery.pause();
      if (pause != null) {
        return pause;
      }
    }
    return null;
  }

  /** Sends the deeds that wait for an operator for this reason. */
  void resume(String reason, long time) {
    for (var entry : open) {
      var pause = entry.delivery == null ? null : entry.delivery.pause();
      if (pause != null && pause.getReason().equals(reason)) {
        entry.delivery().resend(time);
        changed(entry);
      }
    }
  }

  /** Whether this answer to an open call would be recorded as it is. */
  public boolean takesAsItIs(Answer answer) {
    var entry = entries.get(answer.getCall());
    return entry != null
        && isOpen(entry.call)
        && hasRoomFor(answer)
        && (entry.delivery == null || entry.delivery.qualify(answer).equals(answer));
  }

  /** The name of the class that an open call's answer is read as, or empty. */
  public String answerType(ByteString call) {
    var entry = entries.get(call);
    return entry == null || entry.delivery == null || !isOpen(call)
        ? ""
        : entry.delivery.answerType();
  }

  /** Gives the open calls those terms of a new program which change nothing that was sent. */
  private void adopt(List<Intent> awaited) {
    var byCall = new HashMap<ByteString, Intent>();
    awaited.forEach(call -> byCall.put(call.getCall(), call));
    for (var entry : open) {
      if (entry.delivery != null && entry.delivery.hasIntent()) {
        entry.delivery.adopt(byCall.get(entry.call));
        changed(entry);
      }
    }
  }

  boolean isRecorded(Answer answer) {
    var entry = entries.get(answer.getCall());
    return entry != null
        && (entry.isDetached()
            || (entry.answer != null && Answers.areAlike(answer, answerOf(entry))));
  }

  /** Whether the call has this very answer. That of a detached call is not kept. */
  boolean hasAnswer(Answer answer) {
    var entry = entries.get(answer.getCall());
    return entry != null && !entry.isDetached() && isRecorded(answer);
  }

  boolean isRecorded(Seen seen) {
    var entry = entries.get(seen.getCall());
    return entry != null
        && entry.answer != null
        && Answers.checksum(answerOf(entry)) == seen.getChecksum();
  }

  /**
   * Puts the unseen answers in the order in which a worker has acted on them, followed by those
   * that it has not had. Answers reach a worker ahead of the log, and its wakes can be lost, so its
   * order may differ from the log's. A rewind must repeat the worker's.
   */
  void orderAs(List<Seen> answers) {
    var ordered = new LinkedHashSet<CallEntry>();
    for (var seen : answers) {
      var entry = Objects.requireNonNull(entries.get(seen.getCall()));
      if (!entry.seen) {
        ordered.add(entry);
      }
    }
    ordered.addAll(unseen);
    if (!List.copyOf(ordered).equals(unseen)) {
      int last = answered.getLast().answeredAs;
      answered.removeIf(ordered::contains);
      for (var entry : ordered) {
        entry.answeredAs = ++last;
        answered.add(entry);
        changed(entry);
      }
      unseen.clear();
      unseen.addAll(ordered);
    }
  }

  /** Marks a call that was cancelled or has timed out as one whose service knows that. */
  void withdraw(ByteString call) {
    var entry = entries.get(call);
    if (entry != null && (entry.isCancelled() || entry.hasTimedOut())) {
      entry.answer = entry.answer().toBuilder().setWithdrawn(true).build();
      changed(entry);
    }
  }

  void markSeen(List<Seen> answers) {
    for (var seen : answers) {
      var entry = Objects.requireNonNull(entries.get(seen.getCall()));
      entry.seen = true;
      changed(entry);
    }
    unseen.removeIf(entry -> entry.seen);
  }

  void cancel(ByteString call, long time) {
    if (isOpen(call)) {
      var entry = Objects.requireNonNull(entries.get(call));
      close(entry, Answers.of(call, Answer.Kind.CANCELLED), time);
    }
  }

  void cancelAll(long time) {
    List.copyOf(open).forEach(entry -> cancel(entry.call, time));
  }

  void expire(long time) {
    open.stream()
        .filter(entry -> entry.deadline != 0 && entry.deadline <= time)
        .sorted((a, b) -> Long.compare(a.deadline, b.deadline))
        .toList()
        .forEach(entry -> close(entry, timeoutOf(entry), time));
  }

  private static Answer timeoutOf(CallEntry entry) {
    var answer = Answers.of(entry.call, Answer.Kind.TIMED_OUT);
    return entry.delivery == null ? answer : entry.delivery.withDetails(answer);
  }

  /**
   * Reassigns the keyed calls of a lost sender to the new one, and answers its once calls as lost.
   */
  void handOver(Reclaim reclaim, Grant grant) {
    long room = roomOf(reclaim);
    for (var entry : List.copyOf(unanswered())) {
      if (entry.delivery != null && reclaim.getLost().equals(entry.delivery.owner())) {
        if (room > 0 || entry.kind == Intent.Kind.ONCE) {
          room -= entry.kind == Intent.Kind.ONCE ? 0 : entry.delivery.intent().getSerializedSize();
          handOver(entry, grant);
        } else {
          entry.delivery.waitAfterLoss(grant.time());
          changed(entry);
        }
      }
    }
  }

  /** The bytes that a reclaim may still assign. A duplicate finds them used up by its original. */
  private long roomOf(Reclaim reclaim) {
    if (reclaim.getMaxBytes() == 0) {
      return Long.MAX_VALUE;
    }
    var given = givenBy(reclaim.getNonce());
    return reclaim.getMaxBytes() - given.stream().mapToLong(Intent::getSerializedSize).sum();
  }

  /**
   * Applies the report of a broken connection. Only the logs of older backups have such commands.
   */
  void handBack(Reclaim reclaim, Grant grant) {
    var entry = entries.get(reclaim.getCall());
    if (entry != null
        && entry.delivery != null
        && reclaim.getNewOwner().equals(entry.delivery.owner())) {
      handOver(entry, grant);
    }
  }

  private void handOver(CallEntry entry, Grant grant) {
    var lost = entry.delivery().handOver(grant);
    changed(entry);
    if (lost != null) {
      close(entry, lost, grant.time());
    }
  }

  /**
   * Assigns those of the named calls that still wait to the new sender. Returns whether there were
   * any.
   */
  boolean claim(Reclaim reclaim, Grant grant) {
    boolean claimed = false;
    long room = roomOf(reclaim);
    for (var due : reclaim.getDueList()) {
      var entry = entries.get(due.getCall());
      if (room > 0 && entry != null && entry.delivery != null && entry.delivery.isWaitingAs(due)) {
        room -= entry.delivery.intent().getSerializedSize();
        entry.delivery.send(grant);
        changed(entry);
        claimed = true;
      }
    }
    return claimed;
  }

  private List<CallEntry> unanswered() {
    return detached.isEmpty() ? open : Stream.concat(open.stream(), detached.stream()).toList();
  }

  /** Whether no command can change this stored call any more, once its workflow has ended. */
  static boolean isClosed(Call call) {
    return call.hasAnswer() && !call.hasDelivery();
  }

  /** The approximate bytes that the table has in the store outside its workflow's record. */
  long separateBytes() {
    return pages.isInRecord() ? 0 : answerBytes + (long) BYTES_OF_A_CALL * numbered.size();
  }

  /** The approximate bytes that the entries of a table with several pages take in memory. */
  long entryBytes() {
    return pages.isPaged() ? (long) BYTES_OF_AN_ENTRY * numbered.size() : 0;
  }

  long answerBytes() {
    return answerBytes;
  }

  int answerCount() {
    return answered.size();
  }

  /**
   * Adds an answer by its index, from 0, in the order in which they were recorded. Returns its
   * size.
   */
  int addAnswerTo(History.Builder history, int index) {
    var entry = answered.get(index);
    var answer = answerOf(entry);
    history.addAnswers(answer);
    if (entry.kind != Intent.Kind.MEMO || entry.waived) {
      history.addFacts(entry.allFacts());
    }
    return answer.getSerializedSize() + entry.facts.getSerializedSize();
  }

  void addOpenCalls(History.Builder history) {
    for (var entry : open) {
      history.addOpenCalls(entry.call).addFacts(entry.allFacts());
      history.addOpenTimeoutsMillis(entry.delivery == null ? 0 : entry.delivery.timeoutMillis());
    }
  }

  void write(WorkflowRecord.Builder record) {
    record.setAnswerBytesBeforeRewind(oldLimit == null ? 0 : oldLimit.exemptBytes());
    pages.write(numbered.size(), number -> toStoredReleasingBody(numbered.get(number)), record);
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
    List.of(numbered, open, answered, unseen, detached).forEach(List::clear);
    free.clear();
    answerBytes = memoBytes = 0;
  }

  /** Must follow every change of an entry, or the change may not be stored. */
  void changed(CallEntry entry) {
    pages.changed(entry.number);
  }

  /**
   * Returns the entry's stored form. A large answer's body is then in the store, so it is dropped
   * from memory if a worker has seen it. So is a large request.
   */
  private Call.Builder toStoredReleasingBody(@Nullable CallEntry entry) {
    if (entry == null) {
      return Call.newBuilder();
    }
    var stored = entry.toStored();
    if (CallPages.isLarge(stored.getIntent().getRequest())) {
      releaseRequest(entry);
    }
    if (entry.answer != null && CallPages.isLarge(entry.answer.getBody())) {
      entry.storedBytes = entry.answer.getBody().size();
      if (entry.seen) {
        entry.answer = entry.answer.toBuilder().clearBody().build();
      }
    }
    return stored;
  }

  private void releaseRequest(CallEntry entry) {
    entry.delivery().releaseRequest(() -> pages.request(entry.number));
  }

  private Answer answerOf(CallEntry entry) {
    var answer = entry.answer();
    return entry.storedBytes > 0 && answer.getBody().isEmpty()
        ? answer.toBuilder().setBody(pages.answerBody(entry.number)).build()
        : answer;
  }

  /**
   * Gives a later run what it asks of an entry that exists. Returns the call's delivery if it must
   * be sent again.
   */
  private @Nullable Delivery enterAgain(CallEntry entry, Intent intent, long time) {
    if (entry.kind == Intent.Kind.MEMO) {
      removeAnswer(entry);
      entry.seen = true;
      addAnswer(entry, entry.memo(intent));
    } else if (entry.answer != null && Timeouts.isGivenUp(entry.answer, intent)) {
      return intent.getKind() == Intent.Kind.ONCE ? null : reopen(entry, intent, time);
    } else if (isOpen(entry.call) && entry.delivery != null) {
      entry.deadline = deadline(intent, time);
      entry.delivery.setTimeout(intent.getTimeoutMillis());
      changed(entry);
    }
    return null;
  }

  /**
   * Starts a timer or a keyed call afresh that was given up. If the service knows that, or the call
   * was first sent as a once call, its key cannot be sent again. It is then answered as withdrawn.
   */
  private @Nullable Delivery reopen(CallEntry entry, Intent intent, long time) {
    if (entry.kind == Intent.Kind.ONCE || isWithdrawn(entry)) {
      replaceAnswer(entry, entry.answer().toBuilder().setWithdrawn(true).build());
      return null;
    }
    entry.deadline = deadline(intent, time);
    return openAgain(entry, intent);
  }

  /** Takes back an answer that only says that the call was given up, and returns its delivery. */
  @Nullable Delivery openAgain(CallEntry entry, Intent intent) {
    removeAnswer(entry);
    addInOrder(open, entry);
    if (entry.kind != Intent.Kind.TIMER) {
      var earlier = entry.delivery;
      entry.delivery = new Delivery(queue, workflow, intent.toBuilder().clearReopen().build());
      entry.delivery.follow(earlier);
      entry.delivery.startAtGeneration(entry.answeredAs * GENERATIONS_APART);
    }
    return entry.delivery;
  }

  /** Whether the service knows that nobody waits for this call, which has its answer. */
  boolean isWithdrawn(CallEntry entry) {
    return entry.answer().getWithdrawn() || hasNotice(entry.call);
  }

  private boolean hasNotice(ByteString call) {
    return entries.containsKey(Delivery.keyOfNotice(call));
  }

  /** The new answer comes last, and no worker has seen it. */
  void replaceAnswer(CallEntry entry, Answer answer) {
    removeAnswer(entry);
    addAnswer(entry, answer);
  }

  private void removeAnswer(CallEntry entry) {
    count(entry, -entry.answerBytes());
    answered.remove(entry);
    unseen.remove(entry);
    entry.answer = null;
    entry.seen = false;
    changed(entry);
  }

  private void close(CallEntry entry, Answer answer, long time) {
    open.remove(entry);
    addAnswer(entry, answer);
    if (entry.delivery != null) {
      if (keyAges != null && entry.isDeed()) {
        entry.delivery.noteKey(keyAges);
      }
      detach(entry.delivery.close(answer, time), time);
    }
  }

  private void count(CallEntry entry, long bytes) {
    answerBytes += bytes;
    memoBytes += entry.kind == Intent.Kind.MEMO ? bytes : 0;
  }

  private void addAnswer(CallEntry entry, Answer answer) {
    entry.answer = answer;
    entry.storedBytes = 0;
    entry.answeredAs = answered.isEmpty() ? 1 : answered.getLast().answeredAs + 1;
    count(entry, Limits.bytesOf(answer));
    changed(entry);
    answered.add(entry);
    if (!entry.seen) {
      unseen.add(entry);
    }
  }
}
