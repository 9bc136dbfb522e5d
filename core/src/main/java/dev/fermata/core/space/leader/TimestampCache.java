package dev.fermata.core.space.leader;

import dev.fermata.core.port.Sequencer;
import dev.fermata.core.schema.Check;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Read;
import dev.fermata.core.schema.ReadChanges;
import dev.fermata.core.space.Hold;
import dev.fermata.core.tuple.ChannelHashes;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.SerialOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The latest positions at which channels were read, checked or committed to. A commit fetches its
 * position while it prepares, and may keep it if it is above the footprints on all that it holds:
 * then nobody who missed the holds comes after it. See journal/fewer-hops.md.
 *
 * <p>Channels that hash alike share a footprint, which at worst costs a commit a second position.
 */
final class TimestampCache {
  private static final int SLOTS = 1_024;

  private final Sequencer sequencer;
  private final Position[] latest = new Position[SLOTS];

  /** Is above whatever has left no footprint here; null while that is not known. */
  private @Nullable Position lowWater;

  private long invalidations;

  /** What earlier leaders have answered is unknown, but lies below any position fetched now. */
  TimestampCache(Sequencer sequencer) {
    this.sequencer = sequencer;
    Arrays.fill(latest, Position.getDefaultInstance());
    renew();
  }

  /** From now on the space is read in ways that leave no footprints. */
  void invalidate() {
    invalidations++;
    lowWater = null;
  }

  /** All reading that left no footprints is over. */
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

  void checked(Check check) {
    checked(check, check.getPosition());
  }

  /** A check without a position stands just after the last that happened on any of its channels. */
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

  /** The latest footprint on a hold's channels, or null if only a new position is sure to do. */
  @Nullable Position latestAccess(Hold hold) {
    var latestAccess = lowWater;
    if (latestAccess != null) {
      for (var channelPart : hold.channelParts()) {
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

  private void record(int hash, Position position) {
    latest[Math.floorMod(hash, SLOTS)] = SerialOrder.later(at(hash), position);
  }

  private Position at(int hash) {
    return latest[Math.floorMod(hash, SLOTS)];
  }
}
