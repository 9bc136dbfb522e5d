package dev.fermata.core.shard;

import dev.fermata.core.home.tables.UsedIds;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Purge;
import java.util.OptionalLong;

/**
 * Raises a shard's horizon of {@link UsedIds}, whenever it stores a timed id that has had its time.
 * The horizon can never be lowered again, so it goes by the clocks of a majority, and not by the
 * leader's own.
 */
final class IdExpiry {
  private static final long MILLIS_BETWEEN_LOOKS = 30_000;

  private final Shard shard;
  private final Term term;
  private final UsedIds usedIds;
  private final long lifetimeMillis;
  private long looksAtMillis;
  private boolean closed;

  IdExpiry(Shard shard, Term term) {
    this.shard = shard;
    this.term = term;
    usedIds = shard.home.workflows.usedIds();
    lifetimeMillis = shard.settings.homes().lifetimeOfTimedIds().toMillis();
    lookLater();
  }

  void tick() {
    if (shard.loop.millis() < looksAtMillis) {
      return;
    }
    if (hasIdsBefore(shard.loop.wallMillis() - lifetimeMillis)) {
      looksAtMillis = Long.MAX_VALUE;
      shard.agreedClock.read(this::onClock);
    } else {
      lookLater();
    }
  }

  private void onClock(OptionalLong wallMillis) {
    expireBefore(wallMillis.orElse(0) - lifetimeMillis);
  }

  private void expireBefore(long horizon) {
    if (closed || !hasIdsBefore(horizon)) {
      lookLater();
      return;
    }
    usedIds.willExpire(horizon);
    var purge = Purge.newBuilder().setIdsBeforeWallMillis(horizon).setKeepsIds(true);
    term.propose(HomeCommand.newBuilder().setPurge(purge).build(), _ -> expireBefore(horizon));
  }

  private boolean hasIdsBefore(long wallMillis) {
    return usedIds.oldestTimed().orElse(Long.MAX_VALUE) < wallMillis;
  }

  private void lookLater() {
    looksAtMillis = shard.loop.millis() + MILLIS_BETWEEN_LOOKS;
  }

  void close() {
    closed = true;
  }
}
