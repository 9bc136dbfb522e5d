package dev.fermata.core.home.state;

import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Reclaim;
import java.util.function.Predicate;

/**
 * A request to assign calls to a sender.
 *
 * @param time shard time
 * @param wallMillis the sender's clock, or 0 if the request has none. Keys age by this, since shard
 *     time stands still while a cluster is down or is only a backup
 * @param restored whether another cluster may have made this workflow's deeds at a service: see
 *     {@link Restores}
 */
record Grant(Owner sender, long nonce, long time, long wallMillis, Predicate<String> restored) {
  /** The append of a restored workflow has no deed, or it would not be applied. */
  static Grant of(Append append, long time) {
    return new Grant(
        append.getWorker(), append.getNonce(), time, append.getWallMillis(), _ -> false);
  }

  static Grant of(Reclaim reclaim, long time, Predicate<String> restored) {
    return new Grant(
        reclaim.getNewOwner(), reclaim.getNonce(), time, reclaim.getWallMillis(), restored);
  }
}
