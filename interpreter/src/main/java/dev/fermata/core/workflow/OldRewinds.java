package dev.fermata.core.workflow;

import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.ConversationState;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.journal.TranscriptHead;

/**
 * Reads what earlier releases have stored about a workflow's rewinds. None has kept what a {@link
 * Seal} needs, so a workflow whose replies may be for an earlier run is sealed at the lowest
 * position. The releases before format 11 gave a rewound run its old replies, so one that has had
 * any cannot commit without a waiver either.
 */
record OldRewinds(Interpreter interpreter, JournalTail journal) {
  /** The replay must have ended. */
  void convert(ConversationState.Builder state, Conversation.Inherited inherited) {
    var conversation = interpreter.conversation();
    if (state.hasDoubt()) {
      conversation.seal().setAtTheStart(state.getDoubt().getHasOldReply());
      state.clearDoubt();
    } else if (inherited.state() != null) {
      if (inherited.hasRewinds() && !inherited.state().hasLastRenewal() && mayHaveCutAGet(state)) {
        conversation.seal().setAtTheStart(false);
      }
    } else {
      var head = transcript();
      state.setReplyWaivers(head.getWaivers());
      // A checkpoint hides the replies before it.
      boolean hasCheckpoint = journal.sinceCheckpoint() < journal.length();
      boolean hasOldReply = inherited.hasRewinds() && (state.getHeardUntil() > 0 || hasCheckpoint);
      if (hasOldReply
          || (inherited.hasRewinds() && mayHaveConversed())
          || isBehind(head)
          || interpreter.calls().facts().stream().anyMatch(it -> isUnsaid(it, head))) {
        conversation.seal().setAtTheStart(hasOldReply);
        conversation.oldCalls.note(false);
      }
    }
  }

  /** Format 11 took a GET for no output. So it left those out of its hash, and cut them freely. */
  private boolean mayHaveCutAGet(ConversationState.Builder state) {
    var calls = interpreter.calls();
    boolean saysMore = interpreter.outputs().hash() != state.getSaid();
    return calls.facts().stream()
        .anyMatch(it -> it.getQuestion() && (saysMore || !calls.isUsed(it.getCall())));
  }

  private TranscriptHead transcript() {
    var calls = interpreter.calls();
    var memo =
        calls.hasMemos()
            ? calls.answerTo(Keys.lasting(interpreter.start().getSecret(), "transcript", 0))
            : null;
    return memo == null
        ? TranscriptHead.getDefaultInstance()
        : Stored.parse(TranscriptHead.parser(), memo.getBody().toByteArray());
  }

  /** Whether any run may have had an output or a message. Nothing says on which side of a cut. */
  private boolean mayHaveConversed() {
    var calls = interpreter.calls();
    return interpreter.program().mayReport()
        || !calls.mailboxes().isEmpty()
        || calls.facts().stream()
            .anyMatch(it -> it.getKind() != Intent.Kind.TIMER && it.getKind() != Intent.Kind.MEMO);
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
