package dev.fermata.verification.membership;

import static dev.fermata.verification.membership.LogMeter.intercepting;

import dev.fermata.core.port.Logs;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.Command;
import java.util.function.BiFunction;

/** Has the last piece of a restore applied as release 0.6 has logged it. */
final class OldRestores {
  private OldRestores() {}

  @SuppressWarnings("unchecked") // The last parameter of `open` makes the state machines.
  static Logs around(Logs logs) {
    return intercepting(
        Logs.class,
        logs,
        (method, arguments) -> {
          if (method.equals("open")) {
            int last = arguments.length - 1;
            var machines = (BiFunction<Object, Store, StateMachine<?, ?>>) arguments[last];
            BiFunction<Object, Store, StateMachine<?, ?>> old =
                (log, store) -> around(machines.apply(log, store));
            arguments[last] = old;
          }
        });
  }

  private static StateMachine<?, ?> around(StateMachine<?, ?> machine) {
    return intercepting(
        StateMachine.class,
        machine,
        (method, arguments) -> {
          if (method.equals("apply")
              && arguments[0] instanceof Command command
              && command.hasRestore()) {
            var piece = command.getRestore().toBuilder().clearJudgesOpenCalls();
            arguments[0] = command.toBuilder().setRestore(piece).build();
          }
        });
  }
}
