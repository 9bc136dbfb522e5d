package dev.fermata.core.sandbox;

import org.jspecify.annotations.Nullable;

/**
 * How one lane isolates programs.
 *
 * @param sandbox null only with a guard that never stops anything
 * @param maxBytes what an execution on the lane may allocate between two checkpoints
 */
public record Isolation(Guard guard, @Nullable Sandbox sandbox, long maxBytes) {
  /** For clusters in memory, whose programs are trusted. */
  public static final Isolation NONE = new Isolation(Guard.NONE, null, Long.MAX_VALUE);
}
