package dev.fermata.core.workflow;

import dev.fermata.core.schema.LogLine;
import dev.fermata.core.schema.Progress;
import java.util.ArrayList;
import java.util.List;

/**
 * The lines that a program has logged since the last drain. They are sent with its progress, so a
 * line is stored only if the step that wrote it is. A replay logs nothing.
 */
final class ProgramLog {
  private static final int MAX_LINES = 100;
  private static final int MAX_CHARS = 2_000;

  /** Lines are dropped while the journal is at or before this position. */
  private final long replayedUntil;

  private final List<LogLine> lines = new ArrayList<>(0);
  private int dropped;

  ProgramLog(long replayedUntil) {
    this.replayedUntil = replayedUntil;
  }

  /** Returns the log for an execution that rewinds to before this event. */
  ProgramLog before(long event) {
    var earlier = new ProgramLog(event);
    lines.stream().filter(line -> line.getEvent() <= event).forEach(earlier.lines::add);
    return earlier;
  }

  void add(long position, long wallMillis, String level, String text) {
    if (position <= replayedUntil) {
      return;
    }
    if (lines.size() == MAX_LINES) {
      dropped++;
      return;
    }
    var clipped = text.length() > MAX_CHARS ? text.substring(0, MAX_CHARS) + "..." : text;
    lines.add(
        LogLine.newBuilder()
            .setEvent(position)
            .setWallMillis(wallMillis)
            .setLevel(level)
            .setText(clipped.replaceAll("\\p{Cntrl}", " "))
            .build());
  }

  void drainInto(Progress.Builder progress) {
    progress.addAllLog(lines);
    if (dropped > 0) {
      progress.addLog(
          lines.getLast().toBuilder()
              .setLevel("WARN")
              .setText(dropped + " more lines were dropped."));
    }
    lines.clear();
    dropped = 0;
  }
}
