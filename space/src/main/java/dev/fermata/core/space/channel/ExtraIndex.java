package dev.fermata.core.space.channel;

import dev.fermata.core.schema.ExtendIndex;

/**
 * An index beyond those that a channel keeps for good. It stays until its place is wanted.
 *
 * @param field the channel and the field, as a step without a place
 */
public record ExtraIndex(ExtendIndex field, boolean isComplete) {
  /** As many as a request can have on a channel that nobody else has matched on. */
  public static final int PLACES = Indexes.MAX;
}
