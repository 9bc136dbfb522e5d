package dev.fermata.core.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The starts that wait at one window of the {@link Door}, in a line for each flow. The lines take
 * turns, so only a flow that asks for more than its share waits for long.
 *
 * <p>Invariant: each start is in its flow's line and in the list by age, and no line is empty.
 */
final class WaitingStarts {
  static final class Start {
    final Door.Visitor visitor;
    final int bytes;
    final long sinceMillis;
    private final String flow;
    private @Nullable Start older;
    private @Nullable Start newer;

    Start(String flow, Door.Visitor visitor, int bytes, long sinceMillis) {
      this.flow = flow;
      this.visitor = visitor;
      this.bytes = bytes;
      this.sinceMillis = sinceMillis;
    }
  }

  private final SequencedMap<String, Deque<Start>> lines = new LinkedHashMap<>();
  private @Nullable Start oldest;
  private @Nullable Start newest;
  private int size;

  /** The longest line, as of the last arrival in any that is as long. */
  private Deque<Start> fattest = new ArrayDeque<>(0);

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  void add(Start start) {
    var line = lines.computeIfAbsent(start.flow, _ -> new ArrayDeque<>(2));
    line.add(start);
    if (line.size() > fattest.size()) {
      fattest = line;
    }
    start.older = newest;
    if (newest == null) {
      oldest = start;
    } else {
      newest.newer = start;
    }
    newest = start;
    size++;
  }

  Start oldest() {
    return Objects.requireNonNull(oldest);
  }

  /** Removes a start of the line whose turn it is. */
  Start removeNext(boolean newestFirst) {
    var turn = lines.firstEntry();
    lines.putLast(turn.getKey(), turn.getValue());
    return remove(turn.getValue(), newestFirst);
  }

  Start removeOldest() {
    return remove(Objects.requireNonNull(lines.get(oldest().flow)), false);
  }

  Start removeOldestOfFattest() {
    return fattest.isEmpty() ? removeOldest() : remove(fattest, false);
  }

  private Start remove(Deque<Start> line, boolean last) {
    var start = last ? line.removeLast() : line.removeFirst();
    if (line.isEmpty()) {
      lines.remove(start.flow);
    }
    if (start.older == null) {
      oldest = start.newer;
    } else {
      start.older.newer = start.newer;
    }
    if (start.newer == null) {
      newest = start.older;
    } else {
      start.newer.older = start.older;
    }
    size--;
    return start;
  }
}
