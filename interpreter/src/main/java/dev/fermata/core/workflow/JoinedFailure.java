package dev.fermata.core.workflow;

import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Gives each joiner of a failed branch an exception of its own, since branches share no memory. The
 * joiner gets the one that the branch holds, with its whole stack trace, and a copy stays behind.
 */
final class JoinedFailure {
  private JoinedFailure() {}

  /** Returns the failure of {@code failed}. Its joiners share one that cannot be copied. */
  static Reply.Failure handOver(
      Branch failed, Reply.Failure failure, UnaryOperator<@Nullable Object> copier) {
    try {
      var copy = (Throwable) Objects.requireNonNull(copier.apply(failure.exception()));
      failed.outcome = new Reply.Failure(copy, failure.where());
    } catch (Stop halt) {
      if (!halt.isOnlyUncopyable()) {
        throw halt;
      }
    }
    return failure;
  }
}
