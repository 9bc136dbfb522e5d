package dev.fermata.core.sandbox;

import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Pause;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Execution}, on the lane or in a sandbox, with the same methods. Those that run the
 * program may throw {@link Lost} or {@link Runaway}, after which the handle is unusable.
 */
public interface ExecutionHandle {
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

  /** Whether {@link #run} can be called. If not, call {@link #prepare} first. */
  default boolean isReady() {
    return true;
  }

  /** Calls back when the execution is ready. Call {@link #run} next, before any other method. */
  default void prepare(long wallMillis, Runnable then) {
    then.run();
  }

  Pause run(long wallMillis);

  void answer(Answer answer);

  void found(Found found);

  void readAgain();

  List<Claim> claims();

  /** False if {@link #claims} may lack some, since a sandbox was killed before it could say. */
  default boolean knowsAllClaims() {
    return true;
  }

  boolean needsCheck();

  boolean onlyStartsTimers();

  void checked();

  boolean mustAppend();

  Progress drain();

  long firstEventBehind(List<Claim> stale);

  @Nullable ExecutionHandle rewind(long event);

  List<Intent> undrainedMemos();

  int replayed();

  /** Releases the sandbox, if the execution has one. */
  default void close() {}
}
