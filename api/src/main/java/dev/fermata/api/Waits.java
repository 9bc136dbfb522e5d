package dev.fermata.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * At this method of the API a branch may stop, let its siblings run, and go on later on another
 * machine. Call it from anywhere but a constructor, or a lambda that a stream or another part of
 * the JDK calls back. A program's own methods need no such mark.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Waits {}
