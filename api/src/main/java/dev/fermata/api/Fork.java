package dev.fermata.api;

/** A branch, as whoever forked it sees it. */
public interface Fork<T> {
  /** What a branch does. It gets a copy of all that the lambda captures. */
  @FunctionalInterface
  interface Task<T> {
    /** Runs the branch, with its own flow, and returns its result. */
    T run(Flow branch);
  }

  /** A task without a result. */
  @FunctionalInterface
  interface Action {
    /** Runs the branch, with its own flow. */
    void run(Flow branch);
  }

  /** A task for each of several items. */
  @FunctionalInterface
  interface Each<I, T> {
    /** Runs the branch for one item, and returns its result. */
    T run(Flow branch, I item);
  }

  /** What a match finds once the branch has ended. */
  record Ended() {}

  /**
   * A part of a join or a choice that matches once the branch has returned, thrown or been
   * cancelled. It does not join the branch, but {@link #join} then returns at once.
   */
  Match.Want<Ended> ended();

  /** Waits for the branch to end, and returns its result or throws what it threw. */
  @Waits
  T join();

  /**
   * Stops the branch and its own branches where they are, without running their {@code finally}
   * blocks, and drops what they staged. Does nothing once the branch has been joined.
   */
  void cancel();
}
