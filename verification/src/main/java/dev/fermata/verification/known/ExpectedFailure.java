package dev.fermata.verification.known;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/** Runs a test that is marked as a {@link KnownBug}, and judges how it ended. */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
      throws Throwable {
    judge(method.getExecutable().getAnnotation(KnownBug.class), test::proceed);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, method, context);
  }

  static void judge(KnownBug bug, Executable test) throws Throwable {
    try {
      test.execute();
    } catch (AssertionError failure) {
      var message = String.valueOf(failure.getMessage()).strip().replaceAll("\\s+", " ");
      if (!Pattern.compile(bug.failsWith()).matcher(message).find()) {
        throw failure;
      }
      System.out.printf("Known bug %d showed, as expected: %.400s%n", bug.number(), message);
      return;
    }
    Assumptions.assumeTrue(
        bug.always(), "Known bug " + bug.number() + " depends on timing, and did not show.");
    throw new AssertionError(
        "Known bug %d no longer shows. If it is fixed, remove @KnownBug and the README's entry."
            .formatted(bug.number()));
  }
}
