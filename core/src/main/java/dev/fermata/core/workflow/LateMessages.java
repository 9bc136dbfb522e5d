package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.journal.MissedMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a message behind the timeouts that it came after. Answers keep their order through a
 * rewind, but timers start again, and a message would overtake them. See journal/late-messages.md.
 *
 * <p>Invariant: without a waiver, a run is given a message only once it has had as many {@linkplain
 * Misses timeouts} on its mailbox as an earlier run, and has made the calls again that followed
 * them.
 *
 * <p>A run <em>catches up</em> while it waits for restarts of timers that had fired before the
 * message. Meanwhile all that came after the message waits too. A run that needs the message and
 * does not catch up is paused.
 */
final class LateMessages {
  private final Interpreter interpreter;
  private final KnownCalls calls;
  private final Misses misses;

  LateMessages(Interpreter interpreter, KnownCalls calls, Misses misses) {
    this.interpreter = interpreter;
    this.calls = calls;
    this.misses = misses;
  }

  /**
   * Returns the first of these messages that the run may have, or null. It also postpones the
   * answers that must not overtake one that is held back.
   */
  @Nullable Answer firstFree(List<Answer> messages) {
    calls.deliverable().endPostponement();
    for (var message : messages) {
      var late = lateness(message);
      if (late == null) {
        return message;
      }
      var catchingUp = late.catchingUp();
      if (catchingUp.isEmpty() && !late.isBehind) {
        return message; // It lacks only misses that were no timeouts, and those need not recur.
      } else if (!catchingUp.isEmpty() || late.anyBranch(late::needsIt) != null) {
        calls.deliverable().postpone(late.place, catchingUp);
        return null;
      }
    }
    return null;
  }

  /**
   * Returns a branch for which holding this message back is a guess too, or null.
   *
   * @param sender a branch that is about to send a new deed, which might tell of a timeout
   */
  @Nullable Branch doubter(Answer message, @Nullable Branch sender) {
    var late = lateness(message);
    if (late == null || !late.isBehind) {
      return null;
    } else if (!late.catchingUp().isEmpty()) {
      return late.anyBranch(late::hasAskedAnew);
    }
    return sender != null && late.own.timeouts() > 0 ? sender : late.anyBranch(late::needsIt);
  }

  /** Whether the run is catching up with this message, so that later ones cannot be judged yet. */
  boolean holdsUpLaterOnes(Answer message) {
    var late = lateness(message);
    return late != null && !late.catchingUp().isEmpty();
  }

  /** Returns the key of a memo that stands for this message among what the workflow owes. */
  ByteString askForWaiver(Answer message) {
    var late = Objects.requireNonNull(lateness(message));
    calls.replaceMemo(late.keyOfWaiver(), ByteString.EMPTY);
    return late.keyOfWaiver();
  }

  /** Null if the run has had all that came before the message, or if that is waived. */
  private @Nullable Late lateness(Answer message) {
    var memo = misses.memoOf(message.getEnvelope().getMailbox());
    if (memo == null) {
      return null;
    }
    var late = new Late(message, memo);
    return (late.isBehind || late.own.misses() < memo.getMisses())
            && !calls.isWaived(late.keyOfWaiver())
        ? late
        : null;
  }

  /** How the run stands towards one message, at one moment. */
  private final class Late {
    final String mailbox;
    final int place;
    final MissedMessage memo;
    final boolean isBehind;
    final Misses.Count own;

    Late(Answer message, MissedMessage memo) {
      this.memo = memo;
      mailbox = message.getEnvelope().getMailbox();
      place = calls.placeOf(message.getCall());
      isBehind = misses.isBehind(mailbox, memo);
      own = misses.of(mailbox);
    }

    /**
     * The branches that wait for a timer which belongs before the message. A listener that has
     * moved has a new timer, which makes up a timeout only if no restarted one can.
     */
    Set<Branch> catchingUp() {
      var restarted = new HashSet<Branch>();
      var moved = new HashSet<Branch>();
      for (var branch : interpreter.tree().branches()) {
        var timer = branch.waitingFor == null ? null : branch.waitingFor.awaitedCall();
        if (timer == null
            || timer.getKind() != Intent.Kind.TIMER
            || (listens(branch) && !lacksATimeout())) {
          continue;
        }
        if (interpreter.ledger().firstFiringOf(timer) < place) {
          restarted.add(branch);
        } else if (listens(branch)) {
          moved.add(branch);
        }
      }
      return restarted.isEmpty() ? moved : restarted;
    }

    /** Whether the branch waits for it, or has given up on it once more than any earlier run. */
    boolean needsIt(Branch branch) {
      return listens(branch)
          || (own.timeouts() > memo.getTimeouts() && own.branch() == branch.number());
    }

    /** Whether it may as well be the reply to a call or a report that only this run has made. */
    boolean hasAskedAnew(Branch branch) {
      return listens(branch)
          && lacksATimeout()
          && (followsANewCall(branch) || showsAnotherReport());
    }

    @Nullable Branch anyBranch(Predicate<Branch> test) {
      return interpreter.tree().branches().stream().filter(test).findFirst().orElse(null);
    }

    /** A delivery changes the memo, so a waiver does not cover the next rewind. */
    ByteString keyOfWaiver() {
      var subject = misses.keyOf(mailbox).concat(memo.toByteString());
      return Keys.derive(interpreter.start().getSecret(), 0, "waiver", subject);
    }

    private boolean lacksATimeout() {
      return own.timeouts() < memo.getTimeouts();
    }

    /** A fork's first call is no call of the table once it has taken over an equal one. */
    private boolean followsANewCall(Branch branch) {
      return misses.lacksACall(mailbox, memo)
          && !misses.anyFollowed(mailbox, branch.lastCall)
          && calls.endsAfter(branch.lastCall, 0);
    }

    private boolean showsAnotherReport() {
      return memo.hasReport()
          && memo.getReport() != Keys.hash(interpreter.reporter().report().toByteString());
    }

    private boolean listens(Branch branch) {
      return branch.waitingFor instanceof Wait.Matching match
          && match.wants().stream()
              .anyMatch(it -> Mailroom.isMailbox(it) && it.channel().getKey().equals(mailbox));
    }
  }
}
