package dev.fermata.core.workflow;

import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.ConversationState;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.journal.TranscriptHead;

/**
 * Reads what releases before format 11 have stored about a workflow's rewinds. If its run was still
 * catching up with an earlier one, every reply is in doubt until an operator waives that.
 */
record OldRewinds(Interpreter interpreter, JournalTail journal) {
  /**
   * The replay must have ended.
   *
   * @param mayHaveOlderRewinds whether a release before format 10 may have rewound the workflow
   */
  void convert(ConversationState.Builder state, boolean mayHaveOlderRewinds) {
    var calls = interpreter.calls();
    var memo =
        calls.hasMemos()
            ? calls.answerTo(Keys.lasting(interpreter.start().getSecret(), "transcript", 0))
            : null;
    var head =
        memo == null
            ? TranscriptHead.getDefaultInstance()
            : Stored.parse(TranscriptHead.parser(), memo.getBody().toByteArray());
    state.setReplyWaivers(head.getWaivers());
    // Those releases kept nothing of the reports that they cut off, or of the order of the calls.
    boolean isUnknown =
        memo == null
            && mayHaveOlderRewinds
            && (interpreter.program().mayReport() || interpreter.outputs().hasSeveralCalls());
    if (isUnknown || isBehind(head) || calls.facts().stream().anyMatch(it -> isUnsaid(it, head))) {
      state.getDoubtBuilder().setLasting(true).setKnowsDataChannels(true);
    }
  }

  private boolean isBehind(TranscriptHead head) {
    return journal.length() < head.getEvents()
        || head.getOldLines() + head.getLostTimeouts() > 0
        || head.getOwedReportsCount() + head.getOwedWaitsCount() > 0
        || head.getLacksOlderTimers()
        || head.hasMisplacedAt();
  }

  /** Whether only an earlier run has made this call, and a reply may be for it. */
  private boolean isUnsaid(CallFacts call, TranscriptHead head) {
    return call.getKind() != Intent.Kind.TIMER
        && !call.getWaived()
        && !interpreter.calls().isUsed(call.getCall())
        && !head.getExcusedCallsList().contains(call.getIdentity());
  }
}
