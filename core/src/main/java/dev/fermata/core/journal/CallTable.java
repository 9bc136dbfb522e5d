package dev.fermata.core.journal;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Call;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Reclaim;
import dev.fermata.core.schema.Seen;
import dev.fermata.core.schema.WorkflowRecord;
import dev.fermata.core.tuple.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A workflow's calls, timers and memos. The table lies outside the journal, so a rewind leaves it
 * as it is. The first answer to a call stands for ever, and that is what keeps promise 4.
 */
public final class CallTable {
  /** The owner of a call that no process has taken on yet. */
  public static final Owner NOBODY = Owner.getDefaultInstance();

  private static final class Entry {
    final int number;
    final ByteString call;
    final Intent.Kind kind;
    final long deadline;

    /** Both are set while the call is some process's to send. */
    @Nullable Intent intent;

    @Nullable Owner owner;
    long nonce;
    @Nullable Answer answer;

    /**
     * If not 0, the answer's body has this size, and is in the store. Only unseen ones are here
     * too.
     */
    int storedBytes;

    int answeredAs;
    boolean seen;

    Entry(int number, ByteString call, Intent.Kind kind, long deadline) {
      this.number = number;
      this.call = call;
      this.kind = kind;
      this.deadline = deadline;
    }

    void release() {
      intent = null;
      owner = null;
      nonce = 0;
    }

    Answer answer() {
      return Objects.requireNonNull(answer);
    }

    static Entry fromStored(int number, Call call) {
      var entry = new Entry(number, call.getCall(), call.getKind(), call.getDeadline());
      if (call.hasAnswer()) {
        entry.answer = call.getAnswer().toBuilder().setCall(entry.call).build();
        entry.storedBytes = call.getSeparateAnswerBytes();
        // Before there were pages, the calls were stored in the order of their answers.
        entry.answeredAs = call.getAnsweredAs() == 0 ? number + 1 : call.getAnsweredAs();
        entry.seen = call.getSeen();
      } else if (call.hasIntent()) {
        entry.intent = call.getIntent().toBuilder().setCall(entry.call).build();
        entry.owner = call.getOwner();
        entry.nonce = call.getNonce();
      }
      return entry;
    }

    Call.Builder toStored() {
      var stored = Call.newBuilder().setCall(call).setKind(kind).setDeadline(deadline);
      if (answer != null) {
        var keyless = answer.toBuilder().clearCall();
        stored.setAnswer(storedBytes > 0 ? keyless.clearBody() : keyless);
        stored.setSeparateAnswerBytes(storedBytes).setAnsweredAs(answeredAs).setSeen(seen);
      } else if (intent != null && owner != null) {
        stored.setIntent(intent.toBuilder().clearCall()).setOwner(owner).setNonce(nonce);
      }
      return stored;
    }
  }

  private final CallPages pages;
  private final List<Entry> numbered = new ArrayList<>();
  private final Map<ByteString, Entry> entries = new HashMap<>();
  private final List<Entry> open = new ArrayList<>();
  private final List<Entry> answered = new ArrayList<>();
  private final List<Entry> unseen = new ArrayList<>();
  private long answerBytes;

  CallTable(CallPages pages, WorkflowRecord record) {
    this.pages = pages;
    for (var call : pages.read(record)) {
      var entry = Entry.fromStored(numbered.size(), call);
      numbered.add(entry);
      entries.put(entry.call, entry);
      (entry.answer == null ? open : answered).add(entry);
    }
    answered.sort(Comparator.comparingInt(entry -> entry.answeredAs));
    for (var entry : answered) {
      answerBytes += entry.storedBytes + entry.answer().getBody().size();
      if (!entry.seen) {
        entry.answer = answerOf(entry);
        unseen.add(entry);
      }
    }
  }

  /** Whether the workflow's limit on answers allows this one too. */
  public boolean hasRoomFor(Answer answer) {
    return answer.getBody().isEmpty()
        || answerBytes + answer.getBody().size() <= Limits.MAX_ANSWER_BYTES;
  }

