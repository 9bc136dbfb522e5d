package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.Found;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a rewound run could go on only by a guess. {@link Conflicts} words that.
 *
 * <p>Invariant: each conflict names what to waive, and does not recur once that is waived.
 */
record ConflictFinder(Interpreter interpreter, KnownCalls calls) {
  /**
   * @param toWaive the keys of deeds, or of memos that stand for the doubt
   */
  record Found(Stop why, List<ByteString> toWaive) {}

  @Nullable Found onceAllWait() {
    var ledger = interpreter.ledger();
    var sender = ledger.isInDebt() ? senderOfANewDeed() : null;
    return sender == null || mayStillPay() ? overALateMessage() : overADebt(sender);
  }

  /** Timers restart and old answers come at once, so one branch can get ahead of another. */
  private boolean mayStillPay() {
    var ledger = interpreter.ledger();
    return !ledger.isOnTrial()
        && interpreter.tree().branches().stream()
            .anyMatch(
                it -> it.waitingFor != null && ledger.leadsToADebt(it.waitingFor.awaitedCall()));
  }

  /** The drain after a slice sends deeds too, unless a debt holds them back. */
  @Nullable Found afterASlice() {
    boolean sends =
        !interpreter.isReplaying()
            && !interpreter.ledger().isInDebt()
            && senderOfANewDeed() != null;
    return sends && !interpreter.ledger().isOnTrial() ? overALateMessage() : null;
  }

  /**
   * @param sender the branch that waits for a new deed, or null if the run has returned
   */
  Found overADebt(@Nullable Branch sender) {
    var ledger = interpreter.ledger();
    var deeds = ledger.owed().stream().map(CallFacts::getCall).toList();
    return new Found(Conflicts.of(ledger, calls, sender), deeds);
  }

  Found overALateTuple(Branch doubter) {
    return new Found(
        Conflicts.overALateTuple(doubter), List.of(interpreter.lateTuples().askForWaiver()));
  }

  /** The wait may have been the tuple's own, so no new deed may tell of its timeout. */
  @Nullable Found overAnOversight() {
    var ledger = interpreter.ledger();
    if (interpreter.isReplaying() || ledger.isInDebt() || senderOfANewDeed() == null) {
      return null;
    }
    var lateTuples = interpreter.lateTuples();
    for (var oversight : lateTuples.openOversights()) {
      boolean isJoined = interpreter.tree().find(oversight.branch()) == null;
      for (var branch : interpreter.tree().branches()) {
        if (branch.waitingFor instanceof Wait.Calling(var call, _)
            && ledger.isNewDeed(call)
            && (isJoined || branch.isWithin(oversight.branch()))) {
          return new Found(
              Conflicts.overAnOversight(branch, call), lateTuples.askForWaiverOfOversights());
        }
      }
    }
    return null;
  }

  private @Nullable Found overALateMessage() {
    var late = interpreter.mailroom().late();
    for (var message : interpreter.mailroom().undelivered()) {
      var doubter = late.doubter(message, senderOfANewDeed());
      if (doubter != null) {
        var why = Conflicts.overALateMessage(message.getEnvelope(), doubter);
        return new Found(why, List.of(late.askForWaiver(message)));
      } else if (late.holdsUpLaterOnes(message)) {
        break;
      }
    }
    return null;
  }

  private @Nullable Branch senderOfANewDeed() {
    return calls.firstSender(interpreter.ledger()::isNewDeed);
  }
}
