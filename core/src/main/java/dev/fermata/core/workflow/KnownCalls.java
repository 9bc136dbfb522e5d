package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.journal.Overtaking;
import dev.fermata.core.tuple.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A worker's copy of a workflow's call table: its outside calls and their answers. The table is
 * separate from the journal and survives a rewind. A call that is made again attaches to its
 * existing entry, and answers are delivered in their original order.
 */
final class KnownCalls {
  private static final class Entry {
    final ByteString key;

    /** Whether the home has this call, or gets it with the current drain. */
    boolean recorded;

    @Nullable Answer answer;
    int answeredAs;
    @Nullable Branch waiter;

    /** What the waiter asked. */
    @Nullable Intent intent;

    /** The waiter may yet move to another key, so nothing is sent or delivered. */
    boolean held;

    /** It is a cancelled keyed call or timed out too soon, and its waiter needs its answer. */
    boolean wantedAgain;

    /** The timeout that the home has for it, or -1 if that is unknown or cannot be changed. */
    long timeoutMillis = -1;

    /** Runs when the waiter's intent is drained. */
    Runnable onDrain = () -> {};

    Entry(ByteString key) {
      this.key = key;
    }

    boolean isCancelled() {
      return answer != null && answer.getKind() == Answer.Kind.CANCELLED;
    }

    boolean isTimer() {
      return intent != null && intent.getKind() == Intent.Kind.TIMER;
    }

    boolean needsIntent() {
      return waiter != null
          && !held
          && (!recorded || (isCancelled() && (isTimer() || wantedAgain)) || needsNewTimeout());
    }

    boolean needsNewTimeout() {
      if (intent == null || isTimer()) {
        return false;
      }
      return answer == null
          ? timeoutMillis >= 0 && timeoutMillis != intent.getTimeoutMillis()
          : wantedAgain && Timeouts.cameTooSoon(answer, intent);
    }
  }

  private final Notes notes;
  private final Map<ByteString, Entry> entries = new LinkedHashMap<>();
  private final PriorityQueue<Entry> deliverable =
      new PriorityQueue<>(Comparator.comparingInt(entry -> entry.answeredAs));
  private final List<Entry> unrecorded = new ArrayList<>();
  private final List<Entry> abandoned = new ArrayList<>();
  private final List<Intent> memos = new ArrayList<>();
  private int answers;
  private int waiters;

  /** How many answers there were at the rewind that began this run, or 0 after any other load. */
  private int answersAtRewind;

  /** The order of the last call or timer that had started by then, or else the largest int. */
  private int orderAtRewind = Integer.MAX_VALUE;

  /** How many entries there were at the last rewind, whichever run that began. */
  private int beforeRewind;

  private long awaitedBytes;
  private boolean questionsTimeout;

  KnownCalls(Notes notes) {
    this.notes = notes;
  }

  Notes notes() {
    return notes;
  }

  /** The same calls and answers, with no branch attached. */
  KnownCalls detachedCopy() {
    var copy = new KnownCalls(notes);
    for (var entry : entries.values()) {
      var same = copy.entry(entry.key);
      same.recorded = entry.recorded;
      same.answer = entry.answer;
      same.answeredAs = entry.answeredAs;
      same.timeoutMillis = entry.timeoutMillis;
    }
    copy.memos.addAll(memos);
    copy.answers = answers;
    copy.beforeRewind = beforeRewind;
    copy.answersAtRewind = answersAtRewind;
    copy.orderAtRewind = orderAtRewind;
    return copy;
  }

  /** Notes that all calls and answers so far are those of earlier runs. */
  KnownCalls rewound() {
    answersAtRewind = answers;
    beforeRewind = entries.size();
    orderAtRewind = notes.lastOrder();
    return this;
  }

  boolean wasAnsweredBeforeTheRewind(ByteString key) {
    return answeredAs(key) <= answersAtRewind;
  }

  boolean wasEverRewound() {
    return beforeRewind > 0;
  }

  /** Whether only this run has made the call. After a plain load, whether it is still unsent. */
  boolean isNew(ByteString key) {
    var note = notes.call(key);
    return !isRecorded(key) || (note != null && note.getOrder() > orderAtRewind);
  }

  boolean isNewAndOpen(ByteString key) {
    return answerTo(key) == null && !isHeld(key) && isNew(key);
  }

  /** Exempts the entries that the table had at the last rewind from the limit on calls. */
  void exempt(int entriesBeforeRewind) {
    beforeRewind = entriesBeforeRewind;
  }

  void open(ByteString key) {
    entry(key).recorded = true;
  }

  /** Notes the timeouts of the history's open calls, so that a rewind can change them. */
  void readTimeouts(History history) {
    for (int i = 0; notes.isFull() && i < history.getOpenTimeoutsMillisCount(); i++) {
      entry(history.getOpenCalls(i)).timeoutMillis = history.getOpenTimeoutsMillis(i);
    }
  }

