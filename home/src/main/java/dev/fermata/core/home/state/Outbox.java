package dev.fermata.core.home.state;

import dev.fermata.core.home.state.CallQueue.Section;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.DeliveryState.Stage;
import dev.fermata.core.service.Retries;
import org.jspecify.annotations.Nullable;

/**
 * What the deliveries of one workflow share. It keeps them in the {@link CallQueue}, and counts
 * their stages, since every command asks whether any is being sent or is withheld.
 */
final class Outbox {
  private final CallQueue queue;
  final String workflow;
  private int sending;
  private int failed;

  Outbox(CallQueue queue, String workflow) {
    this.queue = queue;
    this.workflow = workflow;
  }

  CallQueue.Listener listener() {
    return queue.listener;
  }

  /** Follows a change of the call's stage. */
  void enter(Delivery call) {
    var section = sectionOf(call);
    if (section != null) {
      queue.add(section, call.intent.getService(), call.due(), workflow, call);
    }
    if (call.isRefusedForNow()) {
      queue.add(refusedSectionOf(call), call.intent.getService(), call.due(), workflow, call);
    }
  }

  /** Precedes one. */
  void leave(Delivery call) {
    var section = sectionOf(call);
    if (section != null) {
      queue.remove(section, call.intent.getService(), call.due(), workflow, call.call);
    }
    if (call.isRefusedForNow()) {
      queue.remove(
          refusedSectionOf(call), call.intent.getService(), call.due(), workflow, call.call);
    }
  }

  /**
   * Tells the leader what the end of a call, which was at that stage before, says of its service.
   */
  void closed(Delivery call, Stage before, Answer answer, long tookMillis) {
    var service = call.intent.getService();
    var kind = answer.getKind();
    if (before == Stage.SENDING && kind == Answer.Kind.VALUE) {
      listener().succeeded(service, tookMillis);
      if (call.isVote()) {
        listener().votedYes(service, call.call);
      }
    } else if ((kind == Answer.Kind.FAILED || kind == Answer.Kind.LOST) && before != Stage.FAILED) {
      boolean unavailable = kind == Answer.Kind.LOST || Retries.isTransient(answer.getStatus());
      listener().failed(call.report(), before == Stage.SENDING && unavailable);
    } else if (before == Stage.SENDING && kind == Answer.Kind.TIMED_OUT) {
      var unanswered = call.report().toBuilder().setFailedAttempts(call.past().failures() + 1);
      listener().failed(unanswered.setLastError("no response within its timeout").build(), true);
    } else if (before == Stage.WAITING && kind == Answer.Kind.CANCELLED) {
      listener().cancelled(service);
    }
  }

  void moved(Stage from, Stage to) {
    count(from, -1);
    count(to, 1);
  }

  boolean isSending() {
    return sending > 0;
  }

  boolean hasFailed() {
    return failed > 0;
  }

  void clear() {
    sending = failed = 0;
  }

  private static @Nullable Section sectionOf(Delivery call) {
    if (call.generation() == 0) {
      return null;
    }
    return switch (call.stage()) {
      case WAITING -> call.past().waitingSection(call.intent);
      case SENDING -> call.isDetached() ? Section.DETACHED_SENDING : Section.SENDING;
      case FAILED -> call.isDetached() ? Section.DETACHED_FAILED : null;
      case CLOSED -> call.isVote() && call.past().state().getVoted() ? Section.VOTED : null;
      case ACCEPTED -> call.isDetached() || call.sentAt() == 0 ? null : Section.ACCEPTED;
      case UNRECOGNIZED -> null;
    };
  }

  private static Section refusedSectionOf(Delivery call) {
    return call.intent.getWaitsApart() ? Section.ENDING_REFUSED : Section.DETACHED_REFUSED;
  }

  private void count(Stage stage, int change) {
    sending += stage == Stage.SENDING ? change : 0;
    failed += stage == Stage.FAILED ? change : 0;
  }
}
