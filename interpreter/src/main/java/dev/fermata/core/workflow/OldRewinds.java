package dev.fermata.core.workflow;

import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.ConversationState;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.journal.TranscriptHead;

/**
 * Reads what releases before format 11 have stored about a workflow's rewinds. If its run was still
 * catching up with an earlier one, every reply is in doubt until an operator waives that. Those
 * releases gave a rewound run its old replies, so one that has had any cannot commit without a
 * waiver either.
 */
record OldRewinds(Interpreter interpreter, JournalTail journal) {
  /** The replay must have ended. */
  void convert(ConversationState.Builder state, boolean hasRewinds) {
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
    // The releases before format 10 kept nothing of the reports that they cut off, or of the order
    // of the calls.
    boolean isUnknown =
        memo == null
            && hasRewinds
            && !interpreter.start().getKeepsTranscript()
            && (interpreter.program().mayReport() || interpreter.outputs().hasSeveralCalls());
    // A checkpoint hides the replies before it.
    boolean hasCheckpoint = journal.sinceCheckpoint() < journal.length();
    boolean hasOldReply = hasRewinds && (state.getRepliesCount() > 0 || hasCheckpoint);
    if (isUnknown
        || hasOldReply
        || isBehind(head)
        || calls.facts().stream().anyMatch(it -> isUnsaid(it, head))) {
      state
          .getDoubtBuilder()
          .setLasting(true)
          .setKnowsDataChannels(true)
          .setHasOldReply(hasOldReply);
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
