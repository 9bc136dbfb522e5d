package dev.fermata.core.home.state;

import dev.fermata.core.schema.DeliveryState.Stage;

/**
 * What the deliveries of one workflow share. It counts their stages, since every command asks
 * whether any is being sent or is withheld.
 */
final class Outbox {
  final CallQueue queue;
  final String workflow;
  private int sending;
  private int failed;

  Outbox(CallQueue queue, String workflow) {
    this.queue = queue;
    this.workflow = workflow;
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

  private void count(Stage stage, int change) {
    sending += stage == Stage.SENDING ? change : 0;
    failed += stage == Stage.FAILED ? change : 0;
  }
}
