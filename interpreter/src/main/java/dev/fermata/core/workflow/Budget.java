package dev.fermata.core.workflow;

import dev.fermata.continuations.runtime.Location;
import dev.fermata.core.tuple.Labels;
import dev.fermata.core.tuple.Limits;

/** The limits on one workflow, so that a runaway harms no other. They are counts, never times. */
public enum Budget {
  EVENTS(2_000_000, "waits", "Look for an endless loop, or go on in another workflow."),
  /** Computation, as {@link Interpreter#computeUnits} counts it. */
  COMPUTATION(1_000_000, "units of computing (some seconds)", "Move heavy work to a service."),
  BRANCHES(10_000, "branches that are not joined", "Fork them in batches."),
  CALLS(20_000, "calls, timers, peeks and readings of the clock", "Go on in another workflow."),
  /** Their home keeps them all, since a released key must never be sent again. */
  PREPARES(5_000, "prepares in all its runs", "Keep what often changes out of their requests."),
  /** After-commit calls and starts. */
  COMMIT_ACTIONS(
      1_000, "calls and starts that wait for its commit", "Let those workflows start the rest."),
  COMMIT_ACTION_BYTES(4 << 20, "bytes of calls and starts that wait for its commit", "Send less."),
  UNSENT_BYTES(8 << 20, "bytes of requests that are open at once", "Call in batches."),
  ANSWER_BYTES(
      Limits.MAX_ANSWER_BYTES,
      "bytes of outside answers and peeked tuples",
      "Have services answer with a reference."),
  PEEK_BYTES(1 << 20, "bytes of tuples in one peek", "Ask for fewer."),
  OBSERVED_BYTES(128 << 20, "bytes of matched tuples in its journal", "Read less, or less often."),
  TUPLE_BYTES(
      8 << 20, "bytes of tuples and read conditions", "Split the work among several workflows."),
  LABELS(Labels.MAX_COUNT, "labels", "Label only what clients search by."),
  PATCHES(256, "names of patches", "Give each place in the code one name."),
  PROGRESS_BYTES(4 << 10, "bytes of progress", "Publish a summary."),
  MESSAGE_BYTES(1 << 20, "bytes in one request, input or result", "Send a reference instead.");

  /** The steps, of about one bytecode instruction each, in a unit of {@link #COMPUTATION}. */
  public static final int FUEL_PER_COMPUTE_UNIT = 20_000;

  private final long most;
  private final String what;
  private final String advice;

  Budget(long most, String what, String advice) {
    this.most = most;
    this.what = what;
    this.advice = advice;
  }

  public long most() {
    return most;
  }

  /** Checks a limit while the program runs, and takes the location from the stack. */
  void check(long used) {
    if (used > most) {
      throw exceeded(Location.here());
    }
  }

  void check(long used, Branch where) {
    if (used > most) {
      throw exceeded(where.location());
    }
  }

  Stop exceeded(Location where) {
    return new Stop(
        Stop.HALTED,
        "%s: a workflow may have %d %s at most. %s".formatted(where, most, what, advice));
  }
}
