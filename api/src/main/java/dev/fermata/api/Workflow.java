package dev.fermata.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a method as a type of workflow, named after the method.
 *
 * <pre>{@code
 * @Workflow
 * public static Order purchase(Flow flow, Request request) { ... }
 * }</pre>
 *
 * <p>One run is one transaction, however long it takes. Returning commits all that it put and took;
 * an abort or an unhandled exception leaves nothing. Input that does not fit the record, or that
 * the record's constructor rejects, is refused before the workflow starts.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Workflow {}
