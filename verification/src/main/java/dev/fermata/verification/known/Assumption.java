package dev.fermata.verification.known;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that breaks one of the assumptions in docs/promises.md, to show that the promises
 * need it. The test demands a promise, and counts as passed only if it fails for the given reason.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("assumption")
@ExtendWith(ExpectedFailure.class)
public @interface Assumption {
  /** The words with which the assumption begins in that page. */
  String that();

  /** A regular expression that the failure's message must contain. Any other failure is real. */
  String failsWith();
}