  void answer(Answer answer) {
    if (answer.getKind() == Answer.Kind.ACCEPTED) {
      return;
    }
    if (Notes.isKeyOfNotes(answer.getCall())) {
      notes.read(answer.getBody()).getOvertakingsList().forEach(this::reorder);
      return;
    }
    var entry = entry(answer.getCall());
    // A reopened call or timer may get its old cancellation again. Its answer then replaces that.
    boolean outdated =
        entry.isCancelled() && (answer.getKind() != Answer.Kind.CANCELLED || answer.getWithdrawn());
    if (outdated) {
      deliverable.remove(entry);
    }
    if (entry.answer == null || outdated) {
      entry.wantedAgain = false;
      entry.recorded = true;
      entry.answer = answer;
      entry.answeredAs = ++answers;
      enqueue(entry);
    }
  }

  /**
   * Called when a replay delivers an answer. If that passes an earlier one, the journal's order
   * replaces the table's, which versions before format 7 could get wrong.
   */
  void replayed(ByteString key) {
    var entry = entry(key);
    if (nextAnswered() == null || deliverable.element().answeredAs >= entry.answeredAs) {
      return;
    }
    deliverable.stream()
        .filter(it -> it.waiter != null && !it.isCancelled() && it.answeredAs < entry.answeredAs)
        .min(Comparator.comparingInt(it -> it.answeredAs))
        .map(passed -> Overtaking.newBuilder().setFirst(key).setSecond(passed.key).build())
        .ifPresent(
            overtaking -> {
              reorder(overtaking);
              notes.add(overtaking);
            });
  }

  /** Moves one answer to just before another, unless it is before that already. */
  private void reorder(Overtaking overtaking) {
    int from = answeredAs(overtaking.getFirst());
    int to = answeredAs(overtaking.getSecond());
    if (to < from && from != Integer.MAX_VALUE) {
      var first = entry(overtaking.getFirst());
      boolean queued = deliverable.removeIf(it -> it == first);
      for (var entry : entries.values()) {
        entry.answeredAs += entry.answeredAs >= to && entry.answeredAs < from ? 1 : 0;
      }
      first.answeredAs = to;
      if (queued) {
        deliverable.add(first);
      }
    }
  }

  @Nullable Answer answerTo(ByteString key) {
    var entry = entries.get(key);
    return entry == null ? null : entry.answer;
  }

  boolean isRecorded(ByteString key) {
    var entry = entries.get(key);
    return entry != null && entry.recorded;
  }

  /** Returns the call's place in the order of answers. An open call comes last. */
  int answeredAs(ByteString key) {
    var entry = entries.get(key);
    return entry == null || entry.answer == null ? Integer.MAX_VALUE : entry.answeredAs;
  }

  /**
   * Returns the value recorded under this key. The first time, records and returns {@code fresh}.
   */
  ByteString memo(ByteString key, ByteString fresh) {
    var known = answerTo(key);
    if (known != null) {
      return known.getBody();
    }
    memos.add(Intent.newBuilder().setCall(key).setKind(Intent.Kind.MEMO).setRequest(fresh).build());
    answer(Answer.newBuilder().setCall(key).setBody(fresh).build());
    return fresh;
  }

  /**
   * @param held whether to do nothing about the call until it is {@linkplain #release released}
   * @param onDrain runs whenever the call is handed to the home
   */
  void attach(Intent intent, Branch waiter, boolean held, Runnable onDrain) {
    var entry = entry(intent.getCall());
    entry.held = held;
    entry.onDrain = onDrain;
    entry.waiter = waiter;
    entry.intent = intent;
    waiters++;
    awaitedBytes += bytesOf(intent);
    enqueue(entry);
  }

  void hold(ByteString key) {
    var entry = entry(key);
    deliverable.remove(entry);
    entry.held = true;
  }

  boolean isHeld(ByteString key) {
    return entry(key).held;
  }

  void release(ByteString key) {
    var entry = entry(key);
    entry.held = false;
    enqueue(entry);
  }

  /** Has a cancelled keyed call sent again, in place of delivering its cancellation. */
  void reopen(ByteString key) {
    var entry = entry(key);
    deliverable.remove(entry);
    entry.wantedAgain = true;
    enqueue(entry);
  }

  /**
   * If the branch's call has timed out sooner than it now asks, has the next drain ask the home
   * about that, and returns true. Only the home can tell whether the longer timeout has passed too.
   *
   * @param isUsed whether this run has asked for a call or timer
   */
  boolean questionTimeout(Branch branch, Predicate<ByteString> isUsed) {
    if (!(branch.waitingFor instanceof Wait.Calling(var intent, _))
        || !Timeouts.cameTooSoon(Objects.requireNonNull(answerTo(intent.getCall())), intent)
        || aLoadMayLeaveNoTime(isUsed)) {
      return false;
    }
    reopen(intent.getCall());
    questionsTimeout = true;
    return true;
  }

