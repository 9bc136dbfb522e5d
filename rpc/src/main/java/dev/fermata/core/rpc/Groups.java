package dev.fermata.core.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;

/** Which shard holds what, and how groups are numbered. Stored data depends on all of it. */
public final class Groups {
  public static final int CONTROL = 0;

  /** Up to this size, every node talks to nearly every other, and none is there to be left idle. */
  private static final int MAX_NODES_OF_A_SMALL_CLUSTER = 8;

  private Groups() {}

  public static int ofShard(int shard) {
    return shard + 1;
  }

  public static int shardOfGroup(int group) {
    return group - 1;
  }

  /** The group's name in logs and messages. */
  public static String name(int group) {
    return group == CONTROL ? "control group" : "shard " + shardOfGroup(group);
  }

  /** The number of shards that own keys. */
  public static int shardCount(View view) {
    return shardGroupCount(view) - view.getPendingShards();
  }

  /** The number of shards, including those that resharding has not given keys yet. */
  public static int shardGroupCount(View view) {
    return view.getGroupsCount() - 1;
  }

  /** The nodes that have a replica of some shard, or are getting one. */
  public static Set<String> nodesWithShards(View view) {
    var shards = view.getGroupsList().stream().skip(ofShard(0));
    return shards.flatMap(shard -> shard.getReplicasList().stream()).collect(Collectors.toSet());
  }

  /**
   * Whether the cluster is large, and has more machines than shards. Each lead then has a machine
   * to itself, and the slowest machines lead nothing.
   */
  public static boolean hasIdleMachines(Collection<NodeInfo> nodes, int shards) {
    long machines = nodes.stream().filter(it -> it.getStorage() && !it.getDraining()).count();
    return machines > Math.max(MAX_NODES_OF_A_SMALL_CLUSTER, shards);
  }

  public static boolean hasIdleMachines(View view) {
    return hasIdleMachines(view.getNodesList(), view.getGroupsCount() - 1);
  }

  /**
   * The shard of a key or a local id in a cluster that was never resharded. See {@link ShardMap}.
   */
  public static int shardOf(String keyOrId, int shards) {
    return (int) Long.remainderUnsigned(hash(keyOrId), shards);
  }

  /** FNV-1a with a final mixing step, so that keys which differ in one digit land far apart. */
  public static long hash(String text) {
    long hash = 0xcbf29ce484222325L;
    for (byte b : text.getBytes(UTF_8)) {
      hash = (hash ^ (b & 0xff)) * 0x100000001b3L;
    }
    hash = (hash ^ (hash >>> 32)) * 0x9e3779b97f4a7c15L;
    return hash ^ (hash >>> 29);
  }
}
