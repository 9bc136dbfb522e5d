package dev.fermata.core.journal;

import dev.fermata.core.schema.Extract;
import dev.fermata.core.schema.Extracted;
import dev.fermata.core.schema.History;
import org.jspecify.annotations.Nullable;

/** Cuts a workflow's history into pieces, none of which holds up its shard. */
public final class Extracts {
  /** A piece ends with the segment or the answer that takes it past this. */
  private static final int PIECE_BYTES = 256 << 10;

  private static final int PIECE_SEGMENTS = 200;

  private Extracts() {}

  public static Extracted piece(@Nullable Workflow workflow, Extract asked) {
    if (workflow == null) {
      return Extracted.getDefaultInstance();
    }
    var piece =
        Extracted.newBuilder()
            .setStatus(workflow.status())
            .setCommitting(workflow.attempt() != null)
            .addAllIncidents(workflow.incidents());
    if (!workflow.isPurged()) {
      var history = piece.getHistoryBuilder();
      var next = asked.hasFromEvent() ? asked.toBuilder() : begin(workflow, asked, history);
      if (!addSegments(workflow.journal(), next, history) || !addAnswers(workflow, next, history)) {
        piece.setNext(next);
      }
    }
    return piece.build();
  }

  private static Extract.Builder begin(Workflow workflow, Extract asked, History.Builder history) {
    long length = workflow.journal().length();
    long most = asked.getMostEvents() == 0 ? length : asked.getMostEvents();
    long from = length > most ? workflow.journal().readCheckpoint(length, history) : 0;
    history.setStart(workflow.start()).setUntil(Math.min(length, from + most));
    return asked.toBuilder().setFromEvent(from).setUntil(history.getUntil());
  }

  /** Says whether it has added all that were left. */
  private static boolean addSegments(
      Journal journal, Extract.Builder next, History.Builder history) {
    long until = Math.min(next.getUntil(), journal.length());
    for (long bytes = 0; next.getFromEvent() < until; ) {
      if (bytes >= PIECE_BYTES || history.getSegmentsCount() >= PIECE_SEGMENTS) {
        return false;
      }
      var segment = journal.segmentWith(Math.max(0, next.getFromEvent()));
      history.addSegments(segment);
      next.setFromEvent(segment.getFrom() + segment.getCount());
      bytes += segment.getEvents().size();
    }
    return true;
  }

  /** Answers come last, so they include every one that the events rest on. */
  private static boolean addAnswers(
      Workflow workflow, Extract.Builder next, History.Builder history) {
    var table = History.newBuilder();
    workflow.calls().read(table);
    int index = Math.max(0, next.getFromAnswer());
    for (long bytes = 0; index < table.getAnswersCount(); index++) {
      if (bytes >= PIECE_BYTES) {
        next.setFromAnswer(index);
        return false;
      }
      history.addAnswers(table.getAnswers(index));
      bytes += table.getAnswers(index).getSerializedSize();
    }
    history.addAllOpenCalls(table.getOpenCallsList());
    return true;
  }
}
