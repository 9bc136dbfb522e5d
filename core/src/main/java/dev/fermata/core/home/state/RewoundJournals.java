package dev.fermata.core.home.state;

import dev.fermata.core.schema.RewoundJournal;
import dev.fermata.core.schema.WorkflowRecord;

/**
 * Keeps a copy of a journal that a rewind is about to cut, if calls were made in the removed part.
 * Those calls stay in the call table. A migration must replay the copy to tell whether new code
 * would make them under the same keys, and is refused if the copy is missing.
 */
final class RewoundJournals {
  /** The limit on all of a workflow's copies together. The oldest copies are dropped first. */
  private static final int MAX_BYTES = 64 << 10;

  private RewoundJournals() {}

  static void beforeCut(long at, Journal journal, WorkflowRecord.Builder record) {
    long until = record.getLastCallAt();
    if (at >= until) {
      return;
    }
    // Calls that were made before the cut can be derived from what remains of the journal.
    record.setLastCallAt(at);
    var copy = RewoundJournal.newBuilder().setUntil(until);
    int bytes = 0;
    for (long event = 0; event < until; ) {
      var segment = journal.segmentWith(event);
      bytes += segment.getSerializedSize();
      if (bytes > MAX_BYTES) {
        return;
      }
      copy.addSegments(segment);
      event = segment.getFrom() + segment.getCount();
    }
    record.addRewound(copy);
    while (record.getRewoundCount() > 1 && bytes(record) > MAX_BYTES) {
      record.removeRewound(0);
    }
  }

  static int bytes(WorkflowRecord.Builder record) {
    int bytes = 0;
    for (int i = 0; i < record.getRewoundCount(); i++) {
      bytes += record.getRewound(i).getSerializedSize();
    }
    return bytes;
  }
}
