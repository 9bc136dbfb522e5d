package dev.fermata.core.tuple;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Query;

/** Hashes of channels that every process agrees on, unlike those of the records themselves. */
public final class ChannelHashes {
  private ChannelHashes() {}

  public static int of(ChannelId channel) {
    return 31 * ofEveryKey(channel) + channel.getKey().hashCode();
  }

  /** Is shared by all channels of one name. */
  public static int ofEveryKey(ChannelId channel) {
    return channel.getName().hashCode();
  }

  public static int of(Query query) {
    var channel = query.getPattern().getChannel();
    return query.getEveryKey() ? ofEveryKey(channel) : of(channel);
  }
}
