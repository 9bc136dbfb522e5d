package dev.fermata.core.workflow;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.core.workflow.SharedTypes.None;

/** A program whose static initializer throws an error, which the JVM does not wrap. */
final class ThrowingInitializer {
  private static final int CONSTANT = compute("");

  private ThrowingInitializer() {}

  private static int compute(String text) {
    if (text.isEmpty()) {
      throw new InternalError("unreachable");
    }
    return text.length();
  }

  @Workflow
  static int read(Flow flow, None none) {
    return CONSTANT;
  }
}
