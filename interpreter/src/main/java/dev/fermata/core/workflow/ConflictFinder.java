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
    var sender = ledger.isInDebt() ? calls.firstSender(ledger::isNewDeed) : null;
    return sender == null || mayStillPay() ? null : beforeActing(sender);
  }

  /**
   * Returns why the run may neither send a new deed nor commit, or null if it may.
   *
   * @param sender the branch that waits for a new deed, or null if the run has returned
   */
  @Nullable Found beforeActing(@Nullable Branch sender) {
    var ledger = interpreter.ledger();
    if (ledger.isInDebt()) {
      var deeds = ledger.owed().stream().map(CallFacts::getCall).toList();
      return new Found(Conflicts.of(ledger, calls, sender), deeds);
    }
    var seal = interpreter.conversation().seal();
    return seal.forbidsActing()
        ? new Found(seal.pauseBefore(sender), List.of(seal.askForWaiver()))
        : null;
  }

  @Nullable Found beforeAsking() {
    var ledger = interpreter.ledger();
    if (interpreter.conversation().seal().forbidsActing() && !ledger.isInDebt()) {
      var sender = calls.firstSender(ledger::isNewDeed);
      if (sender != null) {
        return beforeActing(sender);
      }
    }
    var asker = calls.hasMemos() ? calls.firstSender(interpreter.forgotten()::has) : null;
    return asker == null
        ? null
        : new Found(
            Conflicts.overAForgottenQuestion(asker),
            List.of(interpreter.forgotten().askForWaiver()));
  }

  /** Timers restart and old answers come at once, so one branch can get ahead of another. */
  private boolean mayStillPay() {
    var ledger = interpreter.ledger();
    return !ledger.isOnTrial()
        && interpreter.tree().branches().stream()
            .anyMatch(
                it -> it.waitingFor != null && ledger.leadsToADebt(it.waitingFor.awaitedCall()));
  }
}
