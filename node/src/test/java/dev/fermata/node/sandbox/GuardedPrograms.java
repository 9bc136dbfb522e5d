package dev.fermata.node.sandbox;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;

/** Programs that a guard must deal with. */
final class GuardedPrograms {
  record None() {}

  private GuardedPrograms() {}

  /** What the JVM throws for a class whose initializer was hit by a forced stop. */
  private static Error brokenClass() {
    var error = new NoClassDefFoundError("Could not initialize class java.math.MutableBigInteger");
    error.initCause(new ExceptionInInitializerError("Exception java.lang.UnknownError"));
    return error;
  }

  @Workflow
  static void meetsABrokenClass(Flow flow, None none) {
    throw brokenClass();
  }

  /** The JDK's providers wrap such an error, and a program may catch that. */
  @Workflow
  static String carriesOnWithoutABrokenClass(Flow flow, None none) {
    try {
      throw new IllegalStateException(brokenClass());
    } catch (IllegalStateException _) {
      return "a fallback";
    }
  }

  @Workflow
  static boolean recursesInsideTheJdk(Flow flow, None none) {
    return "ab ".repeat(100_000).matches("(\\w|\\s)*");
  }

  @Workflow
  static long computesBeneathAnAtomicBox(Flow flow, None none) {
    return new AtomicReference<>(0L).updateAndGet(_ -> LongStream.range(0, Long.MAX_VALUE).sum());
  }
}
