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
public @interface Workflow {
  /**
   * Whether a failure pauses the workflow instead of aborting it. A failure is an unhandled
   * exception or any other end that the program did not ask for, such as a deadlock. Only {@code
   * reserved} is none. A paused workflow keeps its answers and its open calls, until an operator
   * migrates it to a fixed program, resumes it or cancels it.
   *
   * <p>It is off because a paused workflow never ends by itself. Turn it on where answers are dear,
   * such as a person's approval, and somebody watches for pauses. Nothing was measured. See
   * journal/migration.md.
   */
  boolean pauseOnFailure() default false;

  /**
   * Whether the workflow only reads the space, as a report does. It then sees one snapshot, and is
   * ordered at that position. It never runs again because of a conflict.
   *
   * <p>The snapshot is the one in which its first read of a shared channel ends. That read may wait
   * for a tuple. A later one cannot, since a snapshot never changes.
   *
   * <p>A put or a take on a shared channel throws an {@link IllegalStateException}. Private
   * channels, calls and timers work as usual.
   *
   * <p>It is off because most workflows write. Turn it on for one that never does. What that saves
   * was not measured. See journal/change-feed.md.
   */
  boolean readOnly() default false;

  /**
   * A service and its operation, such as {@code "office/ended"}, that are told of every ending:
   * commits, aborts and cancels. The call has the workflow's {@code id}, {@code type}, {@code
   * state}, {@code position}, {@code result}, {@code reason}, {@code detail} and {@code labels}. It
   * is keyed, and is sent until it is accepted. After a 409, a posted failure or the end of its
   * key's lifetime it waits for an operator.
   */
  String onEnd() default "";
}
