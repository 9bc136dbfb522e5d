package dev.fermata.core.tuple;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Query;

/**
 * Hashes of channels that are equal in every process, unlike the protobuf messages' own hash codes.
 */
public final class ChannelHashes {
  private ChannelHashes() {}

  public static int of(ChannelId channel) {
    return 31 * ofEveryKey(channel) + channel.getKey().hashCode();
  }

  /** The hash that all channels of one name share. */
  public static int ofEveryKey(ChannelId channel) {
    return channel.getName().hashCode();
  }

  public static int of(Query query) {
    var channel = query.getPattern().getChannel();
    return query.getEveryKey() ? ofEveryKey(channel) : of(channel);
  }
}
