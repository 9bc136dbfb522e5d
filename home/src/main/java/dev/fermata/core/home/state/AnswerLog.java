package dev.fermata.core.home.state;

import dev.fermata.core.home.tables.Answers;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Seen;
import dev.fermata.core.schema.WorkflowRecord;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The answered entries of a {@link CallTable}, in the order in which a replay gets them.
 *
 * <p>Invariant: that is the order in which the workers of its accepted appends have acted on them,
 * followed by the unseen ones in the order of the log.
 */
final class AnswerLog {
  private final CallPages pages;
  private final List<CallEntry> answered = new ArrayList<>();
  private final List<CallEntry> unseen = new ArrayList<>();
  private List<CallEntry> messages = List.of();
  private long bytes;

  /**
   * The part of those bytes that is in memos and messages, which the limit on answers leaves out.
   */
  private long memoBytes;

  private boolean rewound;
  private @Nullable OldAnswerLimit oldLimit;

  AnswerLog(CallPages pages, WorkflowRecord record, Collection<CallEntry> entries) {
    this.pages = pages;
    rewound = record.getStatus().getRewinds() > 0;
    oldLimit = OldAnswerLimit.of(record);
    for (var entry : entries) {
      if (entry.answer != null) {
        answered.add(entry);
      }
    }
    answered.sort(Comparator.comparingInt(entry -> entry.answeredAs));
    for (var entry : answered) {
      count(entry, 1);
      noteIfMessage(entry);
      if (!entry.seen) {
        entry.answer = pages.answerOf(entry);
        unseen.add(entry);
      }
    }
  }

  List<CallEntry> all() {
    return answered;
  }

  /** Those that no worker has acted on yet. Their bodies are in memory. */
  List<CallEntry> unseen() {
    return unseen;
  }

  List<CallEntry> messages() {
    return messages;
  }

  /** Whether the worker has given a wait a tuple that came after an input which it has not had. */
  boolean isOvertakenByATupleIn(Append append) {
    var progress = append.getProgress();
    if (!progress.hasLatestTuple()) {
      return false;
    }
    var seen = append.getSeenList().stream().map(Seen::getCall).collect(Collectors.toSet());
    return unseen.stream()
        .filter(it -> it.answer().hasCameAt() && !seen.contains(it.call))
        .anyMatch(it -> SerialOrder.isBefore(it.answer().getCameAt(), progress.getLatestTuple()));
  }

  /**
   * Whether the worker has had a message, a response or a timeout before one that the log has
   * first, since a wake was lost or overtaken. A race would then have the wrong winner.
   */
  boolean isOutOfOrderIn(Append append, CallTable table) {
    int next = 0;
    for (int i = 0; i < append.getSeenCount(); i++) {
      var entry = Objects.requireNonNull(table.find(append.getSeen(i).getCall()));
      while (next < unseen.size() && !cameFromOutside(unseen.get(next))) {
        next++;
      }
      if (next == unseen.size() || entry.seen || !cameFromOutside(entry)) {
        continue;
      } else if (entry.answeredAs > unseen.get(next).answeredAs) {
        return true;
      }
      next += entry.equals(unseen.get(next)) ? 1 : 0; // Otherwise the worker has had it twice.
    }
    return false;
  }

  /** The others follow from the workflow's own appends, and so have no place in time. */
  private static boolean cameFromOutside(CallEntry entry) {
    return entry.kind != Intent.Kind.REPLY && !entry.isCancelled();
  }

  boolean followsARewind() {
    return rewound;
  }

  long bytes() {
    return bytes;
  }

  /** Whether the workflow's limit on answers allows this one too. */
  boolean hasRoomFor(Answer answer) {
    int more = Limits.bytesOf(answer);
    if (more == 0 || bytes + more <= Limits.MAX_ANSWER_BYTES) {
      return true;
    } else if (oldLimit != null) {
      return oldLimit.hasRoomFor(more, answered);
    }
    long most = rewound ? Limits.MAX_REWOUND_ANSWER_BYTES : Limits.MAX_ANSWER_BYTES;
    return bytes - memoBytes + more <= most;
  }

