package dev.fermata.core.home.state;

import dev.fermata.core.schema.RewoundJournal;
import dev.fermata.core.schema.WorkflowRecord;

/**
 * Keeps a copy of a journal that a rewind is about to cut, if calls were made in the part that
 * goes. Those calls stay in the call table, and only by replaying the copy can a migration tell
 * whether new code would make them under the same keys. Without the copy it refuses.
 */
final class RewoundJournals {
  /** For all of a workflow's copies. The oldest make room. */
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
