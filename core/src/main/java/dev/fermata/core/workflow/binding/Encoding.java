package dev.fermata.core.workflow.binding;

import dev.fermata.continuations.library.Edition;
import dev.fermata.core.schema.Start;

/**
 * A version of the rules by which values become JSON. Call keys and journal digests are hashes of
 * that JSON, so a workflow keeps the version that it started with, also when it is migrated.
 */
public enum Encoding {
  /**
   * Drops a decimal's trailing zeros, writes sets in iteration order, ignores annotations of JSON
   * libraries, and does not name the variant of a sealed type.
   */
  V0,
  /** Every supported value is decoded as a value equal to itself. */
  V1,
  /**
   * Writes the same JSON. Its matches see a tuple as the program would read it, its text is never
   * searched for identity hashes, and its checkpoints have more shapes.
   */
  V2,

  /** Writes the same JSON. Its program gets the third edition of the stand-ins for the JDK. */
  V3;

  public static final Encoding LATEST = V3;

  public static Encoding of(Start start) {
    return switch (start.getEncoding()) {
      case 0 -> V0;
      case 1 -> V1;
      case 2 -> V2;
      case 3 -> V3;
      default -> throw new IllegalStateException("the workflow was started by a newer version");
    };
  }

  /** What a {@link Start} records. */
  public int number() {
    return ordinal();
  }

  public Edition edition() {
    return switch (this) {
      case V0, V1 -> Edition.FIRST;
      case V2 -> Edition.SECOND;
      case V3 -> Edition.THIRD;
    };
  }

  public boolean isAtLeast(Encoding other) {
    return compareTo(other) >= 0;
  }
}
