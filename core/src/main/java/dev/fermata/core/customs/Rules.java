package dev.fermata.core.customs;

/** What the rules share. One that is broken throws an {@link IllegalArgumentException}. */
final class Rules {
  /** Longer than anyone asks to be held, and too short to overflow a clock. */
  private static final long MOST_WAIT_MILLIS = 1L << 40;

  private Rules() {}

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  static void checkShard(int shard, int shards) {
    require(shard >= 0 && shard < shards, "it names a shard that does not exist");
  }

  static void checkWait(long millis) {
    require(millis >= 0 && millis <= MOST_WAIT_MILLIS, "its wait is out of range");
  }
}
