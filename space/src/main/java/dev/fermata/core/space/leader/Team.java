package dev.fermata.core.space.leader;

import dev.fermata.core.schema.Contender;
import dev.fermata.core.space.ChannelPart;
import java.util.Map;
import java.util.TreeMap;

/**
 * The contenders that share one exclusive turn on a channel. Their worker runs each on what the one
 * before it has staged, and their home commits them as a chain. So a counter takes a few replicated
 * writes for a whole team, and not for each commit.
 */
final class Team {
  /** Their commits come to one lane at once, and its other work waits for them. */
  static final int MAX_SIZE = 128;

  /** Those that have yet to get their holds. */
  final Map<Contender, ChannelPart> members = new TreeMap<>(QueueEntry.OLDEST_FIRST);

  /** The team keeps this one's place among all contenders, until its last member is done. */
  private Contender oldest = Contender.getDefaultInstance();

  private long progressedAtMillis;

  boolean isEmpty() {
    return members.isEmpty();
  }

  void begin(Contender first, long nowMillis) {
    oldest = first;
    progressedAtMillis = nowMillis;
  }

  void onGranted(long nowMillis) {
    progressedAtMillis = nowMillis;
  }

  /** When it began, or a member last got its hold. */
  long progressedAtMillis() {
    return progressedAtMillis;
  }

  boolean keepsBack(Contender contender, ChannelPart channelPart) {
    return !isEmpty()
        && QueueEntry.OLDEST_FIRST.compare(oldest, contender) < 0
        && !members.containsKey(contender)
        && members.values().iterator().next().mayClashWith(channelPart);
  }
}
