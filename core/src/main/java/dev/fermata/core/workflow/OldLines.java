package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.journal.Line;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The lines of a {@link Transcript} that rewinds have cut off, and that the run has yet to repeat.
 * The next one has the index 0.
 *
 * <p>A timer or a reply is <em>binding</em>: nothing behind it can be repeated before it is. The
 * other lines are hints, which a run may skip.
 */
final class OldLines {
  /** A run that skips more hints than this forgets the oldest. */
  static final int MAX_SKIPPED = 64;

  /** The next line is the last. */
  private final StoredLines stack;

  /** The channels on which a rewind has undone a timeout. What waits take there are replies. */
  private final Set<Long> lateChannels;

  private final Set<ByteString> answers = new HashSet<>(0);
  private final Map<Long, Long> waits = new HashMap<>(0);
  private final Map<Long, Long> copies = new HashMap<>(0);
  private final Map<Long, Long> replyCopies = new HashMap<>(0);
  private int replies;
  private int binding;
  private int toldTimeouts;

  /**
   * @param cut the lines that a new rewind has cut off, the latest first. Null if there is none
   */
  OldLines(StoredLines stack, List<Long> lateChannels, @Nullable List<Line> cut) {
    this.stack = stack;
    this.lateChannels = new LinkedHashSet<>(lateChannels);
    if (cut != null) {
      push(cut);
    }
    stack.forEach(line -> count(line, 1));
  }

  boolean isEmpty() {
    return stack.isEmpty();
  }

  int size() {
    return stack.size();
  }

  Line get(int index) {
    return stack.get(size() - 1 - index);
  }

  Line remove(int index) {
    var line = stack.remove(size() - 1 - index);
    count(line, -1);
    return line;
  }

  /** Forgets the next so many lines. */
  void drop(int lines) {
    for (int i = 0; i < lines; i++) {
      var _ = remove(0);
    }
  }

  /** Returns the index of the first such line that no binding one precedes, or -1. */
  int find(Predicate<Line> test) {
    for (int i = 0; i < size() && i <= MAX_SKIPPED; i++) {
      if (test.test(get(i))) {
        return i;
      } else if (isBinding(get(i))) {
        break;
      }
    }
    return -1;
  }

  boolean isReply(Line line) {
    return !line.getUnread()
        && (line.getKind() == Line.Kind.MESSAGE
            || line.getPicksList().stream()
                .anyMatch(it -> (it.getTaken() > 0 || it.getHeard()) && isReply(it)));
  }

  /** A match that has turned false binds nobody. */
  boolean isBinding(Line line) {
    return line.getKind() == Line.Kind.TIMER || (isReply(line) && !line.getTurnedFalse());
  }

  boolean areAllHints() {
    return binding == 0;
  }

  boolean hasReplies() {
    return replies > 0;
  }

  Line firstReply() {
    return stack.reversed().stream()
        .filter(it -> isReply(it) && isBinding(it))
        .findFirst()
        .orElseThrow();
  }

  /** Whether one is the line of this message, or of this call's answer. */
  boolean has(ByteString call) {
    return answers.contains(call);
  }

  boolean hasAMatchOf(long wait) {
    return waits.containsKey(wait);
  }

  boolean hasATimerOf(long wait, long path) {
    return stack.stream()
        .anyMatch(
            it -> it.getKind() == Line.Kind.TIMER && it.getWait() == wait && it.getPath() == path);
  }

  /** How many committed copies of a tuple their matches take. */
  long copiesOf(long tuple) {
    return copies.getOrDefault(tuple, 0L);
  }

  /** Whether this match would leave too few copies for a reply among these lines. */
  boolean losesAReplyTo(Line match) {
    return match.getPicksList().stream()
        .anyMatch(
            it -> it.getTaken() > 0 && it.getLeft() < replyCopies.getOrDefault(it.getTuple(), 0L));
  }

  /** How many are timers that fired while a branch listened, as the outside has been told. */
  int toldTimeouts() {
    return toldTimeouts;
  }

  static boolean isTimeout(Line line) {
    return line.getKind() == Line.Kind.TIMER && line.getListeners() != 0;
  }

  Set<Long> lateChannels() {
    return lateChannels;
  }

  void store() {
    stack.store();
  }

  private boolean isReply(Line.Pick pick) {
    return pick.getAddressed() || lateChannels.contains(pick.getChannel());
  }

  private void push(List<Line> cut) {
    for (int i = 0; i < stack.size(); i++) {
      if (stack.get(i).getTurnedFalse()) {
        stack.set(i, stack.get(i).toBuilder().clearTurnedFalse().build());
      }
    }
    for (var line : cut) {
      // A rewind to a timeout's last read leaves its timer fired.
      if (!line.getTurnedFalse() || line.getAlternative() > 0) {
        lateChannels.addAll(line.getMissedList());
      }
    }

    // Whoever has sent a reply may know of all that came before it.
    boolean isTold = false;
    for (var line : withSpareTuplesUnread(cut)) {
      isTold |= line.getTold() || isReply(line);
      stack.add(line.toBuilder().setTold(isTold).build());
    }
  }

  /**
   * A rewind to a timeout gives that wait a tuple which the run has left, though a later wait may
   * have read it, or taken it in a branch that was dropped.
   */
  private static List<Line> withSpareTuplesUnread(List<Line> cut) {
    if (cut.isEmpty() || !cut.getLast().getTurnedFalse() || cut.getLast().getAlternative() > 0) {
      return cut;
    }
    var taken = new HashMap<Long, Long>();
    cut.forEach(
        line -> line.getPicksList().forEach(it -> add(taken, it.getTuple(), it.getTaken())));
    var missed = cut.getLast().getMissedList();
    Predicate<Line.Pick> isSpare =
        it -> missed.contains(it.getChannel()) && !taken.containsKey(it.getTuple());
    return cut.stream()
        .map(
            it ->
                it.getPicksCount() > 0 && it.getPicksList().stream().allMatch(isSpare)
                    ? it.toBuilder().setUnread(true).build()
                    : it)
        .toList();
  }

  private void count(Line line, int sign) {
    if (!line.getCall().isEmpty()) {
      var _ = sign > 0 ? answers.add(line.getCall()) : answers.remove(line.getCall());
    }
    if (line.getKind() == Line.Kind.MATCH) {
      add(waits, line.getWait(), sign);
    }
    if (line.getTurnedFalse()) {
      return;
    }

    toldTimeouts += line.getTold() && isTimeout(line) ? sign : 0;
    binding += isBinding(line) ? sign : 0;
    replies += isReply(line) ? sign : 0;
    for (var pick : line.getPicksList()) {
      add(copies, pick.getTuple(), sign * pick.getTaken());
      add(replyCopies, pick.getTuple(), isReply(pick) ? sign * pick.getTaken() : 0);
    }
  }

  private static void add(Map<Long, Long> counts, long key, long more) {
    if (counts.merge(key, more, Long::sum) == 0) {
      counts.remove(key);
    }
  }
}
