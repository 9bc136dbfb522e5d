package dev.fermata.core.workflow;

import org.jspecify.annotations.Nullable;

/** How a wait or a whole branch ends. */
public sealed interface Reply {
  Reply NOTHING = new Value(null);
  Reply CANCELLED = new Cancelled();

  record Value(@Nullable Object value) implements Reply {}

  /**
   * @param where the line that threw, noted at once since a checkpoint keeps no stack trace
   */
  record Failure(Throwable exception, String where) implements Reply {}

  record Cancelled() implements Reply {}
}
