package dev.fermata.core.home.state;

import dev.fermata.core.schema.WorkflowRecord;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.workflow.format.OldNotes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The limit on answers as earlier releases counted it. It holds for their workflows until those are
 * converted, so an answer in their logs is recorded or refused just as it was then. See {@link
 * AppendConverter} for why it must be.
 *
 * @param exemptBytes the answers at the last rewind
 */
record OldAnswerLimit(long exemptBytes) {
  /** It stays as it is when the encoding rises, or old commands would get other results. */
  static final int ENDS_WITH_ENCODING = 3;

  private static final long MAX_EXEMPT_BYTES = 3L * Limits.MAX_ANSWER_BYTES;

  static @Nullable OldAnswerLimit of(WorkflowRecord record) {
    var start = record.getStart();
    return start.getEncoding() < ENDS_WITH_ENCODING && !start.getProgram().isEmpty()
        ? new OldAnswerLimit(record.getAnswerBytesBeforeRewind())
        : null;
  }

  static OldAnswerLimit renewedAt(List<CallEntry> answered) {
    return new OldAnswerLimit(countedBytes(answered));
  }

  boolean hasRoomFor(int bytes, List<CallEntry> answered) {
    return countedBytes(answered) - Math.min(exemptBytes, MAX_EXEMPT_BYTES) + bytes
        <= Limits.MAX_ANSWER_BYTES;
  }

  private static long countedBytes(List<CallEntry> answered) {
    return answered.stream()
        .filter(entry -> !OldNotes.isKey(entry.call))
        .mapToLong(CallEntry::answerBytes)
        .sum();
  }
}
