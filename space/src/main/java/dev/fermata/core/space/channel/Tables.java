package dev.fermata.core.space.channel;

import dev.fermata.core.port.Key;
import dev.fermata.core.schema.ChannelId;

/**
 * The key prefixes of the space's tables, from 0x10 to 0x3f. Where a comment has a colon, the parts
 * of the key are before it and the value is after it.
 */
public final class Tables {
  /** Channel's name, key: a {@code StoredChannel}. */
  public static final Key CHANNELS = Key.of(0x10);

  /** Channel, tuple's name: a {@code StoredTuple}. */
  static final Key TUPLES = Key.of(0x11);

  /** Channel, age: a tuple's name. */
  public static final Key AGES = Key.of(0x12);

  /**
   * Channel, index's number, field's value, age: a tuple's name. The entries of a channel's {@link
   * SortedIndex sorted indexes} are here too.
   */
  static final Key INDEXES = Key.of(0x13);

  /** The age of the youngest tuple that there has been. */
  static final Key LAST_AGE = Key.of(0x14);

  /** Channel, workflow, call: a {@code Ticket}. */
  public static final Key TICKETS = Key.of(0x15);

  /** Channel, tuple's name: how many copies are reserved. */
  public static final Key RESERVED = Key.of(0x16);

  /** Shard time, channel, workflow, call: a {@code TicketId}. */
  static final Key TICKET_DEADLINES = Key.of(0x17);

  /** How many tickets have not ended. */
  static final Key LIVE_TICKETS = Key.of(0x18);

  /** Channels' name, index's place, and then as {@link SortedIndex} has it: a tuple's age. */
  public static final Key ACROSS_KEYS = Key.of(0x19);

  /** Channels' name: its {@code StoredSortedIndexes}. */
  static final Key NAMES_WITH_INDEXES = Key.of(0x1a);

  /** Attempt: its {@code Prepare}. */
  public static final Key HOLDS = Key.of(0x20);

  /** The {@code SettledAttempts}. */
  public static final Key SETTLED = Key.of(0x21);

  /** Segment's number: a {@code DeltaSegment}. */
  public static final Key RECENT = Key.of(0x22);

  /** The highest {@code Position} whose deltas have been trimmed. */
  public static final Key HORIZON = Key.of(0x23);

  /** Segment's number: its {@code SegmentSummary}. */
  public static final Key SUMMARIES = Key.of(0x24);

  /** The {@code DeltaSegment} that is still growing. */
  public static final Key OPEN_SEGMENT = Key.of(0x25);

  /** Attempt: its {@code CommitProgress}, while a large commit is being applied. */
  public static final Key PROGRESS = Key.of(0x26);

  /** The {@code ArchivedSegments}. */
  public static final Key ARCHIVE = Key.of(0x28);

  /** Block's number: a {@code SegmentSummary} that covers all its segments. */
  public static final Key ARCHIVE_BLOCKS = Key.of(0x29);

  private Tables() {}

  /** The end of the tables, from {@link #CHANNELS} on, whose keys begin with a channel. */
  public static byte[] endOfChannels() {
    return INDEXES.end();
  }

  /** The channel's key in an entry of one of those tables, or of {@link #ACROSS_KEYS}. */
  public static String channelKeyOf(byte[] entry) {
    var parts = CHANNELS.partsAfter(entry);
    var _ = parts.text();
    if (entry[0] == ACROSS_KEYS.bytes()[0]) {
      var _ = parts.number();
      return SortedIndex.channelKeyIn(parts);
    }
    return parts.text();
  }

  static Key within(Key table, ChannelId channel) {
    return table.and(channel.getName()).and(channel.getKey());
  }
}
