package dev.fermata.core.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fermata.core.schema.View;

/** Which shard holds what, and how groups are numbered. Stored data depends on all of it. */
public final class Groups {
  public static final int CONTROL = 0;

  private Groups() {}

  public static int ofShard(int shard) {
    return shard + 1;
  }

  public static int shardOfGroup(int group) {
    return group - 1;
  }

  /** What people call the group. */
  public static String name(int group) {
    return group == CONTROL ? "control group" : "shard " + shardOfGroup(group);
  }

  /** The shards that own keys. */
  public static int shardCount(View view) {
    return shardGroupCount(view) - view.getPendingShards();
  }

  /** Those, and the ones that resharding has yet to give any. */
  public static int shardGroupCount(View view) {
    return view.getGroupsCount() - 1;
  }

  /** The shard of a key or an id in a cluster that was never resharded. See {@link ShardMap}. */
  public static int shardOf(String keyOrId, int shards) {
    return (int) Long.remainderUnsigned(hash(keyOrId), shards);
  }

  /** FNV-1a, stirred so that keys which differ in one digit land far apart. */
  static long hash(String text) {
    long hash = 0xcbf29ce484222325L;
    for (byte b : text.getBytes(UTF_8)) {
      hash = (hash ^ (b & 0xff)) * 0x100000001b3L;
    }
    hash = (hash ^ (hash >>> 32)) * 0x9e3779b97f4a7c15L;
    return hash ^ (hash >>> 29);
  }
}