  /** Raises the limit if the append follows a rewind. */
  void noteRewinds(Append append) {
    rewound |= append.getRewinds() > 0;
    if (oldLimit != null && append.getRenewsLimits()) {
      oldLimit = OldAnswerLimit.renewedAt(answered);
    }
  }

  void noteRewind() {
    rewound = true;
  }

  void convert() {
    oldLimit = null;
  }

  /** Puts the entry last, with this answer in place of any other. Only a memo is seen at once. */
  void put(CallEntry entry, Answer answer) {
    remove(entry);
    entry.answer = answer;
    entry.checksum = Answers.checksum(answer); // Now, so that the commit need not wait for it.
    entry.seen = entry.kind == Intent.Kind.MEMO;
    count(entry, 1);
    addLast(entry);
    noteIfMessage(entry);
    if (!entry.seen) {
      unseen.add(entry);
    }
  }

  void remove(CallEntry entry) {
    if (entry.answer != null) {
      count(entry, -1);
      answered.remove(entry);
      unseen.remove(entry);
      pages.dropAnswer(entry);
    }
  }

  /** Removes entries that are seen. */
  void removeAll(Set<CallEntry> entries) {
    entries.forEach(entry -> count(entry, -1));
    answered.removeIf(entries::contains);
  }

  /**
   * Marks the entries that a worker has acted on. Answers reach a worker ahead of the log, so they
   * may pass a cancellation or a reply. A rewind must repeat the worker's order.
   *
   * @param inOrder false only in the logs of earlier releases
   */
  void see(List<CallEntry> entries, boolean inOrder) {
    var fresh = new ArrayList<CallEntry>(entries.size());
    for (var entry : entries) {
      if (!entry.seen) {
        pages.seen(entry);
        fresh.add(entry);
      }
    }
    boolean asLogged = fresh.equals(unseen.subList(0, fresh.size()));
    unseen.removeIf(entry -> entry.seen);
    if (inOrder && !asLogged) {
      fresh.addAll(unseen);
      int last = answered.getLast().answeredAs;
      for (var entry : fresh) {
        entry.answeredAs = ++last;
        pages.changed(entry);
      }
      answered.sort(Comparator.comparingInt(entry -> entry.answeredAs));
    }
  }

  /** Adds the answer with this index to a history, and returns its size. */
  int addTo(History.Builder history, int index) {
    var entry = answered.get(index);
    var answer = pages.answerOf(entry);
    history.addAnswers(answer);
    if (isNoCall(entry) && !entry.waived) {
      return answer.getSerializedSize();
    }
    var facts = entry.allFacts();
    history.addFacts(facts);
    return answer.getSerializedSize() + facts.getSerializedSize();
  }

  int checksumOf(CallEntry entry) {
    return entry.checksum == 0 ? Answers.checksum(pages.answerOf(entry)) : entry.checksum;
  }

  void writeTo(WorkflowRecord.Builder record) {
    record.setAnswerBytesBeforeRewind(oldLimit == null ? 0 : oldLimit.exemptBytes());
  }

  void clear() {
    answered.clear();
    unseen.clear();
    messages = List.of();
    bytes = memoBytes = 0;
    oldLimit = null;
  }

  private static boolean isNoCall(CallEntry entry) {
    return entry.kind == Intent.Kind.MEMO || entry.kind == Intent.Kind.MESSAGE;
  }

  private void noteIfMessage(CallEntry entry) {
    if (entry.kind == Intent.Kind.MESSAGE) {
      messages = messages.isEmpty() ? new ArrayList<>() : messages;
      messages.add(entry);
    }
  }

  private void addLast(CallEntry entry) {
    entry.answeredAs = answered.isEmpty() ? 1 : answered.getLast().answeredAs + 1;
    answered.add(entry);
    pages.changed(entry);
  }

  private void count(CallEntry entry, int sign) {
    int more = sign * entry.answerBytes();
    bytes += more;
    memoBytes += isNoCall(entry) ? more : 0;
  }
}
