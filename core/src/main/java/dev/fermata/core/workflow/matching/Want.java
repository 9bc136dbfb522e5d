package dev.fermata.core.workflow.matching;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Pattern;

/**
 * One part of a match. A match is a list of these, in order of their alternatives; one that wants
 * all copies, or their count, stands alone.
 *
 * @param alternative counts from 1
 */
public record Want(int alternative, Verb verb, Pattern pattern, boolean shared, long copies) {
  public enum Verb {
    TAKE,
    READ,
    TAKE_ALL,
    READ_ALL,
    COUNT
  }

  public ChannelId channel() {
    return pattern.getChannel();
  }

  boolean takes() {
    return verb == Verb.TAKE || verb == Verb.TAKE_ALL;
  }

  /** The same in every JVM, which a message's own hash code is not. */
  public int digest() {
    return 31 * pattern.toByteString().hashCode() + 7 * Long.hashCode(copies) + verb.ordinal();
  }
}
