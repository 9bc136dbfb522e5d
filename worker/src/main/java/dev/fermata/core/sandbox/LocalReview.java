package dev.fermata.core.sandbox;

import dev.fermata.core.schema.Found;
import dev.fermata.core.workflow.Pause;
import dev.fermata.core.workflow.Review;

/** A review on the lane. It calls the user's code, so it is guarded. */
record LocalReview(Review review, Supervision supervision) implements ReviewHandle {
  @Override
  public Pause run(long wallMillis) {
    return supervision.guarded(() -> review.run(wallMillis, supervision::shouldYield));
  }

  @Override
  public void found(Found found) {
    supervision.usage.add(0, found.getSerializedSize()); // The review keeps the page.
    review.found(found);
  }
}
