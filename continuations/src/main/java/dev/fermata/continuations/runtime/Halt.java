package dev.fermata.continuations.runtime;

/**
 * Ends a run at once. No {@code catch} of the program sees it and no {@code finally} runs, so it
 * arrives at whoever called {@link Continuation#run}. A host may extend it for its own purposes.
 */
public class Halt extends Error {
  private static final long serialVersionUID = 1;

  public Halt(String message) {
    super(message, null, false, false);
  }

  /** Halts with a message that starts at the program's current file and line. */
  public static Halt here(String message) {
    return new Halt(Location.here() + ": " + message);
  }
}
