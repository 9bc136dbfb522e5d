package dev.fermata.core.workflow;

import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Gives each joiner of a failed branch an exception of its own, since branches share no memory. The
 * joiner gets the one that the branch holds, with its whole stack trace, and a copy stays behind.
 */
final class JoinedFailure {
  /** Stays behind for an exception that cannot be copied. Its message names that one's class. */
  static final class HandedOut extends RuntimeException {
    private static final long serialVersionUID = 1;

    private HandedOut(String description) {
      super(description);
    }
  }

  private JoinedFailure() {}

  /** Returns the failure of {@code failed}. One that cannot be copied serves only one join. */
  static Reply.Failure handOver(
      Branch failed, Reply.Failure failure, UnaryOperator<@Nullable Object> copier) {
    if (failure.exception() instanceof HandedOut gone) {
      throw new Stop(
          Stop.UNSAVABLE,
          """
          %s: A branch that has failed here is joined again, but its exception cannot be copied: %s
          Nothing was committed. Migrate the workflow to a program whose exception holds only what \
          a fork can copy, or cancel it."""
              .formatted(failure.where(), gone.getMessage()));
    }
    failed.outcome = new Reply.Failure(toLeaveBehind(failure.exception(), copier), failure.where());
    return failure;
  }

  private static Throwable toLeaveBehind(
      Throwable exception, UnaryOperator<@Nullable Object> copier) {
    try {
      return (Throwable) Objects.requireNonNull(copier.apply(exception));
    } catch (Stop halt) {
      if (!halt.isOnlyUncopyable()) {
        throw halt;
      }
      return new HandedOut(exception.getClass().getName());
    }
  }
}
