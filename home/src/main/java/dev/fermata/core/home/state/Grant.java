package dev.fermata.core.home.state;

import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Reclaim;

/**
 * A request to assign calls to a sender.
 *
 * @param time shard time
 * @param wallMillis the sender's clock, or 0 if the request has none. Keys age by this, since shard
 *     time stands still while a cluster is down or is only a backup
 * @param agesByShardTime whether they age by that too, since the clock may be behind
 */
record Grant(
    Owner sender,
    long nonce,
    long time,
    long wallMillis,
    boolean agesByShardTime,
    Restores.Mark mark) {
  /** The append of a restored workflow has no deed, or it would not be applied. */
  static Grant of(Append append, long time) {
    return new Grant(
        append.getWorker(),
        append.getNonce(),
        time,
        append.getWallMillis(),
        false,
        Restores.Mark.NONE);
  }

  static Grant of(Reclaim reclaim, long time, Restores.Mark mark) {
    return new Grant(
        reclaim.getNewOwner(),
        reclaim.getNonce(),
        time,
        reclaim.getWallMillis(),
        reclaim.getAgesByShardTime(),
        mark);
  }
}
