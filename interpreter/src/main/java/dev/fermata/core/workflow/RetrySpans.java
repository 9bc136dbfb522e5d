package dev.fermata.core.workflow;

import dev.fermata.core.schema.ConversationState;
import dev.fermata.core.schema.Position;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.core.workflow.matching.Dates;

/**
 * The stretches of the serial order in which a reply was given for other data than the run has.
 * Each begins before the first thing that a retry has unsaid, and ends where that retry has last
 * read something new.
 *
 * <p>Invariant: until a waiver, a position that is in a span stays in one.
 */
record RetrySpans(ConversationState.Builder state) {
  boolean exist() {
    return state.getDoubt().hasRetriedAt() || state.getDoubt().getEarlierRetriesCount() > 0;
  }

  boolean mayHold(Dates reply) {
    var doubt = state.getDoubt();
    return (doubt.hasRetriedAt() && reply.mayLieBetween(doubt.getSaidAfter(), doubt.getRetriedAt()))
        || earlierOnesMayHold(reply);
  }

  /** The same without the span of the last retry. */
  boolean earlierOnesMayHold(Dates reply) {
    return state.getDoubt().getEarlierRetriesList().stream()
        .anyMatch(it -> reply.mayLieBetween(it.getFrom(), it.getUntil()));
  }

  /**
   * @param wasBehind whether the run that is cut had yet to catch up, so that its span goes on
   */
  void open(Position saidAfter, boolean wasBehind) {
    var doubt = state.getDoubtBuilder();
    if (wasBehind) {
      doubt.setSaidAfter(SerialOrder.earlier(doubt.getSaidAfter(), saidAfter));
      return;
    }
    if (doubt.hasRetriedAt()) {
      boolean isFull = doubt.getEarlierRetriesCount() == Conversation.REMEMBERED;
      var span =
          isFull // Two become one, which can only cause a pause.
              ? doubt.getEarlierRetriesBuilder(Conversation.REMEMBERED - 1)
              : doubt.addEarlierRetriesBuilder().setFrom(doubt.getSaidAfter());
      span.setFrom(SerialOrder.earlier(span.getFrom(), doubt.getSaidAfter()));
      span.setUntil(SerialOrder.later(span.getUntil(), doubt.getRetriedAt()));
    }
    doubt.setSaidAfter(saidAfter).clearRetriedAt();
  }

  void closeAt(Position retriedAt) {
    var doubt = state.getDoubtBuilder();
    doubt.setRetriedAt(SerialOrder.later(doubt.getRetriedAt(), retriedAt));
  }

  /** A cut without a review has no span, since its run must read the same. */
  void extendTo(Position position) {
    if (state.getDoubt().hasRetriedAt()) {
      closeAt(position);
    }
  }
}
