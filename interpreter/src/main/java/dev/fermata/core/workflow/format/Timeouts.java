package dev.fermata.core.workflow.format;

import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Intent;

/**
 * A call's key leaves out its timeout, so a rewind can ask for the same call with another. These
 * are the rules for that on which workers and homes must agree.
 */
public final class Timeouts {
  private Timeouts() {}

  /** Whether the answer says that the call timed out sooner than it now asks. */
  public static boolean cameTooSoon(Answer answer, Intent call) {
    return answer.getTimeoutMillis() > 0
        && (call.getTimeoutMillis() == 0 || call.getTimeoutMillis() > answer.getTimeoutMillis());
  }

  /** Whether the answer only says that an earlier run stopped waiting where this one would not. */
  public static boolean isGivenUp(Answer answer, Intent call) {
    return answer.getKind() == Answer.Kind.CANCELLED || cameTooSoon(answer, call);
  }
}
