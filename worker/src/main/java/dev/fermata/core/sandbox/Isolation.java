package dev.fermata.core.sandbox;

import org.jspecify.annotations.Nullable;

/**
 * How one lane isolates programs.
 *
 * @param sandbox null only with a guard that never stops anything
 * @param maxBytes what an execution on the lane may allocate between two checkpoints
 * @param maxCheckpointBytes the largest checkpoint that a run may store in pieces
 */
public record Isolation(
    Guard guard, @Nullable Sandbox sandbox, long maxBytes, long maxCheckpointBytes) {
  /** For clusters in memory, whose programs are trusted. */
  public static final Isolation NONE = new Isolation(Guard.NONE, null, Long.MAX_VALUE);

  /** For a lane whose heap has room for any checkpoint. */
  public Isolation(Guard guard, @Nullable Sandbox sandbox, long maxBytes) {
    this(guard, sandbox, maxBytes, Long.MAX_VALUE);
  }
}
