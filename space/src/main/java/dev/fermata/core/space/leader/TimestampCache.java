package dev.fermata.core.space.leader;

import dev.fermata.core.port.Sequencer;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Check;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Read;
import dev.fermata.core.schema.ReadChanges;
import dev.fermata.core.space.Hold;
import dev.fermata.core.tuple.ChannelHashes;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.SerialOrder;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Records the latest position at which each channel was read, checked or changed, like
 * CockroachDB's timestamp cache. A commit fetches its position while it prepares, and may keep that
 * position only if it is above the entries of all channels that it holds. See
 * journal/fewer-hops.md.
 *
 * <p>Invariant: a commit is ordered after every read that was served before its hold was granted.
 *
 * <p>Channels with the same hash share an entry, which at worst makes a commit fetch a second
 * position.
 */
final class TimestampCache {
  private static final int SLOTS = 1_024;

  private final Sequencer sequencer;
  private final Position[] latest = new Position[SLOTS];

  /** A position above every read that is not recorded here, or null while none is known. */
  private @Nullable Position lowWater;

  private long invalidations;

  /** The entries that a read without a position has hit, whose position is being fetched. */
  private BitSet fetching = new BitSet();

  /** The same, for reads that came after that fetch had begun. */
  private BitSet toFetch = new BitSet();

  /**
   * Starts with a new position as the low-water mark, since earlier leaders' reads are not recorded
   * here.
   */
  TimestampCache(Sequencer sequencer) {
    this.sequencer = sequencer;
    Arrays.fill(latest, Position.getDefaultInstance());
    renew();
  }

  /** Discards the low-water mark, because reads that are not recorded here are about to begin. */
  void invalidate() {
    invalidations++;
    lowWater = null;
  }

  /** Fetches a new low-water mark. All unrecorded reads must have taken their positions by now. */
  void renew() {
    long asOf = invalidations;
    sequencer.next(position -> lowWater = asOf == invalidations ? position : lowWater);
  }

  void read(Read read) {
    record(ChannelHashes.of(read.getQuery()), read.getPosition());
  }

  void read(ReadChanges read) {
    record(ChannelHashes.of(Patterns.everyKeyOf(read.getChannel())), read.getPosition());
  }

  /**
   * Records a read of the present. It must be ordered after all that was acknowledged before it, on
   * any shard, so only a new position will do. Until that has come, commits fetch their own.
   */
  void readNow(ChannelId channel) {
    toFetch.set(slotOf(ChannelHashes.of(channel)));
    if (fetching.isEmpty()) {
      fetch();
    }
  }

  private void fetch() {
    fetching = toFetch;
    toFetch = new BitSet();
    sequencer.next(
        position -> {
          fetching.stream().forEach(slot -> record(slot, position));
          fetching.clear();
          if (!toFetch.isEmpty()) {
            fetch();
          }
        });
  }

  void checked(Check check) {
    checked(check, check.getPosition());
  }

  /**
   * Records a check without a position. It is ordered just after the latest entry of any of its
   * channels.
   */
  void checkedNow(Check check) {
    var position = Position.getDefaultInstance();
    for (var claim : check.getClaimsList()) {
      position = SerialOrder.later(position, at(ChannelHashes.of(claim.getPattern().getChannel())));
    }
    checked(check, position);
  }

  void committed(Hold hold, Position position) {
    for (var channelPart : hold.channelParts()) {
      record(ChannelHashes.of(channelPart.channel()), position);
    }
  }

  /**
   * Returns the position that the hold's commit must exceed, or null if the commit must fetch a new
   * position.
   */
  @Nullable Position latestAccess(Hold hold) {
    var latestAccess = lowWater;
    if (latestAccess != null) {
      for (var channelPart : hold.channelParts()) {
        if (isUnknown(channelPart.channel())) {
          return null;
        }
        latestAccess = SerialOrder.later(latestAccess, at(ChannelHashes.of(channelPart.channel())));
        latestAccess =
            SerialOrder.later(latestAccess, at(ChannelHashes.ofEveryKey(channelPart.channel())));
      }
    }
    return latestAccess;
  }

  private void checked(Check check, Position position) {
    for (var claim : check.getClaimsList()) {
      record(ChannelHashes.of(claim.getPattern().getChannel()), position);
    }
  }

  private boolean isUnknown(ChannelId channel) {
    int slot = slotOf(ChannelHashes.of(channel));
    return fetching.get(slot) || toFetch.get(slot);
  }

  private static int slotOf(int hash) {
    return Math.floorMod(hash, SLOTS);
  }

  private void record(int hash, Position position) {
    latest[slotOf(hash)] = SerialOrder.later(at(hash), position);
  }

  private Position at(int hash) {
    return latest[slotOf(hash)];
  }
}
