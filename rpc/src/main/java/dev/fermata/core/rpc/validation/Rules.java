package dev.fermata.core.rpc.validation;

import dev.fermata.core.rpc.ShardMap;

/** Checks that the validators share. A failed check throws an {@link IllegalArgumentException}. */
final class Rules {
  /** Longer than any long poll, and too short to overflow a clock. */
  private static final long MAX_WAIT_MILLIS = 1L << 40;

  /** The sender may have a newer view, in which resharding has added that shard. */
  static final class UnknownShard extends IllegalArgumentException {
    UnknownShard() {
      super("it names a shard that this node has not heard of");
    }
  }

  private Rules() {}

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  static void checkShard(int shard, int shards) {
    if (shard >= shards && shard < ShardMap.MAX_SHARDS) {
      throw new UnknownShard();
    }
    require(shard >= 0 && shard < shards, "it names a shard that does not exist");
  }

  static void checkWait(long millis) {
    require(millis >= 0 && millis <= MAX_WAIT_MILLIS, "its wait is out of range");
  }
}
