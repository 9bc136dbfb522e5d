package dev.fermata.verification.known;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/**
 * Runs a test that is marked as a {@link KnownBug} or an {@link Assumption}, and judges how it
 * ended.
 */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
      throws Throwable {
    var assumption = method.getExecutable().getAnnotation(Assumption.class);
    if (assumption == null) {
      judge(method.getExecutable().getAnnotation(KnownBug.class), test::proceed);
    } else {
      judge(assumption, test::proceed);
    }
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, method, context);
  }

  static void judge(KnownBug bug, Executable test) throws Throwable {
    if (failsAsExpected("Known bug " + bug.number(), bug.failsWith(), test)) {
      return;
    }
    Assumptions.assumeTrue(
        bug.always(), "Known bug " + bug.number() + " depends on timing, and did not show.");
    throw new AssertionError(
        "Known bug %d no longer shows. If it is fixed, remove @KnownBug and the README's entry."
            .formatted(bug.number()));
  }

  static void judge(Assumption assumption, Executable test) throws Throwable {
    var need = "The need for '%s'".formatted(assumption.that());
    if (!failsAsExpected(need, assumption.failsWith(), test)) {
      throw new AssertionError(
          need + " no longer shows. If it is gone, remove @Assumption and its entry in the docs.");
    }
  }

  /** Returns false if the test passes, and rethrows any other failure than the expected one. */
  private static boolean failsAsExpected(String what, String failsWith, Executable test)
      throws Throwable {
    try {
      test.execute();
      return false;
    } catch (AssertionError failure) {
      var message = String.valueOf(failure.getMessage()).strip().replaceAll("\\s+", " ");
      if (!Pattern.compile(failsWith).matcher(message).find()) {
        throw failure;
      }
      System.out.printf("%s showed, as expected: %.400s%n", what, message);
      return true;
    }
  }
}
