package dev.fermata.continuations.library;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a static method that programs call in place of a JDK method with the same name, parameters
 * and result. For an instance method, the receiver comes first.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface StandsIn {
  /** The type whose method this replaces, along with its subtypes. */
  Class<?> value();
}
