package dev.fermata.core.home.state;

import dev.fermata.core.home.state.CallQueue.Section;
import dev.fermata.core.schema.DeliveryState.Stage;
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
