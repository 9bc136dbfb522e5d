package dev.fermata.core.workflow;

import dev.fermata.continuations.runtime.Continuation;
import dev.fermata.continuations.runtime.Location;
import dev.fermata.continuations.runtime.Step;

/** What a branch runs: a program's code, or a built-in transaction. */
interface Routine {
  Step start();

  /** Goes on from its wait. */
  Step resume(Reply reply);

  Location location();

  record Code(Continuation continuation) implements Routine {
    @Override
    public Step start() {
      return continuation.run();
    }

    @Override
    public Step resume(Reply reply) {
      return switch (reply) {
        case Reply.Value(var value) -> continuation.resume(value);
        case Reply.Failure failure -> continuation.resumeThrowing(failure.exception());
        case Reply.Cancelled _ ->
            continuation.resumeThrowing(
                new IllegalStateException(location() + " joins a branch that was cancelled."));
      };
    }

    @Override
    public Location location() {
      return continuation.isSuspended() ? continuation.location() : Location.here();
    }
  }
}
