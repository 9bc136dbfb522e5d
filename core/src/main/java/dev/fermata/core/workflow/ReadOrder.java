package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.journal.MatchNote;

/**
 * Keeps a match that had to wait in its place among the answers. After a rewind its tuple may be
 * there at once, and it would then win a race that it had lost. So it reads only after the answers
 * that came before its end, and, if it was cancelled, after the other matches too.
 */
final class ReadOrder {
  /** When a branch may read the space. */
  enum Turn {
    NOW,
    AFTER_OTHER_READS,
    LAST,
    AFTER_THE_NEXT_ANSWER
  }

  private final KnownCalls calls;
  private final Notes notes;
  private final Names names;
  private final CutOffCalls cutOffCalls;

  ReadOrder(KnownCalls calls, Names names, CutOffCalls cutOffCalls) {
    this.cutOffCalls = cutOffCalls;
    this.calls = calls;
    this.notes = calls.notes();
    this.names = names;
  }

  void parked(Branch branch, Wait.Matching matching) {
    branch.answerBeforeWait = names.lastAnswer;
    branch.hasLooked = false;
    branch.earlierWait = isNoted(matching) ? notes.match(identity(branch, matching)) : null;
  }

  /** Notes how a wait for the space ended, unless it ended at once, as it did before. */
  void unparked(Branch branch, Wait.Matching matching, boolean cancelled) {
    boolean waited = !names.lastAnswer.equals(branch.answerBeforeWait);
    if (isNoted(matching) && (waited || cancelled || branch.earlierWait != null)) {
      names.derivesKey(branch);
      var note =
          MatchNote.newBuilder().setMatch(identity(branch, matching)).setCancelled(cancelled);
      note.setAfterARead(cancelled && notes.isFull() && cutOffCalls.winners().afterARead);
      notes.add(note.setAfter(waited ? names.lastAnswer : ByteString.EMPTY).build());
    }
    branch.earlierWait = null;
    branch.waitsForSpace += matching.blocking() ? 1 : 0;
  }

  /**
   * @param nextAnswer the place of the next answer that can be delivered, in the order of answers
   */
  Turn turnOf(Branch branch, int nextAnswer) {
    var earlier = branch.earlierWait;
    if (earlier == null || (earlier.getAfter().isEmpty() && !earlier.getCancelled())) {
      return Turn.NOW;
    }
    boolean behind =
        !earlier.getAfter().isEmpty()
            && nextAnswer != Integer.MAX_VALUE
            && nextAnswer <= calls.answeredAs(earlier.getAfter());
    if (behind
        || cutOffCalls.lostToARunningTimer(earlier)
        || cutOffCalls.winners().outrun(branch, earlier)) {
      return Turn.AFTER_THE_NEXT_ANSWER;
    }
    return earlier.getCancelled() ? Turn.LAST : Turn.AFTER_OTHER_READS;
  }

  /** Whether the branch is held back for its parent, and has yet to look for its tuple. */
  boolean mustLook(Branch branch) {
    var earlier = branch.earlierWait;
    return earlier != null
        && !branch.hasLooked
        && cutOffCalls.winners().waitsOnlyForItsParent(branch, earlier);
  }

  /** Its tuple is not there, so one that comes is news, and no longer part of the old race. */
  void foundNothing(Branch branch, Wait.Matching matching) {
    branch.earlierWait = MatchNote.newBuilder().setMatch(identity(branch, matching)).build();
    notes.add(branch.earlierWait);
  }

  private boolean isNoted(Wait.Matching matching) {
    return notes.isEnabled() && matching.blocking() && !matching.asked().isEmpty();
  }

  private static long identity(Branch branch, Wait.Matching matching) {
    return Keys.mix(Keys.mix(branch.path, branch.waitsForSpace), matching.event().getDigest());
  }
}
