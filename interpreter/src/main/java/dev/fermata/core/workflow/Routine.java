package dev.fermata.core.workflow;

import dev.fermata.continuations.runtime.Continuation;
import dev.fermata.continuations.runtime.Location;
import dev.fermata.continuations.runtime.Step;
import dev.fermata.core.workflow.matching.Want;
import java.util.List;

/** What a branch runs: a program's code, or a built-in transaction. */
interface Routine {
  Step start();

  /** Continues after a wait. */
  Step resume(Reply reply);

  Location location();

  /** A standing consumer's workflow: the take that its start names, and then its code. */
  record TakeFirst(Interpreter interpreter, Code code) implements Routine {
    @Override
    public Step start() {
      var take = new Want(1, Want.Verb.TAKE, interpreter.start().getTake(), true, 1);
      interpreter.await(
          new Wait.Matching(List.of(take), List.of(), Wait.Form.WHETHER, false, null));
      return new Step.Suspended();
    }

    @Override
    public Step resume(Reply taken) {
      if (!taken.equals(new Reply.Value(true))) {
        throw new Stop(Transaction.NO_MATCH, Program.TUPLE_TAKEN);
      }
      interpreter.running().routine = code;
      return code.start();
    }

    @Override
    public Location location() {
      return new Location("the consumer's take", 0);
    }
  }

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
