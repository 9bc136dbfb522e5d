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
import java.util.ArrayList;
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
    final ByteString call;
    final Intent.Kind kind;
    final long deadline;

    /** Both are set while the call is some process's to send. */
    @Nullable Intent intent;

    @Nullable Owner owner;
    long nonce;
    @Nullable Answer answer;
    boolean seen;

    Entry(ByteString call, Intent.Kind kind, long deadline) {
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
  }

  private final Map<ByteString, Entry> entries = new HashMap<>();
  private final List<Entry> open = new ArrayList<>();
  private final List<Entry> answered = new ArrayList<>();
  private final List<Entry> unseen = new ArrayList<>();

  CallTable(List<Call> stored) {
    for (var call : stored) {
      var entry = new Entry(call.getCall(), call.getKind(), call.getDeadline());
      entries.put(entry.call, entry);
      if (call.hasAnswer()) {
        entry.seen = call.getSeen();
        file(entry, call.getAnswer().toBuilder().setCall(entry.call).build());
      } else {
        open.add(entry);
        entry.intent = call.hasIntent() ? call.getIntent() : null;
        entry.owner = call.hasIntent() ? call.getOwner() : null;
        entry.nonce = call.getNonce();
      }
    }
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
    entry = new Entry(intent.getCall(), intent.getKind(), timed ? Math.max(1, time + timeout) : 0);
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
    } else {
      close(entry, answer);
    }
    return Receipt.RECORDED;
  }

  boolean stands(Answer answer) {
    var entry = entries.get(answer.getCall());
    return entry != null && answer.equals(entry.answer);
  }

  boolean stands(Seen seen) {
    var entry = entries.get(seen.getCall());
    return entry != null
        && entry.answer != null
        && Answers.checksum(entry.answer) == seen.getChecksum();
  }

  void markSeen(List<Seen> answers) {
    for (var seen : answers) {
      Objects.requireNonNull(entries.get(seen.getCall())).seen = true;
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

  void read(History.Builder history) {
    answered.forEach(entry -> history.addAnswers(entry.answer()));
    open.forEach(entry -> history.addOpenCalls(entry.call));
  }

  void write(WorkflowRecord.Builder record) {
    for (var entry : answered) {
      record.addCalls(
          stored(entry).setAnswer(entry.answer().toBuilder().clearCall()).setSeen(entry.seen));
    }
    for (var entry : open) {
      var call = stored(entry);
      if (entry.intent != null && entry.owner != null) {
        call.setIntent(entry.intent).setOwner(entry.owner).setNonce(entry.nonce);
      }
      record.addCalls(call);
    }
  }

  private static Call.Builder stored(Entry entry) {
    return Call.newBuilder().setCall(entry.call).setKind(entry.kind).setDeadline(entry.deadline);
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
      open.add(entry);
    }
  }

  private void close(Entry entry, Answer answer) {
    open.remove(entry);
    entry.release();
    file(entry, answer);
  }

  private void file(Entry entry, Answer answer) {
    entry.answer = answer;
    answered.add(entry);
    if (!entry.seen) {
      unseen.add(entry);
    }
  }
}
