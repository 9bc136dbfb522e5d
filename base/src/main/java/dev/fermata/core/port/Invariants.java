package dev.fermata.core.port;

/** Checks that are always on. A broken invariant stops the node before the damage spreads. */
public final class Invariants {
  private Invariants() {}

  /** Thrown out of a loop's task, which ends the process or fails the simulation. */
  public static final class Broken extends Error {
    public Broken(String message) {
      super(message);
    }

    public Broken(String message, Throwable cause) {
      super(message, cause);
    }
  }

  public static void invariant(boolean holds, String what, Object... subjects) {
    if (!holds) {
      throw new Broken(what.formatted(subjects));
    }
  }
}
