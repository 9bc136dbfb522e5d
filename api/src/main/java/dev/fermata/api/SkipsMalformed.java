package dev.fermata.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares that the tuples on a channel which this record cannot read are none of its business, so
 * that a match may treat them as absent.
 *
 * <p>Without it, such a tuple may be one that was stored before the record changed. A workflow is
 * then paused as {@code malformed-tuple} before it learns of an absence, a count or a list that
 * leaves the tuple out.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface SkipsMalformed {}
