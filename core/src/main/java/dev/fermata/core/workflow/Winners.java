package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.journal.CallNote;
import dev.fermata.core.schema.journal.MatchNote;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which branches have won races, so that after a rewind a loser waits while a winner is
 * held up by a call. A loser is a call or a match that was cancelled. Its winners are the siblings
 * that had ended by then, or the parent that has cancelled it.
 *
 * <p>A race is open again if the very call whose answer won it has changed, or if the winner no
 * longer finds its tuple.
 */
final class Winners {
  private static final long MARK = "winner".hashCode();

  private final KnownCalls calls;
  private final Notes notes;
  private final Names names;

  /** The keys of the losers' calls that wait for a winner. They hold up nobody themselves. */
  final Set<ByteString> heldBack = new HashSet<>();

  /** Whether the space was read since the last answer. */
  boolean afterARead;

  /** The highest order of an open call outside the losers, or -1 if that is not known. */
  private int latestOpenCall = -1;

  Winners(KnownCalls calls, Names names) {
    this.calls = calls;
    this.notes = calls.notes();
    this.names = names;
  }

  void won(Branch branch) {
    if (notes.isFull() && !branch.hasWon) {
      branch.hasWon = true;
      notes.add(MatchNote.newBuilder().setMatch(identity(branch)).build());
    }
  }

  /** Called before these siblings are cancelled. */
  void cancelling(List<Branch> losers) {
    var parent = losers.getFirst().parent;
    if (!notes.isFull() || parent == null || losers.stream().allMatch(it -> it.outcome != null)) {
      return;
    }
    for (var sibling : parent.children()) {
      if (sibling.outcome instanceof Reply.Value) {
        won(sibling);
      }
    }
    for (var loser : losers) {
      if (loser.outcome == null && !hadLost(loser)) {
        var note = MatchNote.newBuilder().setMatch(identity(loser)).setCancelled(true);
        notes.add(note.setLastOrder(notes.lastOrder()).build());
      }
    }
  }

  /** Whether this wait was cancelled in an earlier run, and a winner is still on its way. */
  boolean outrun(Branch loser, MatchNote wait) {
    return outrun(loser, wait, true);
  }

  /** Whether it waits only for the parent that had cancelled it, and not because of a timer. */
  boolean waitsOnlyForItsParent(Branch loser, MatchNote wait) {
    var decider = wait.getAfterARead() ? null : notes.call(wait.getAfter());
    // Only a timer's note names a program.
    return (decider == null || decider.getProgram() == 0)
        && outrun(loser, wait, true)
        && !outrun(loser, wait, false);
  }

  private boolean outrun(Branch loser, MatchNote wait, boolean byParents) {
    if (!wait.getCancelled() || !notes.isFull()) {
      return false;
    }
    var decider = wait.getAfterARead() ? null : notes.call(wait.getAfter());
    for (var side = loser; side.parent != null; side = side.parent) {
      if (!hadLost(side)) {
        continue;
      }
      if (byParents && isHeldUp(side.parent, decider)) {
        return true;
      }
      var pending = new ArrayDeque<Branch>();
      for (var sibling : side.parent.children()) {
        if (sibling != side && sibling.outcome == null && hadWon(sibling)) {
          pending.add(sibling);
        }
      }
      for (Branch branch; (branch = pending.poll()) != null; pending.addAll(branch.children())) {
        if (isHeldUp(branch, decider)
            || (branch.waitingFor instanceof Wait.Matching && mayBeHelped(side))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Forgets what it has found out about the open calls. Called before each outer move. */
  void lookAfresh() {
    latestOpenCall = -1;
  }

  /**
   * Whether a call is open that came after the race. Its branch may put what a winner waits for.
   */
  private boolean mayBeHelped(Branch loser) {
    if (latestOpenCall < 0) {
      latestOpenCall = 0;
      var root = loser;
      while (root.parent != null) {
        root = root.parent;
      }
      var pending = new ArrayDeque<>(List.of(root));
      for (Branch branch; (branch = pending.poll()) != null; ) {
        if (branch.waitingFor instanceof Wait.Calling(var intent, _)
            && !heldBack.contains(intent.getCall())
            && notes.match(Keys.number(intent.getCall())) == null) {
          var note = notes.call(intent.getCall());
          latestOpenCall =
              Math.max(latestOpenCall, note == null ? Integer.MAX_VALUE : note.getOrder());
        }
        branch.children().stream()
            .filter(child -> child.outcome == null && !isRacingLoser(child))
            .forEach(pending::add);
      }
    }
    return latestOpenCall > Objects.requireNonNull(notes.match(identity(loser))).getLastOrder();
  }

  /** A helper that is cancelled once it has done its work is no loser of a race. */
  private boolean isRacingLoser(Branch branch) {
    return branch.hasItem && hadLost(branch);
  }

  private boolean hadWon(Branch branch) {
    var note = notes.match(identity(branch));
    return note != null && !note.getCancelled();
  }

  private boolean hadLost(Branch branch) {
    var note = notes.match(identity(branch));
    return note != null && note.getCancelled();
  }

  /** Whether it waits for a call, or for a timer that had to start again. */
  private boolean isHeldUp(Branch branch, @Nullable CallNote decider) {
    return branch.waitingFor instanceof Wait.Calling(var intent, _)
        ? !heldBack.contains(intent.getCall()) && !replaces(branch, intent, decider)
        : !branch.replacedTimers.isEmpty();
  }

  /** Whether the call is new, and stands where the one stood whose answer decided the race. */
  private boolean replaces(Branch branch, Intent call, @Nullable CallNote decider) {
    if (decider == null
        || decider.getPath() != branch.path
        || decider.getOperation() != Requests.operation(call)
        || decider.getCall().equals(call.getCall())) {
      return false;
    }
    // Of this branch's calls of that operation, each new one stands for one that was cut off.
    int cutOffBefore = 0;
    int newOnes = calls.isRecorded(call.getCall()) ? 0 : 1;
    for (var key : new HashSet<>(notes.callsOf(branch.path))) {
      var other = notes.call(key);
      if (other != null && other.getOperation() == decider.getOperation()) {
        cutOffBefore += !names.isUsed(key) && other.getOrder() < decider.getOrder() ? 1 : 0;
        newOnes += names.isUsed(key) && other.getOrder() > decider.getOrder() ? 1 : 0;
      }
    }
    return newOnes > cutOffBefore;
  }

  private static long identity(Branch branch) {
    return Keys.mix(branch.path, MARK);
  }
}