  /**
   * Whether an expired timer may yet have to start again for a new call. A load would prevent that,
   * since it forgets which calls and waits came after the rewind.
   */
  private boolean aLoadMayLeaveNoTime(Predicate<ByteString> isUsed) {
    boolean timerAhead = false;
    boolean newCall = false;
    for (var entry : entries.values()) {
      var note = notes.call(entry.key);
      if (entry.answer == null) {
        newCall |= entry.waiter != null && !entry.isTimer() && isNew(entry.key);
      } else if (note != null && note.getProgram() != 0 && !entry.isCancelled()) {
        if (entry.waiter != null) {
          return true;
        }
        timerAhead |= !isUsed.test(entry.key);
      }
    }
    return timerAhead && newCall;
  }

  /** Whether the run must first be drained, and then be loaded anew with the home's decision. */
  boolean questionsTimeout() {
    return questionsTimeout;
  }

  void detach(ByteString key) {
    var entry = entry(key);
    waiters--;
    awaitedBytes -= entry.intent == null ? 0 : bytesOf(entry.intent);
    entry.waiter = null;
    entry.intent = null;
    entry.onDrain = () -> {};
    if (!entry.recorded) {
      entries.remove(key);
    } else if (entry.answer == null) {
      abandoned.add(entry);
    }
  }

  /** Returns the branch that waits for the earliest answer, or null. */
  @Nullable Branch nextAnswered() {
    while (!deliverable.isEmpty() && deliverable.peek().waiter == null) {
      deliverable.poll();
    }
    return deliverable.isEmpty() ? null : deliverable.peek().waiter;
  }

  boolean anyAwaited() {
    return waiters > 0;
  }

  boolean severalAwaited() {
    return waiters > 1;
  }

  void checkBudget(Branch latest) {
    long exempt = Math.min(beforeRewind, Limits.REWOUND_LIMITS * Budget.CALLS.most());
    Budget.CALLS.check(entries.size() - exempt, latest::location);
    Budget.UNSENT_BYTES.check(awaitedBytes, latest::location);
  }

  boolean hasUnsentCall() {
    return any(unrecorded, entry -> entry.needsIntent() && !entry.isTimer());
  }

  /** Returns the {@link RecentDraws} of the branch that waits for this call. */
  List<Long> drawsBefore(Intent call) {
    return Objects.requireNonNull(entry(call.getCall()).waiter).recentDraws.asList();
  }

  /** Returns the calls that the next drain would send for the first time. */
  List<Intent> unsentCalls() {
    return unrecorded.stream()
        .filter(entry -> entry.needsIntent() && !entry.isTimer() && !entry.recorded)
        .map(entry -> Objects.requireNonNull(entry.intent))
        .toList();
  }

  int size() {
    return entries.size();
  }

  boolean hasUrgentChanges() {
    return any(unrecorded, Entry::needsIntent) || any(abandoned, entry -> entry.answer == null);
  }

  /** Whether the next drain would send no call, and cancel nothing. */
  boolean onlyStartsTimers() {
    return !hasUnsentCall() && !any(abandoned, entry -> entry.answer == null);
  }

  /**
   * Avoids a stream for an empty list, which is the usual case and is checked after every answer.
   */
  private static boolean any(List<Entry> entries, Predicate<Entry> test) {
    return !entries.isEmpty() && entries.stream().anyMatch(test);
  }

  /** Returns the new readings of the clock, and the notes, including those on drained intents. */
  List<Intent> drainMemos() {
    var drained = new ArrayList<>(memos);
    memos.clear();
    var noted = notes.drain();
    if (noted != null) {
      drained.add(noted);
    }
    return drained;
  }

  List<Intent> drainIntents() {
    var intents = new ArrayList<Intent>();
    for (var entry : unrecorded) {
      if (entry.needsIntent()) {
        var intent = Objects.requireNonNull(entry.intent);
        boolean reopens = entry.recorded && notes.isEnabled();
        if (notes.isFull() && !entry.isTimer()) {
          if (intent.getTimeoutMillis() > 0 || entry.needsNewTimeout()) {
            intent = intent.toBuilder().setKeepsTimeout(true).build();
          }
          entry.timeoutMillis = intent.getTimeoutMillis();
        }
        intents.add(reopens ? intent.toBuilder().setReopen(true).build() : intent);
        // A call that only gets another timeout is not new, so the timers after it keep their
        // races.
        if (!entry.recorded || entry.isCancelled()) {
          entry.onDrain.run();
        }
        entry.recorded = true;
        entry.answer = null;
      }
    }
    unrecorded.clear();
    questionsTimeout = false;
    return intents;
  }

  List<ByteString> drainCancels() {
    var cancels =
        abandoned.stream().filter(entry -> entry.answer == null).map(entry -> entry.key).toList();
    abandoned.clear();
    return cancels;
  }

  private static int bytesOf(Intent intent) {
    return intent.getRequest().size() + intent.getHttp().getSerializedSize();
  }

  private void enqueue(Entry entry) {
    if (entry.needsIntent()) {
      unrecorded.add(entry);
    } else if (entry.waiter != null && entry.answer != null && !entry.held) {
      deliverable.add(entry);
    }
  }

  private Entry entry(ByteString key) {
    return entries.computeIfAbsent(key, Entry::new);
  }
}
