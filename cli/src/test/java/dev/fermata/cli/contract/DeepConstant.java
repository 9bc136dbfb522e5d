package dev.fermata.cli.contract;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** A program whose static initializer needs more than a thread's usual stack, inside the JDK. */
final class DeepConstant {
  record None() {}

  private static final boolean PLAIN = "ab ".repeat(5_000).matches("(\\w|\\s)*");

  private DeepConstant() {}

  @Workflow
  static boolean deepConstant(Flow flow, None none) {
    return PLAIN;
  }
}
