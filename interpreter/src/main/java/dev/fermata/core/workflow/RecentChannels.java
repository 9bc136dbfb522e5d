package dev.fermata.core.workflow;

import dev.fermata.api.Channel;
import dev.fermata.api.Match;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.matching.Want;
import org.jspecify.annotations.Nullable;

/** A small cache, so that a loop does not check, build and hash its channels' ids in each turn. */
final class RecentChannels {
  private static final int SLOTS = 8;

  private final @Nullable ChannelId[] ids = new ChannelId[SLOTS];

  /** The last want of any tuple on the channel in the same slot. */
  private final @Nullable Want[] wants = new Want[SLOTS];

  /** What the id in the same slot was made from. */
  private final @Nullable Channel<?>[] sources = new Channel<?>[SLOTS];

  private final Namespace namespace;

  RecentChannels(Namespace namespace) {
    this.namespace = namespace;
  }

  /** Every channel of a program gets its stored name here. */
  ChannelId idOf(Channel<?> channel) {
    int slot = slotOf(channel);
    var id = ids[slot];
    if (id == null || !channel.equals(sources[slot])) {
      id = Limits.channel(channel.name(), channel.key());
      if (channel.shared()) {
        id = namespace.orNamed(channel.namespace().orElse(null)).stored(id);
      }
      sources[slot] = channel;
      ids[slot] = id;
      wants[slot] = null;
    }
    return id;
  }

  Want want(int alternative, Want.Verb verb, Match.Want<?> asked) {
    var id = idOf(asked.pattern().channel());
    if (!(asked.pattern() instanceof Channel<?> channel)) {
      return Requests.want(alternative, verb, asked, id);
    }
    var want = wants[slotOf(channel)];
    if (want == null
        || want.alternative() != alternative
        || want.verb() != verb
        || want.copies() != asked.copies()) {
      want = Requests.want(alternative, verb, asked, id);
      wants[slotOf(channel)] = want;
    }
    return want;
  }

  private static int slotOf(Channel<?> channel) {
    return Math.floorMod(channel.name().hashCode() + channel.key().hashCode(), SLOTS);
  }
}
