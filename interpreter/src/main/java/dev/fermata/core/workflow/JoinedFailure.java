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

  /**
   * Returns the failure of {@code failed}. One that cannot be copied goes to its first joiner
   * alone. No checkpoint can hold it either, so a replay always finds out again who that was.
   */
  static Reply.Failure handOver(
      Branch failed, Reply.Failure failure, Branch joiner, UnaryOperator<@Nullable Object> copier) {
    if (failed.onlyJoiner == joiner) {
      return failure;
    }
    if (failed.onlyJoiner != null) {
      throw new Stop(
          Stop.HALTED,
          ("%s: two branches join one that has failed with a %s, which cannot be copied. Catch it"
                  + " in that branch, and throw an exception of your own without it.")
              .formatted(joiner.location(), failure.exception().getClass().getName()));
    }
    try {
      var copy = (Throwable) Objects.requireNonNull(copier.apply(failure.exception()));
      failed.outcome = new Reply.Failure(copy, failure.where());
    } catch (Stop halt) {
      if (!halt.isOnlyUncopyable()) {
        throw halt;
      }
      failed.onlyJoiner = joiner;
    }
    return failure;
  }
}
