package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.CommitActions;
import dev.fermata.core.schema.CommitActions.Confirm;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.TicketId;
import dev.fermata.core.schema.TicketIds;
import dev.fermata.core.service.Prepares;
import dev.fermata.core.service.TicketCalls;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Ends the prepares of one {@link CallTable}, as the coordinator of a two-phase commit. The command
 * that ends the workflow also records each confirm and release, so they share its decision.
 *
 * <p>Invariant: each prepare gets exactly one ending. A confirm and a release have one key in the
 * table, so it cannot hold both.
 */
final class Participants {
  private final CallTable table;
  private final CallPages pages;

  /** The prepares that have no ending yet, by number. */
  private final List<CallEntry> unended = new ArrayList<>();

  Participants(CallTable table, CallPages pages) {
    this.table = table;
    this.pages = pages;
  }

  /** Notes an entry that is new, or was loaded. */
  void add(CallEntry entry) {
    if (isUnended(entry)) {
      CallTable.addInOrder(unended, entry);
    }
  }

  /** Anything but a yes is released at once, since the service may have acted all the same. */
  void answered(CallEntry entry, long time) {
    if (!isYes(entry)) {
      end(entry, Intent.Ends.RELEASE, time);
    }
  }

  /** Releases a prepare, and tells later runs that its answer no longer holds. */
  void giveUp(CallEntry entry, long time) {
    if (entry.prepare != null && !entry.prepare.getReleased()) {
      entry.prepare = entry.prepare.toBuilder().setReleased(true).build();
      table.changed(entry);
      end(entry, Intent.Ends.RELEASE, time);
    }
  }

  /**
   * Notes that the cluster behind this mark may have confirmed those that have no ending yet.
   *
   * @param isNew whether the restore is later than any agreement to a release
   */
  void doubt(Restores.Mark mark, boolean isNew) {
    for (var entry : unended) {
      var prepare = entry.delivery();
      if (!prepare.mayBeConfirmed()
          && (isNew || !prepare.isReleaseAgreed())
          && mark.covers(prepare.intent)
          && Prepares.leavesATrace(prepare.intent)) {
        prepare.setMayBeConfirmed(true);
        table.changed(entry);
      }
    }
  }

  /** An operator or their service has agreed to the release of these. */
  void endDoubt(Set<ByteString> calls) {
    for (var entry : unended) {
      if (entry.delivery().mayBeConfirmed() && calls.contains(entry.call)) {
        entry.delivery().setMayBeConfirmed(false);
        table.changed(entry);
      }
    }
  }

  /** Those that may be confirmed, and that this append gives up or ends without. */
  List<Intent> inDoubtAndReleasedBy(Append append) {
    var released = new ArrayList<Intent>(0);
    for (var entry : unended) {
      if (entry.delivery().mayBeConfirmed() && releases(append, entry.call)) {
        released.add(entry.delivery().intent);
      }
    }
    return released;
  }

  private static boolean releases(Append append, ByteString call) {
    var confirms = append.getEnding().getCommitActions().getConfirmsList();
    return append.hasEnding()
        ? confirms.stream().noneMatch(it -> it.getCall().equals(call))
        : append.getProgress().getCancelsList().contains(call);
  }

  /** The service for whose vote the workflow waits in line, or null. */
  @Nullable String awaitedVoter() {
    return unended.stream()
        .filter(entry -> entry.delivery().waitsInLine())
        .map(entry -> entry.delivery().report().getService())
        .findFirst()
        .orElse(null);
  }

  /** Lets the timeout of a vote that waits in line begin anew. */
  void renewTimeout(long time) {
    for (var entry : unended) {
      if (entry.delivery().waitsInLine()) {
        entry.deadline = CallEntry.deadline(entry.delivery().terms(), time);
        table.changed(entry);
      }
    }
  }

  /** No service is asked while its home has no leader, so that time is not held against it. */
  void countTimeoutsFrom(long time) {
    for (var entry : unended) {
      var vote = entry.delivery().intent;
      if (entry.isOpen() && vote.getPrepares().getPatient()) {
        entry.deadline = Math.max(entry.deadline, CallEntry.deadline(vote, time));
        table.changed(entry);
      }
    }
  }

  /** Returns null unless this ticket was given up. Otherwise, the granted ones on its channel. */
  @Nullable TicketIds ticketsKeptInPlaceOf(TicketId ticket) {
    var entry = table.find(ticket.getCall());
    if (entry == null || entry.prepare == null || !entry.prepare.getReleased()) {
      return null;
    }
    var kept =
        unended.stream()
            .filter(it -> isYes(it) && TicketCalls.isOne(it.delivery().intent))
            .map(it -> TicketCalls.requestOf(ticket.getWorkflow(), it.delivery().intent).getId())
            .filter(it -> it.getChannel().equals(ticket.getChannel()));
    return TicketIds.newBuilder().addAllIds(kept.toList()).build();
  }

  /** Whether every prepare that a commit rests on still binds its service. */
  boolean canConfirm(CommitActions actions) {
    for (int i = 0; i < actions.getConfirmsCount(); i++) {
      var entry = table.find(actions.getConfirms(i).getCall());
      if (entry == null || !isUnended(entry) || !isYes(entry)) {
        return false;
      }
    }
    return true;
  }

  /** Confirms those that the commit has used, and releases all others. */
  void endAll(Ending ending, long time) {
    if (unended.isEmpty()) {
      return;
    }
    var used = new HashMap<ByteString, Confirm>();
    ending.getCommitActions().getConfirmsList().forEach(it -> used.put(it.getCall(), it));
    for (var entry : List.copyOf(unended)) {
      var confirm = ending.getCommitted() ? used.get(entry.call) : null;
      if (confirm != null && confirm.getNeedless()) {
        var _ = close(entry);
      } else {
        end(entry, confirm != null ? Intent.Ends.CONFIRM : Intent.Ends.RELEASE, time);
      }
    }
  }

  private void end(CallEntry entry, Intent.Ends how, long time) {
    if (isUnended(entry)) {
      var yes = isYes(entry) ? pages.answerOf(entry) : null;
      table.detach(Notices.ending(close(entry), how, yes), time);
    }
  }

  private Intent close(CallEntry entry) {
    unended.remove(entry);
    var prepare = entry.delivery().takePrepare();
    table.changed(entry);
    return prepare;
  }

  private static boolean isUnended(CallEntry entry) {
    return entry.delivery != null && entry.delivery.isPrepare();
  }

  private static boolean isYes(CallEntry entry) {
    return entry.answer != null && entry.answer.getKind() == Answer.Kind.VALUE;
  }
}
