package dev.fermata.verification.known;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that is expected to fail, since the bug that it shows is open. The test says what
 * should happen, and it runs. It counts as passed only if it fails for that bug's own reason.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("known-bug")
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** The bug's number in journal/bugs. The README's known issues give it a line. */
  int number();

  /** A regular expression that the failure's message must contain. Any other failure is real. */
  String failsWith();

  /**
   * Whether the bug shows in every run. If so, a test that passes is reported as failed, so that
   * the mark goes with the bug. If it depends on timing, such a run is reported as skipped.
   */
  boolean always() default true;
}
