package dev.fermata.core.workflow;

import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.Line;
import dev.fermata.core.workflow.matching.Want;
import org.jspecify.annotations.Nullable;

/**
 * The rule of replies. Every input passes here before it takes effect, whoever has chosen it, and
 * so gets its line in the {@link Transcript}.
 *
 * <p>A <em>reply</em> is a message, a committed tuple that a wait gets by a pattern that names the
 * workflow, or one that it takes from a channel on which a rewind has undone a timeout. All other
 * tuples are data.
 *
 * <p>Invariant: without a waiver, a reply reaches only a run that has repeated all calls, reports,
 * timers and replies that came before it. An old reply goes to the wait that it had.
 */
final class ReplyCheck {
  /**
   * Why the run cannot go on.
   *
   * @param isOld whether an earlier run has had the reply
   * @param waiter the branch whose input was refused, or null for a message
   */
  record Doubt(Line reply, boolean isOld, @Nullable Branch waiter) {}

  private final Interpreter interpreter;
  private final Transcript transcript;
  private final OldLines old;
  private final Inputs inputs;
  private @Nullable Doubt doubt;
  private boolean hasRefusedAWait;

  ReplyCheck(Interpreter interpreter) {
    this.interpreter = interpreter;
    transcript = interpreter.transcript();
    old = transcript.old();
    inputs = interpreter.inputs();
  }

  /** Null until an input has been refused. */
  @Nullable Doubt doubt() {
    return doubt;
  }

  /**
   * Whether the refused input may wait, since the run only lacks the data of a match that it
   * repeats. It is judged when that goes on. A new timeout cannot wait, as it may end the match.
   */
  boolean canPutOffTheDoubt() {
    return !hasRefusedAWait
        && !interpreter.ledger().isOnTrial()
        && old.find(this::isBlockedAt) >= 0
        && interpreter.calls().deliverable().first(this::isANewTimeout) == null;
  }

  private boolean isBlockedAt(Line line) {
    var reader = line.getAlternative() > 0 && !old.isReply(line) ? inputs.waiterFor(line) : null;
    return reader != null
        && reader.blockedOn != null
        && !reader.hasPassedOver
        && inputs.repeats(line, reader);
  }

  private boolean isANewTimeout(KnownCall call) {
    var waiter = call.waiter;
    return call.isTimer()
        && waiter != null
        && (old.find(it -> it.getWait() == waiter.waitName && isBlockedAt(it)) >= 0
            || !old.hasATimerOf(waiter.waitName, waiter.path));
  }

  /** Whether the branch may begin its wait, which could get a reply that is already there. */
  boolean admitsTheWaitOf(Branch branch) {
    var reply = transcript.begins(branch);
    if (reply != null) {
      doubt = new Doubt(reply, false, branch);
      hasRefusedAWait = true;
    }
    return reply == null;
  }

  /** Whether the branch may have its call's answer, or the firing of its timer. */
  boolean admits(Branch branch, Intent call) {
    var line = inputs.ofAnswer(branch, call);
    transcript.answered(call);
    if (interpreter.isReplaying()) {
      return replay(line);
    } else if (line.getKind() == Line.Kind.TIMER) {
      return repeatOrDepart(old.find(it -> isAt(it, line, branch)), line, branch);
    } else if (old.has(call.getCall())) {
      return repeatOrDepart(old.find(it -> it.getCall().equals(call.getCall())), line, branch);
    }
    return add(line);
  }

  boolean admits(Answer message) {
    var line = inputs.ofMessage(message);
    if (interpreter.isReplaying()) {
      return replay(line);
    }
    int index = old.find(it -> it.getCall().equals(line.getCall()) && inputs.repeats(it, null));
    return repeatOrDepart(index, line, null);
  }

  /** Whether a match on the space may end with this finding. */
  boolean admits(Branch branch, Wait.Matching match, Finding finding) {
    if (!Inputs.listens(match)) {
      return admitsALook(branch, match, finding);
    }

    var line = lineOf(branch, match, finding);
    if (interpreter.isReplaying()) {
      return replay(line);
    }
    int index = indexOfMatch(line, branch);
    var earlier = index < 0 ? null : old.get(index);
    if (earlier != null && Inputs.areAlike(earlier, line)) {
      return repeat(index, line);
    } else if (earlier != null && undoesATimeout(earlier, line) && transcript.wasBehind()) {
      doubt = new Doubt(line, false, branch);
      return false;
    } else if (earlier != null && hasLostItsTuples(earlier, line) && mayReplace(earlier, line)) {
      return repeat(index, line);
    } else if (old.isReply(line)
        || old.losesAReplyTo(line)
        || (earlier != null && old.isBinding(earlier))) {
      return depart(line, branch);
    }
    if (earlier != null) {
      return repeat(index, line);
    }
    transcript.listen();
    return add(line);
  }

