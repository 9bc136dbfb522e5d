package dev.fermata.core.home.state;

import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Extract;
import dev.fermata.core.schema.Extracted;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.HistoryCursor;
import dev.fermata.core.schema.Load;
import org.jspecify.annotations.Nullable;

/**
 * Splits a workflow's history into pages, for workers and for inspection, so that messages and
 * tasks stay bounded. The first page has the start and the checkpoint. Segments follow, and answers
 * come last, so they include every answer that the events depend on. Merged in order, the pages are
 * the whole history. A checkpoint in pieces takes a page for each, and is given only to workers.
 */
public final class HistoryPages {
  /** A page ends with the checkpoint, the segment or the answer that takes it past this. */
  private static final int PAGE_BYTES = 256 << 10;

  private static final int PAGE_SEGMENTS = 200;

  private HistoryPages() {}

  /** Fills in the page that a worker asks for. Returns where the next begins, if there is one. */
  public static @Nullable HistoryCursor load(
      WorkflowState workflow, Load load, History.Builder page) {
    if (load.hasCursor()) {
      return fill(workflow, load.getCursor(), page);
    }
    long until =
        Math.min(workflow.journal().length(), load.hasUntil() ? load.getUntil() : Long.MAX_VALUE);
    long limit = load.hasCheckpointBefore() ? load.getCheckpointBefore() - 1 : Long.MAX_VALUE;
    return begin(
        workflow,
        workflow.journal().readCheckpoint(Math.min(until, limit), true, page),
        until,
        page);
  }

  public static Extracted extract(@Nullable WorkflowState workflow, Extract asked) {
    if (workflow == null) {
      return Extracted.getDefaultInstance();
    }
    var extracted =
        Extracted.newBuilder()
            .setStatus(workflow.status())
            .setCommitting(workflow.attempt() != null)
            .addAllIncidents(workflow.chronicle().incidents())
            .addAllLog(workflow.chronicle().log());
    if (asked.getForMigration() && workflow.hasEnded()) {
      if (!workflow.isPurged()) {
        extracted.getStatusBuilder().setProgram(workflow.start().getProgram());
      }
      return extracted.build();
    }
    if (asked.getForMigration() && !asked.hasCursor()) {
      extracted
          .getMigrationFactsBuilder()
          .setRevision(workflow.revision())
          .setUnseenValues(CallMigration.unseenValues(workflow.calls()))
          .addAllReceipts(workflow.receipts.all())
          .addAllCalls(CallMigration.openCalls(workflow.calls()));
    }
    if (!workflow.isPurged()) {
      var next = extract(workflow, asked, extracted.getHistoryBuilder());
      if (next != null) {
        extracted.setNext(asked.toBuilder().setCursor(next));
      }
    }
    return extracted.build();
  }

  private static @Nullable HistoryCursor extract(
      WorkflowState workflow, Extract asked, History.Builder page) {
    if (asked.hasCursor()) {
      return fill(workflow, asked.getCursor(), page);
    }
    long length = workflow.journal().length();
    long most = asked.getMostEvents() == 0 ? length : asked.getMostEvents();
    long from = length > most ? workflow.journal().readCheckpoint(length, false, page) : 0;
    return begin(workflow, from, Math.min(length, from + most), page);
  }

  private static @Nullable HistoryCursor begin(
      WorkflowState workflow, long from, long until, History.Builder page) {
    page.setStart(workflow.start()).setUntil(until).setAppended(!workflow.isNew());
    workflow.chronicle().addReportTo(page);
    var conversation = workflow.conversation();
    if (conversation != null) {
      page.setConversation(conversation);
    }
    page.setHasRewinds(workflow.chronicle().hasRewinds());
    return fill(workflow, HistoryCursor.newBuilder().setEvent(from).setUntil(until).build(), page);
  }

  /** An earlier release kept only a receipt of an answer that was posted. */
  private static void markIfPosted(Answer.Builder answer, Receipts receipts) {
    if (receipts.bytes() > 0 && receipts.has(answer.clone().clearAfterUnknownOutcome().build())) {
      answer.setPosted(true);
    }
  }

  private static @Nullable HistoryCursor fill(
      WorkflowState workflow, HistoryCursor cursor, History.Builder page) {
    if (cursor.getCheckpointPiece() > 0) {
      workflow.journal().readPiece(cursor.getEvent(), cursor.getCheckpointPiece(), page);
    }
    int nextPiece = page.getCheckpoint().getPiece() + 1;
    if (nextPiece < page.getCheckpoint().getPieces()) {
      return cursor.toBuilder().setCheckpointPiece(nextPiece).build();
    }
    long bytes = page.getCheckpoint().getState().size();
    long until = Math.min(cursor.getUntil(), workflow.journal().length());
    long event = cursor.getEvent();
    while (event < until && bytes < PAGE_BYTES && page.getSegmentsCount() < PAGE_SEGMENTS) {
      var segment = workflow.journal().segmentWith(event);
      page.addSegments(segment);
      event = segment.getFrom() + segment.getCount();
      bytes += segment.getEvents().size();
    }
    var calls = workflow.calls();
    int answers = calls.answers.all().size();
    int answer = cursor.getAnswer();
    while (event >= until && answer < answers && bytes < PAGE_BYTES) {
      bytes += calls.answers.addTo(page, answer++);
      if (!workflow.start().getMarksPosts()) {
        markIfPosted(page.getAnswersBuilder(page.getAnswersCount() - 1), workflow.receipts);
      }
    }
    if (event < until || answer < answers) {
      return cursor.toBuilder().clearCheckpointPiece().setEvent(event).setAnswer(answer).build();
    }
    calls.addOpenCalls(page);
    return null;
  }
}
