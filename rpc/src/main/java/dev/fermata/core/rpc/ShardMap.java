package dev.fermata.core.rpc;

import dev.fermata.core.schema.View;
import dev.fermata.core.tuple.Namespace;

/**
 * Which shard owns a channel's key or a workflow's id: Litwin's linear hashing. A cluster begins
 * with {@code initial} shards and the hash modulo that. Each further shard takes half the keys of
 * one earlier shard, its parent, in round-robin order, so two numbers describe the whole map.
 */
public record ShardMap(int initial, int count) {
  public static final int MAX_SHARDS = 1_024;

  /** The shards that serve, as far as this view knows. */
  public static ShardMap of(View view) {
    int count = Groups.shardCount(view);
    return new ShardMap(view.getInitialShards() == 0 ? count : view.getInitialShards(), count);
  }

  public ShardMap withCount(int other) {
    return new ShardMap(initial, other);
  }

  /** Leaves out the namespace, so that a client can find a home from the id that it knows. */
  public int homeOf(String workflow) {
    return shardOf(Namespace.localName(workflow));
  }

  /** A key is any text, and has no namespace, whatever it begins with. */
  public int shardOf(String key) {
    return shardOfHash(Groups.hash(key));
  }

  /** The shard of a key that has this {@link Groups#hash}. */
  public int shardOfHash(long hash) {
    int modulus = modulusBelow(count);
    int shard = (int) Long.remainderUnsigned(hash, 2L * modulus);
    return shard < count ? shard : shard - modulus;
  }

  /** The next higher number of shards at which all are equal in size. */
  public int nextEvenCount() {
    return 2 * modulusBelow(count);
  }

  /** The shard from which a shard that was added later takes its keys. */
  public int parentOf(int shard) {
    return shard - modulusBelow(shard);
  }

  /** The shard of this map that owns the keys of a shard of a larger map. */
  public int ancestorOf(int shard) {
    return shard < count ? shard : ancestorOf(parentOf(shard));
  }

  /** The largest of {@code initial}, twice that, and so on, that does not exceed the limit. */
  private int modulusBelow(int limit) {
    return initial * Integer.highestOneBit(limit / initial);
  }

  /**
   * The spare disk that each replica of a new shard needs. It gets a copy of the whole parent, and
   * compacts that beside itself. Each takes the parent's size, and a quarter for the log and slack.
   */
  public static long roomToSplit(long parentBytes) {
    return parentBytes * 5 / 2;
  }
}