  /** After any output, what a wait takes in place of its timeout is a reply, whatever it names. */
  private boolean undoesATimeout(Line earlier, Line line) {
    boolean takes = line.getPicksList().stream().anyMatch(it -> it.getTaken() > 0);
    return earlier.getTurnedFalse()
        && earlier.getAlternative() == 0
        && (old.isReply(line) || (takes && line.getOutputs() != 0));
  }

  /** A rewind goes only to the first match that has turned false, and later ones may have too. */
  private static boolean hasLostItsTuples(Line earlier, Line line) {
    return earlier.getTurnedFalse()
        || (line.getAlternative() > 0
            && line.getAlternative() == earlier.getAlternative()
            && line.getOutputs() == earlier.getOutputs());
  }

  /** A match that does not wait needs no line, but must not take an old reply from its wait. */
  private boolean admitsALook(Branch branch, Wait.Matching match, Finding finding) {
    inputs.looks++;
    if (interpreter.isReplaying() || !old.hasReplies()) {
      return true;
    }
    var line = lineOf(branch, match, finding);
    return !old.losesAReplyTo(line) || depart(line, branch);
  }

  private boolean repeatOrDepart(int index, Line line, @Nullable Branch waiter) {
    return index >= 0 ? repeat(index, line) : depart(line, waiter);
  }

  /** Admits an input that is not the next old one, unless a reply might go astray. */
  private boolean depart(Line line, @Nullable Branch waiter) {
    if (old.hasReplies()) {
      doubt = new Doubt(old.firstReply(), true, waiter);
      return false;
    }
    if (old.isReply(line) && transcript.isBehindFor(line)) {
      doubt = new Doubt(line, false, waiter);
      return false;
    }
    transcript.depart();
    transcript.listen();
    return add(line);
  }

  /**
   * Whether the branch is at the wait of an old line. Before a reply, all else must be the same.
   */
  private boolean isAt(Line earlier, Line line, Branch branch) {
    return earlier.getKind() == line.getKind()
        && earlier.getWait() == line.getWait()
        && branch.equals(inputs.waiterFor(earlier))
        && (!old.isBinding(earlier) || !old.hasReplies() || inputs.repeats(earlier, branch));
  }

  /**
   * Returns the index of a match's old line, or -1. Equal choices in a row are one question, so the
   * one that has turned false may have what a later one had.
   */
  private int indexOfMatch(Line line, Branch branch) {
    int own = old.find(it -> isAt(it, line, branch));
    if (own >= 0 && old.get(own).getTurnedFalse() && old.get(own).getAlternative() > 0) {
      for (int i = own; i < old.size() && isSameQuestion(old.get(i), old.get(own)); i++) {
        if (Inputs.areAlike(old.get(i), line)
            && line.getAlternative() < old.get(own).getAlternative()) {
          return i;
        }
      }
    }
    return own;
  }

  private static boolean isSameQuestion(Line one, Line other) {
    return one.getKind() == other.getKind()
        && one.getWait() == other.getWait()
        && one.getPath() == other.getPath()
        && one.getOutputs() == other.getOutputs();
  }

  /** Whether a match that has turned false may have this instead, and its run go on as before. */
  private boolean mayReplace(Line earlier, Line line) {
    if (earlier.getAlternative() == 0) {
      // A copy that no wait has taken by the end goes to the last one that timed out.
      return line.getPicksList().stream()
          .allMatch(it -> it.getTaken() == 0 || it.getLeft() >= old.copiesOf(it.getTuple()));
    }
    // What is taken before any output, or is left over at the end, answers no open question.
    return !old.losesAReplyTo(line)
        && (line.getPicksList().stream().allMatch(it -> it.getTaken() == 0)
            || line.getOutputs() == 0
            || transcript.hadEnded()
            || !transcript.isBehindFor(line));
  }

  private Line lineOf(Branch branch, Wait.Matching match, Finding finding) {
    if (transcript.lacksATimeout()) {
      match.wants().stream().map(Want::channel).forEach(transcript::recallTimeoutsOn);
    }
    var line = inputs.ofMatch(branch, match, finding);
    return line.getPicksCount() == 0 && (match.hasExpired() || transcript.followsATimer())
        ? line.toBuilder().addAllMissed(Inputs.channelsOf(match)).build()
        : line;
  }

  private boolean repeat(int index, Line line) {
    transcript.repeat(index, line);
    return true;
  }

  private boolean replay(Line line) {
    transcript.replay(line);
    return true;
  }

  private boolean add(Line line) {
    transcript.add(line);
    return true;
  }
}
