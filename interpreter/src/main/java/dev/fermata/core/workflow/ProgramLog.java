package dev.fermata.core.workflow;

import dev.fermata.core.schema.FailedBranches;
import dev.fermata.core.schema.LogLine;
import dev.fermata.core.schema.Progress;
import java.util.ArrayList;
import java.util.List;

/**
 * The lines that a program has logged since the last drain, and its failed branches. They are sent
 * with its progress, so a line is stored only if the step that wrote it is. A replay logs nothing.
 */
final class ProgramLog {
  private static final int MAX_LINES = 100;
  private static final int MAX_CHARS = 2_000;

  /** Lines are dropped while the journal is at or before this position. */
  private final long replayedUntil;

  private final List<LogLine> lines = new ArrayList<>(0);
  private int dropped;

  /** Describes the first of them, which failed after {@link #failedAt} events. */
  private FailedBranches failed = FailedBranches.getDefaultInstance();

  private long failedAt;

  ProgramLog(long replayedUntil) {
    this.replayedUntil = replayedUntil;
  }

  /** Returns the log for an execution that rewinds to before this event. */
  ProgramLog before(long event) {
    var earlier = new ProgramLog(event);
    lines.stream().filter(line -> line.getEvent() <= event).forEach(earlier.lines::add);
    if (failedAt <= event) {
      earlier.failed = failed;
      earlier.failedAt = failedAt;
    }
    return earlier;
  }

  void branchFailed(long position, long wallMillis, int branch, String text) {
    if (position <= replayedUntil) {
      return;
    }
    add(position, wallMillis, "WARN", "Branch %d failed at %s".formatted(branch, text));
    if (!hasFailedBranches()) {
      var detail = Stop.clip(text, MAX_CHARS);
      failed = FailedBranches.newBuilder().setBranch(branch).setDetail(detail).build();
      failedAt = position;
    }
    failed = failed.toBuilder().setCount(failed.getCount() + 1).build();
  }

  boolean hasFailedBranches() {
    return failed.getCount() > 0;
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
    addTo(progress);
    failed = FailedBranches.getDefaultInstance();
    lines.clear();
    dropped = 0;
  }

  void addTo(Progress.Builder progress) {
    progress.addAllLog(lines);
    if (dropped > 0) {
      progress.addLog(
          lines.getLast().toBuilder()
              .setLevel("WARN")
              .setText(dropped + " more lines were dropped."));
    }
    if (hasFailedBranches()) {
      progress.setFailedBranches(failed);
    }
  }
}
