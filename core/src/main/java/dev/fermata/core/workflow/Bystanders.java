package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.journal.CallNote;
import dev.fermata.core.schema.journal.MatchNote;
import java.util.List;

/**
 * Remembers the calls whose answers nobody has heeded: the branch did nothing but return, and was
 * never joined. Such a call is in no race, so a timer that it has outlasted may start again.
 *
 * <p>A branch has one note. That names its last call, or is marked as cancelled for good once the
 * branch has turned out to matter.
 */
final class Bystanders {
  private static final long MARK = "bystander".hashCode();

  private final Notes notes;

  Bystanders(Notes notes) {
    this.notes = notes;
  }

  boolean isUnheeded(CallNote call) {
    var note = notes.match(identity(call.getPath()));
    return note != null && !note.getCancelled() && note.getAfter().equals(call.getCall());
  }

  /** Called once the branch has run on with the answer to this call. */
  void answered(Branch branch, ByteString key, boolean onlyReturned) {
    var call = notes.call(key);
    if (!notes.isFull() || call == null || call.getOrder() > notes.lastOrderAtATimersEnd()) {
      return;
    }
    var known = notes.match(identity(branch.path));
    if (onlyReturned && known == null) {
      notes.add(MatchNote.newBuilder().setMatch(identity(branch.path)).setAfter(key).build());
    } else if (!onlyReturned && known != null && known.getAfter().equals(key)) {
      matters(branch);
    }
  }

  /** Called when a join ends or is cancelled. A cancelled joiner takes its children with it. */
  void joined(Branch joiner, List<Branch> members) {
    if (!notes.isFull()) {
      return;
    }
    for (var member : members) {
      if (notes.match(identity(member.path)) != null
          || (member.outcome == null && member.parent != joiner)) {
        matters(member);
      }
    }
  }

  private void matters(Branch branch) {
    notes.add(MatchNote.newBuilder().setMatch(identity(branch.path)).setCancelled(true).build());
  }

  private static long identity(long path) {
    return Keys.mix(path, MARK);
  }
}
