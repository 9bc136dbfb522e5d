package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Pattern;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rule of {@link LateTuples}, for messages. One that may be the reply to a call which a rewind
 * has cut off is held back, and so are those behind it, while that {@linkplain FollowUps follow-up}
 * is open.
 */
record LateMessages(KnownCalls calls, TimeoutLog timeouts, FollowUps followUps, LateMemos memos) {
  boolean holdsBack(Answer message) {
    return !openFollowUps(message).isEmpty();
  }

  void listening(String mailbox) {
    var pattern = Mailroom.patternOf(mailbox);
    if (timeouts.anyOn(pattern.getChannel())) {
      followUps.listening(pattern);
    }
  }

  /** A run is given the message, other than in a replay. */
  void delivering(Answer message) {
    followUps.pin(patternOf(message), message);
  }

  /**
   * Returns a branch for which holding this message back is a guess too, or null.
   *
   * @param sender a branch that is about to send a new deed, which might tell of a timeout
   */
  @Nullable Branch doubter(Answer message, Collection<Branch> branches, @Nullable Branch sender) {
    var pattern = patternOf(message);
    var missed = timeouts.of(pattern);
    for (var open : openFollowUps(message)) {
      for (var branch : branches) {
        if (branch.waitingFor instanceof Wait.Matching wait
            && wait.wants().stream().anyMatch(it -> it.channel().equals(pattern.getChannel()))
            && (wait.timer() == null
                || !missed.areFewerThan(open.lateness())
                || open.isOlderThanLastCallOf(branch, calls))) {
          return branch;
        }
      }
      if (sender != null && !missed.all().isEmpty()) {
        return sender;
      }
    }
    return null;
  }

  List<ByteString> askForWaivers(Answer message) {
    return openFollowUps(message).stream()
        .map(it -> memos.askForWaiverOfTimeout(it.lateness().getTimers()))
        .toList();
  }

  private List<FollowUps.Open> openFollowUps(Answer message) {
    return followUps.openFor(patternOf(message), message).stream()
        .filter(it -> !memos.isTimeoutWaived(it.lateness().getTimers()))
        .toList();
  }

  private static Pattern patternOf(Answer message) {
    return Mailroom.patternOf(message.getEnvelope().getMailbox());
  }
}
