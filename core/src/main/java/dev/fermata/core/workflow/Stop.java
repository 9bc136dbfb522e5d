package dev.fermata.core.workflow;

import dev.fermata.continuations.runtime.Halt;
import dev.fermata.core.schema.Ending;

/** Aborts the whole workflow, past any {@code catch} or {@code finally} of its program. */
final class Stop extends Halt {
  private static final long serialVersionUID = 1;
  private static final int MAX_REASON_CHARS = 200;
  private static final int MAX_DETAIL_CHARS = 4_000;

  /** An exception was not handled. */
  static final String FAILED = "failed";

  /** The program ran out of its budget, or broke a rule that can only be checked at run time. */
  static final String HALTED = "halted";

  static final String DEADLOCK = "deadlock";
  static final String DIVERGED = "diverged";

  /** A branch was dropped whose staged effects a sibling had relied on. */
  static final String ENTANGLED = "entangled";

  /** Its puts would erase a field of a tuple that its program does not know. */
  static final String UNKNOWN_FIELD = "unknown-field";

  private final String reason;
  private final String detail;
  private boolean intended;

  Stop(String reason, String detail) {
    super(detail);
    this.reason = reason;
    this.detail = detail;
  }

  /** The abort that a program asks for, which is an outcome and not a failure. */
  static Stop intended(String reason) {
    var stop = new Stop(reason, "");
    stop.intended = true;
    return stop;
  }

  static Stop of(Halt halt) {
    return halt instanceof Stop stop ? stop : new Stop(HALTED, String.valueOf(halt.getMessage()));
  }

  boolean isFailure() {
    return !intended;
  }

  Pause.Aborted pause() {
    return pause(false);
  }

  Pause.Aborted pause(boolean setAside) {
    return new Pause.Aborted(
        Ending.newBuilder()
            .setPause(setAside)
            .setReason(clip(reason, MAX_REASON_CHARS))
            .setDetail(clip(detail, MAX_DETAIL_CHARS))
            .build());
  }

  private static String clip(String text, int most) {
    return text.length() <= most ? text : text.substring(0, most) + "...";
  }
}
