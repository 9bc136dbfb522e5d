package dev.fermata.core.program;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.View;
import dev.fermata.core.workflow.Program;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps one deploy from taking a workflow type by accident, since the whole cluster shares those
 * names. A type belongs to the Java package that declares it. A deploy may give it to another
 * package only if it says so.
 */
public final class Takeovers {
  private final Set<String> meant;
  private final Map<ByteString, Program> deployed = new HashMap<>();

  public Takeovers(Set<String> meant) {
    this.meant = meant;
  }

  public void learn(Program other) {
    deployed.put(other.hash(), other);
  }

  /** Whether every program is known from which this one would take a type unasked. */
  public boolean knowsHolders(View view, Program program) {
    return taken(view, program)
        .allMatch(method -> deployed.containsKey(view.getTypesOrThrow(method.getName())));
  }

  /** Why the program may not be deployed. All holders must be known. */
  public List<String> conflicts(View view, Program program) {
    return taken(view, program)
        .filter(method -> !packageOf(method).equals(packageOf(holder(view, method))))
        .map(
            method ->
                ("The workflow type '%1$s' belongs to %2$s, and this deploy would give it to %3$s, in another package."
                        + " Give yours another name, or add --replace %1$s.")
                    .formatted(
                        method.getName(),
                        holder(view, method).getDeclaringClass().getName(),
                        method.getDeclaringClass().getName()))
        .toList();
  }

  private Stream<Method> taken(View view, Program program) {
    var own = program.hash();
    return program.workflowMethods().stream()
        .filter(method -> !meant.contains(method.getName()))
        .filter(method -> !view.getTypesOrDefault(method.getName(), own).equals(own));
  }

  private Method holder(View view, Method workflow) {
    var program = Objects.requireNonNull(deployed.get(view.getTypesOrThrow(workflow.getName())));
    return program.workflowMethods().stream()
        .filter(method -> method.getName().equals(workflow.getName()))
        .findFirst()
        .orElseThrow();
  }

  private static String packageOf(Method workflow) {
    return workflow.getDeclaringClass().getPackageName();
  }
}