  public boolean isOpen(ByteString call) {
    var entry = entries.get(call);
    return entry != null && entry.answer == null;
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

  /** The processes on which open calls depend. */
  public List<Owner> owners() {
    var owners = new ArrayList<Owner>(1);
    for (var entry : open) {
      if (entry.owner != null && !owners.contains(entry.owner)) {
        owners.add(entry.owner);
      }
    }
    return owners;
  }

  /** The calls that the request with this nonce gave to its sender, and that still need sending. */
  public List<Intent> givenBy(long nonce) {
    var intents = new ArrayList<Intent>();
    for (var entry : open) {
      if (entry.intent != null && entry.nonce == nonce) {
        intents.add(entry.intent);
      }
    }
    return intents;
  }

  void intend(Intent intent, Owner owner, long nonce, long time) {
    var entry = entries.get(intent.getCall());
    if (entry != null) {
      reopenIfCancelledTimer(entry);
      return;
    }
    long timeout = Math.min(intent.getTimeoutMillis(), Long.MAX_VALUE - time);
    boolean timed = timeout > 0 || intent.getKind() == Intent.Kind.TIMER;
    entry =
        new Entry(
            numbered.size(),
            intent.getCall(),
            intent.getKind(),
            timed ? Math.max(1, time + timeout) : 0);
    numbered.add(entry);
    changed(entry);
    entries.put(entry.call, entry);
    if (entry.kind == Intent.Kind.MEMO) {
      entry.seen = true;
      file(entry, Answer.newBuilder().setCall(entry.call).setBody(intent.getRequest()).build());
      return;
    }
    open.add(entry);
    if (entry.kind != Intent.Kind.TIMER) {
      entry.intent = intent;
      entry.owner = owner;
      entry.nonce = nonce;
    }
  }

  Receipt record(Answer answer) {
    var entry = entries.get(answer.getCall());
    if (entry == null || entry.kind == Intent.Kind.TIMER || entry.kind == Intent.Kind.MEMO) {
      return Receipt.NO_SUCH_CALL;
    }
    if (entry.answer != null) {
      return Answers.isFromService(entry.answer) ? Receipt.REPEATED : Receipt.TOO_LATE;
    }
    if (answer.getKind() == Answer.Kind.ACCEPTED) {
      entry.release();
      changed(entry);
    } else if (hasRoomFor(answer)) {
      close(entry, answer);
    } else {
      close(entry, Answers.of(entry.call, Answer.Kind.OVER_LIMIT));
      return Receipt.TOO_LATE;
    }
    return Receipt.RECORDED;
  }

  boolean stands(Answer answer) {
    var entry = entries.get(answer.getCall());
    return entry != null && entry.answer != null && answer.equals(answerOf(entry));
  }

  boolean stands(Seen seen) {
    var entry = entries.get(seen.getCall());
    return entry != null
        && entry.answer != null
        && Answers.checksum(answerOf(entry)) == seen.getChecksum();
  }

  void markSeen(List<Seen> answers) {
    for (var seen : answers) {
      var entry = Objects.requireNonNull(entries.get(seen.getCall()));
      entry.seen = true;
      changed(entry);
    }
    unseen.removeIf(entry -> entry.seen);
  }

  void cancel(ByteString call) {
    var entry = entries.get(call);
    if (entry != null && entry.answer == null) {
      close(entry, Answers.of(call, Answer.Kind.CANCELLED));
    }
  }

  void cancelAll() {
    List.copyOf(open).forEach(entry -> cancel(entry.call));
  }

  void expire(long time) {
    open.stream()
        .filter(entry -> entry.deadline != 0 && entry.deadline <= time)
        .sorted((a, b) -> Long.compare(a.deadline, b.deadline))
        .toList()
        .forEach(entry -> close(entry, Answers.of(entry.call, Answer.Kind.TIMED_OUT)));
  }

  void handOver(Reclaim reclaim) {
    for (var entry : List.copyOf(open)) {
      if (reclaim.getLost().equals(entry.owner) && survivesLoss(entry)) {
        entry.owner = reclaim.getHeir();
        entry.nonce = reclaim.getNonce();
        changed(entry);
      }
    }
  }

  /** A call's connection has broken. Returns the call, if this sender is to send it again. */
  List<Intent> broke(ByteString call, Owner sender) {
    var entry = entries.get(call);
    return entry != null && sender.equals(entry.owner) && survivesLoss(entry)
        ? List.of(Objects.requireNonNull(entry.intent))
        : List.of();
  }

  /** Nobody can tell whether a lost request arrived, so only a keyed one may be sent again. */
  private boolean survivesLoss(Entry entry) {
    boolean survives = entry.kind == Intent.Kind.KEYED;
    if (!survives) {
      close(entry, Answers.of(entry.call, Answer.Kind.LOST));
    }
    return survives;
  }

  int answerCount() {
    return answered.size();
  }

  /** Counts from 0, in the order in which they were recorded. */
  Answer answerAt(int index) {
    return answerOf(answered.get(index));
  }

  void addOpenCalls(History.Builder history) {
    open.forEach(entry -> history.addOpenCalls(entry.call));
  }

  void write(WorkflowRecord.Builder record) {
    pages.write(numbered.size(), number -> handToStore(numbered.get(number)), record);
  }

  void purge() {
    pages.delete();
    entries.clear();
    List.of(numbered, open, answered, unseen).forEach(List::clear);
    answerBytes = 0;
  }

  /** Must follow every change of an entry, or the change may not be stored. */
  private void changed(Entry entry) {
    pages.changed(entry.number);
  }

  /** From here on the store has a large answer's body, so memory keeps it only until it is seen. */
  private Call.Builder handToStore(Entry entry) {
    var stored = entry.toStored();
    if (entry.answer != null && CallPages.isLarge(entry.answer.getBody())) {
      entry.storedBytes = entry.answer.getBody().size();
      if (entry.seen) {
        entry.answer = entry.answer.toBuilder().clearBody().build();
      }
    }
    return stored;
  }

  private Answer answerOf(Entry entry) {
    var answer = entry.answer();
    return entry.storedBytes > 0 && answer.getBody().isEmpty()
        ? answer.toBuilder().setBody(pages.answerBody(entry.number)).build()
        : answer;
  }

  /** After a rewind a program may wait for a timer that it once cancelled. The deadline is kept. */
  private void reopenIfCancelledTimer(Entry entry) {
    if (entry.kind == Intent.Kind.TIMER
        && entry.answer != null
        && entry.answer.getKind() == Answer.Kind.CANCELLED) {
      answered.remove(entry);
      unseen.remove(entry);
      entry.answer = null;
      entry.seen = false;
      changed(entry);
      open.add(entry);
      // As a load would have them, since calls that end together are answered in this order.
      open.sort(Comparator.comparingInt(other -> other.number));
    }
  }

  private void close(Entry entry, Answer answer) {
    open.remove(entry);
    entry.release();
    file(entry, answer);
  }

  private void file(Entry entry, Answer answer) {
    entry.answer = answer;
    entry.storedBytes = 0;
    entry.answeredAs = answered.isEmpty() ? 1 : answered.getLast().answeredAs + 1;
    answerBytes += answer.getBody().size();
    changed(entry);
    answered.add(entry);
    if (!entry.seen) {
      unseen.add(entry);
    }
  }
}
