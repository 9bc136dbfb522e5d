package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Intent;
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

    Entry(ByteString key) {
      this.key = key;
    }

    /** Whether this is a cancelled timer. Unlike a call, a timer can safely be started again. */
    boolean isCancelledTimer() {
      return answer != null && answer.getKind() == Answer.Kind.CANCELLED && isTimer();
    }

    boolean isTimer() {
      return intent != null && intent.getKind() == Intent.Kind.TIMER;
    }

    boolean needsIntent() {
      return waiter != null && (!recorded || isCancelledTimer());
    }
  }

  private final Map<ByteString, Entry> entries = new LinkedHashMap<>();
  private final PriorityQueue<Entry> deliverable =
      new PriorityQueue<>(Comparator.comparingInt(entry -> entry.answeredAs));
  private final List<Entry> unrecorded = new ArrayList<>();
  private final List<Entry> abandoned = new ArrayList<>();
  private final List<Intent> memos = new ArrayList<>();
  private int answers;
  private int waiters;
  private long awaitedBytes;

  /** The same calls and answers, with no branch attached. */
  KnownCalls detachedCopy() {
    var copy = new KnownCalls();
    for (var entry : entries.values()) {
      var same = copy.entry(entry.key);
      same.recorded = entry.recorded;
      same.answer = entry.answer;
      same.answeredAs = entry.answeredAs;
    }
    copy.memos.addAll(memos);
    copy.answers = answers;
    return copy;
  }

  void open(ByteString key) {
    entry(key).recorded = true;
  }

  void answer(Answer answer) {
    if (answer.getKind() == Answer.Kind.ACCEPTED) {
      return;
    }
    var entry = entry(answer.getCall());
    // A restarted timer may get its old cancellation again. Its expiry then replaces that.
    boolean outdated =
        entry.answer != null
            && entry.answer.getKind() == Answer.Kind.CANCELLED
            && answer.getKind() == Answer.Kind.TIMED_OUT
            && (entry.intent == null || entry.isCancelledTimer());
    if (entry.answer == null || outdated) {
      entry.recorded = true;
      entry.answer = answer;
      entry.answeredAs = ++answers;
      enqueue(entry);
    }
  }

  @Nullable Answer answerTo(ByteString key) {
    var entry = entries.get(key);
    return entry == null ? null : entry.answer;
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

  void attach(Intent intent, Branch waiter) {
    var entry = entry(intent.getCall());
    entry.waiter = waiter;
    entry.intent = intent;
    waiters++;
    awaitedBytes += bytesOf(intent);
    enqueue(entry);
  }

  void detach(ByteString key) {
    var entry = entry(key);
    waiters--;
    awaitedBytes -= entry.intent == null ? 0 : bytesOf(entry.intent);
    entry.waiter = null;
    entry.intent = null;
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

  void checkBudget(Branch latest) {
    Budget.CALLS.check(entries.size(), latest::location);
    Budget.UNSENT_BYTES.check(awaitedBytes, latest::location);
  }

  boolean hasUnsentCall() {
    return any(unrecorded, entry -> entry.needsIntent() && !entry.isTimer());
  }

  boolean hasUrgentChanges() {
    return any(unrecorded, Entry::needsIntent) || any(abandoned, entry -> entry.answer == null);
  }

  /**
   * Avoids a stream for an empty list, which is the usual case and is checked after every answer.
   */
  private static boolean any(List<Entry> entries, Predicate<Entry> test) {
    return !entries.isEmpty() && entries.stream().anyMatch(test);
  }

  List<Intent> drainIntents() {
    var intents = new ArrayList<>(memos);
    memos.clear();
    for (var entry : unrecorded) {
      if (entry.needsIntent()) {
        intents.add(Objects.requireNonNull(entry.intent));
        entry.recorded = true;
        entry.answer = null;
      }
    }
    unrecorded.clear();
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
    } else if (entry.waiter != null && entry.answer != null) {
      deliverable.add(entry);
    }
  }

  private Entry entry(ByteString key) {
    return entries.computeIfAbsent(key, Entry::new);
  }
}
