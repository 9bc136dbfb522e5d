package dev.fermata.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Names fields that this record no longer has, and that may be dropped from stored tuples.
 *
 * <p>Without it, a field that a record does not declare is taken to belong to a newer program. A
 * workflow that takes such a tuple and puts a changed one is then stopped, so that it erases
 * nothing.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Retired {
  /** The fields' names in JSON. */
  String[] value();
}
