package dev.fermata.core.sandbox;

import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.RetryTerms;
import dev.fermata.core.workflow.Execution;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Execution}, on the lane or in a sandbox, with the same methods. Those that run the
 * program may throw {@link Lost} or {@link Runaway}, after which the handle is unusable.
 */
public interface ExecutionHandle extends ReviewHandle {
  /** The execution is gone. Load the workflow again. */
  final class Lost extends RuntimeException {
    private static final long serialVersionUID = 1;

    Lost() {
      super(null, null, false, false);
    }
  }

  /** The workflow cannot run even in a sandbox. The message says where and why, for its author. */
  final class Runaway extends RuntimeException {
    private static final long serialVersionUID = 1;

    Runaway(String detail) {
      super(detail, null, false, false);
    }
  }

  void answer(Answer answer);

  void readAgain();

  List<Claim> claims();

  /** False if {@link #claims} may lack some, since a sandbox was killed before it could say. */
  default boolean knowsAllClaims() {
    return true;
  }

  boolean needsCheck();

  boolean onlyStartsTimers();

  boolean checkNeedsPosition();

  void checked(Position position);

  boolean mustAppend();

  /** It only tells one wait from another, so a sandbox does not report it. */
  default int awaitedAnswers() {
    return 0;
  }

  Progress drain();

  long firstEventBehind(List<Claim> stale);

  @Nullable ExecutionHandle rewind(long event, @Nullable RetryTerms terms);

  long reviewBefore();

  boolean hasEnded();

  Progress unsent();

  int replayed();
}
