package dev.fermata.continuations.runtime;

import org.jspecify.annotations.Nullable;

/** How one run of a continuation ended. Only a suspended one can run again. */
public sealed interface Step {
  /** A host method called {@link Continuation#suspend}. */
  record Suspended() implements Step {}

  record Returned(@Nullable Object value) implements Step {}

  /** The program let an exception escape; {@link Location#of} tells where it came from. */
  record Threw(Throwable exception) implements Step {}

  /** The program ran out of budget or broke a rule, or the host threw a halt of its own. */
  record Halted(Halt halt) implements Step {}
}
