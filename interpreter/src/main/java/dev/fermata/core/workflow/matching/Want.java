package dev.fermata.core.workflow.matching;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.tuple.Patterns;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One part of a match. A match is a list of wants, ordered by alternative. A want for all copies,
 * or for their count, is the only one in its match.
 *
 * @param alternative counts from 1
 * @param digest a hash of what the program asked, for the journal. It does not depend on how that
 *     is translated into {@code pattern}
 */
public record Want(
    int alternative, Verb verb, Pattern pattern, boolean shared, long copies, int digest) {

  public Want(int alternative, Verb verb, Pattern pattern, boolean shared, long copies) {
    this(alternative, verb, pattern, shared, copies, digest(verb, pattern, copies));
  }

  public enum Verb {
    TAKE,
    READ,
    TAKE_ALL,
    READ_ALL,
    COUNT,
    /** A count of which it matters only whether it is zero. */
    EXISTS,
    /** A read of the first tuples of an ordered pattern. Its copies are a number of tuples. */
    READ_FIRST,
    /** The same under every key of the channel's name, in a snapshot. It need have no order. */
    READ_EVERY_KEY
  }

  public static @Nullable Want firstShared(List<Want> wants) {
    for (int i = 0; i < wants.size(); i++) {
      if (wants.get(i).shared()) {
        return wants.get(i);
      }
    }
    return null;
  }

  public ChannelId channel() {
    return pattern.getChannel();
  }

  /** Returns the same want with another pattern and an unchanged digest. */
  public Want translated(Pattern other) {
    return other.equals(pattern)
        ? this
        : new Want(alternative, verb, other, shared, copies, digest);
  }

  /** Returns this count as one that claims only whether it is zero. The digest is unchanged. */
  public Want whetherAny() {
    return new Want(alternative, Verb.EXISTS, pattern, shared, copies, digest);
  }

  public boolean takes() {
    return verb == Verb.TAKE || verb == Verb.TAKE_ALL;
  }

  /** Computes a hash that is the same in every JVM, which a Protobuf message's hash code is not. */
  private static int digest(Verb verb, Pattern pattern, long copies) {
    return 31 * pattern.toByteString().hashCode() + 7 * Long.hashCode(copies) + verb.ordinal();
  }

  /** Whether a shard may offer it other tuples than the oldest, to keep takers apart. */
  public boolean isSteerable() {
    return shared() && verb() == Verb.TAKE && !Patterns.isExact(pattern());
  }
}
