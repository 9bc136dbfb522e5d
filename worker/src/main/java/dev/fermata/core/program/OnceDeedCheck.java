package dev.fermata.core.program;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.continuations.loader.HostCall;
import dev.fermata.continuations.loader.Origin;
import dev.fermata.core.service.OnceDeeds;
import dev.fermata.core.workflow.Program;
import java.util.List;
import java.util.Optional;

/**
 * Finds the calls that certainly break the rule of {@link OnceDeeds}. It looks at each {@code
 * flow.call}, and not at each constant, since the same operation is fine after the commit, or with
 * {@code keyed()} added where it is used.
 */
record OnceDeedCheck(Program program) {
  List<String> errors() {
    return program.apiCalls().stream()
        .filter(call -> call.owner().equals(Flow.class.getName()) && call.method().equals("call"))
        .flatMap(
            call ->
                operationFrom(call.firstArgument())
                    .filter(OnceDeeds::isRefused)
                    .map(it -> call.location() + ": " + OnceDeeds.explain(it.options().method()))
                    .stream())
        .toList();
  }

  /** Returns an operation with the same method, kind and effect, or empty if those are unknown. */
  private Optional<Operation<?, ?>> operationFrom(Origin origin) {
    return switch (origin) {
      case Origin.Constant constant ->
          constant
              .valueIn(program.classes())
              .map(value -> value instanceof Operation<?, ?> operation ? operation : null);
      case Origin.Result(var call, _) when !call.owner().equals(Operation.class.getName()) ->
          Optional.empty();
      case Origin.Result(var call, _) when call.method().equals("of") ->
          Optional.of(Operation.of("", "", Record.class));
      case Origin.Result(var call, var receiver) ->
          operationFrom(receiver).flatMap(operation -> changedBy(call, operation));
      case Origin.Unknown _ -> Optional.empty();
    };
  }

  private static Optional<Operation<?, ?>> changedBy(HostCall call, Operation<?, ?> operation) {
    return switch (call.method()) {
      case "method" -> withMethod(operation, call.literals());
      case "deed" -> Optional.of(operation.deed());
      case "question" -> Optional.of(operation.question());
      case "within", "onCancel", "acceptedIsAnswer", "keyLifetime" -> Optional.of(operation);
      default -> Optional.empty(); // The others make it keyed, or need it to be.
    };
  }

  private static Optional<Operation<?, ?>> withMethod(
      Operation<?, ?> operation, List<Object> literals) {
    try {
      return literals.stream().findFirst().map(method -> operation.method(method.toString()));
    } catch (IllegalArgumentException _) {
      return Optional.empty(); // It is no method, so the call fails before it is made.
    }
  }
}
