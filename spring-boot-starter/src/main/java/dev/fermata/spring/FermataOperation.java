package dev.fermata.spring;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a method of a {@link FermataService} as an operation. It takes the request's record, and
 * may also take a {@link ServiceCall}. It returns the answer's record, or nothing.
 *
 * <p>A {@link CallRefusedException}, or one of Spring's exceptions that names a status, gives the
 * workflow that status. Any other exception is logged and gives 500, which an idempotent call
 * retries.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface FermataOperation {
  /** The operation's name, if that is not the method's. */
  String value() default "";
}
