package dev.fermata.core.workflow;

import dev.fermata.continuations.codec.UnsavableException;
import dev.fermata.continuations.runtime.Continuation;
import dev.fermata.continuations.runtime.Halt;
import dev.fermata.continuations.runtime.Location;
import dev.fermata.continuations.runtime.Step;
import dev.fermata.continuations.runtime.Thrown;
import dev.fermata.core.schema.Ending;
import org.jspecify.annotations.Nullable;

/** Aborts the whole workflow, past any {@code catch} or {@code finally} of its program. */
public final class Stop extends Halt {
  private static final long serialVersionUID = 1;
  private static final int MAX_REASON_CHARS = 200;
  static final int MAX_DETAIL_CHARS = 4_000;

  /** An exception was not handled. */
  public static final String FAILED = "failed";

  /** The program ran out of its budget, or broke a rule that can only be checked at run time. */
  public static final String HALTED = "halted";

  /**
   * It has long held what cannot be saved, or needs a copy of such an exception. Always a pause.
   */
  static final String UNSAVABLE = "unsavable";

  /** Its program has a constant that all its workflows could change. Always a pause. */
  static final String SHARED_STATE = "shared-state";

  /** It would make a once call that a proxy may repeat. Always a pause. */
  static final String REPEATABLE_METHOD = "repeatable-method";

  /** A match would leave out a tuple that its record cannot read. Always a pause. */
  static final String MALFORMED_TUPLE = "malformed-tuple";

  static final String DEADLOCK = "deadlock";
  static final String DIVERGED = "diverged";

  /** A branch was dropped whose staged effects a sibling had relied on. */
  static final String ENTANGLED = "entangled";

  /** Its puts would erase a field of a tuple that its program does not know. */
  static final String UNKNOWN_FIELD = "unknown-field";

  private final String reason;
  private final String detail;
  private Ending.Cause cause;
  private boolean intended;
  private boolean onlyUncopyable;

  public Stop(String reason, String detail) {
    super(detail);
    this.reason = reason;
    this.detail = detail;
    this.cause =
        switch (reason) {
          case Program.RESERVED -> Ending.Cause.COPIES_RESERVED;
          case Transaction.NO_MATCH -> Ending.Cause.NO_MATCH;
          case DIVERGED -> Ending.Cause.DIVERGED;
          default -> Ending.Cause.OTHER_CAUSE;
        };
  }

  /** The abort that a program asks for, which is an outcome and not a failure. */
  static Stop intended(String reason) {
    var stop = new Stop(reason, "");
    stop.cause = Ending.Cause.INTENDED; // Its reason may read like one of the runtime's.
    stop.intended = true;
    return stop;
  }

  /** A refusal is an outcome too, so it pauses nothing. */
  static Stop reserved(Location where) {
    var stop =
        new Stop(
            Program.RESERVED,
            where + ": Others have reserved what it takes. Nothing was committed.");
    stop.intended = true;
    return stop;
  }

  static Stop uncopyable(UnsavableException why) {
    var stop = new Stop(HALTED, String.valueOf(why.getMessage()));
    stop.onlyUncopyable = !why.hasChangedObjects();
    return stop;
  }

  /** Whether a copy has failed and changed nothing, so that one who can do without it may go on. */
  boolean isOnlyUncopyable() {
    return onlyUncopyable;
  }

  static Stop of(Halt halt) {
    return halt instanceof Stop stop ? stop : new Stop(HALTED, String.valueOf(halt.getMessage()));
  }

  /**
   * Returns the stop for what was thrown between two steps of the program, where the program cannot
   * catch it. Returns null if it is neither the program's doing nor a limit, and so is a bug.
   */
  public static @Nullable Stop between(Throwable thrown) {
    Thrown.admit(thrown);
    if (thrown instanceof Halt halt) {
      return of(halt);
    }
    if (Thrown.isFromProgram(thrown)) {
      return Continuation.ending(thrown) instanceof Step.Halted(var halt)
          ? of(halt)
          : unhandled(thrown, Location.of(thrown).toString());
    }
    return thrown instanceof IllegalArgumentException || thrown instanceof ArithmeticException
        ? new Stop(FAILED, thrown.getMessage() + "\nNothing was committed.")
        : null;
  }

  static Stop unhandled(Throwable exception, String where) {
    return new Stop(FAILED, where + ": " + Thrown.describe(exception) + "\nNothing was committed.");
  }

  /** That is never the workflow's own fault, so it pauses, and a migration can save it. */
  boolean isDivergence() {
    return cause == Ending.Cause.DIVERGED;
  }

  boolean isFailure() {
    return !intended;
  }

  public Pause.Aborted pause() {
    return pause(false);
  }

  Pause.Aborted pause(boolean setAside) {
    return new Pause.Aborted(
        Ending.newBuilder()
            .setPause(
                setAside
                    || (!intended && (reason.equals(MALFORMED_TUPLE) || reason.equals(UNSAVABLE))))
            .setCause(cause)
            .setReason(clip(reason, MAX_REASON_CHARS))
            .setDetail(clip(detail, MAX_DETAIL_CHARS))
            .build());
  }

  static String clip(String text, int most) {
    if (text.length() <= most) {
      return text;
    }
    boolean splitsPair = Character.isSurrogatePair(text.charAt(most - 1), text.charAt(most));
    return text.substring(0, splitsPair ? most - 1 : most) + "...";
  }
}
