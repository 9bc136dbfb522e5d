package dev.fermata.core.control;

import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.AutoSplit;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Doubles the number of shards when they have grown large, or when added nodes have the lanes for
 * twice as many. Nothing less would help, since linear hashing leaves the other shards as they are.
 * It adds one shard at a time, each only while the cluster is sound, at rest, and has room.
 *
 * <p>Invariant: size raises the target only if the median shard has grown by half since the last
 * decision. So neither a key too large for any shard nor a compaction that is late causes a loop.
 */
public final class AutoSplitter {
  private static final Logger LOG = LoggerFactory.getLogger(AutoSplitter.class);

  public static final int INITIAL_SHARDS = 8;
  public static final AutoSplit DEFAULT =
      AutoSplit.newBuilder()
          .setShardBytes(10L << 30)
          .setAfterMillis(ControlTimings.SPLIT_AFTER_MILLIS)
          .setMaxShards(ShardMap.MAX_SHARDS)
          .build();

  private static final long NOT_YET = Long.MAX_VALUE;

  private final HeartbeatTable heartbeats;
  private long calmSinceMillis = NOT_YET;
  private long neededSinceMillis = NOT_YET;
  private int loggedTarget;
  private boolean lackedRoom;

  AutoSplitter(HeartbeatTable heartbeats) {
    this.heartbeats = heartbeats;
  }

  /** The policy for a new cluster, in which only nodes that come later bring more shards. */
  public static AutoSplit forFounders(AutoSplit policy, List<NodeInfo> nodes) {
    int founders = (int) nodes.stream().filter(ViewBuilder::takesReplicas).count();
    return policy.toBuilder().setFoundingNodes(founders).clearFloorBytes().build();
  }

  /** Takes the next step, if one is due. It must see every view, and the present one regularly. */
  void enterInto(ViewBuilder draft, long nowMillis) {
    var view = draft.build();
    if (!view.hasAutoSplit() || draft.whyNoResharding() != null || !isSoundAndAtRest(view)) {
      calmSinceMillis = NOT_YET;
      neededSinceMillis = NOT_YET;
      return;
    }
    calmSinceMillis = Math.min(calmSinceMillis, nowMillis);
    neededSinceMillis = Math.min(neededSinceMillis, nowMillis);
    var policy = view.getAutoSplit();
    var map = ShardMap.of(view);
    long calmMillis = nowMillis - calmSinceMillis;
    if (map.count() < policy.getTarget()) {
      if (calmMillis >= Math.min(policy.getAfterMillis(), ControlTimings.BETWEEN_SPLITS_MILLIS)
          && hasRoomToSplit(view, map.parentOf(map.count()))) {
        var _ = Resharding.begin(draft, map.count() + 1, heartbeats.starts());
      }
      return;
    }
    long bytes = median(IntStream.range(0, map.count()).mapToLong(shard -> sizeOf(view, shard)));
    int wanted =
        Math.min(policy.getMaxShards(), Math.max(bySize(policy, map, bytes), byLanes(view, map)));
    if (wanted <= map.count()) {
      neededSinceMillis = nowMillis;
      if (calmMillis >= ControlTimings.BETWEEN_SPLITS_MILLIS
          && bytes < policy.getFloorBytes() / 8 * 7) {
        draft.setAutoSplit(policy.toBuilder().setFloorBytes(bytes).build());
      }
    } else if (nowMillis - neededSinceMillis >= policy.getAfterMillis()) {
      if (wanted != loggedTarget) {
        loggedTarget = wanted;
        LOG.info(
            "Going from {} to {} shards, since the median one has {} MiB, and there are {} lanes",
            map.count(),
            wanted,
            bytes >> 20,
            lanes(view));
      }
      draft.setAutoSplit(policy.toBuilder().setTarget(wanted).setFloorBytes(bytes).build());
    }
  }

  private static int bySize(AutoSplit policy, ShardMap map, long medianBytes) {
    int shards = map.count();
    boolean hasGrown = medianBytes > policy.getFloorBytes() + policy.getFloorBytes() / 2;
    while (hasGrown
        && shards < ShardMap.MAX_SHARDS
        && medianBytes * map.count() / shards > policy.getShardBytes()) {
      shards = map.withCount(shards).nextEvenCount();
    }
    return shards;
  }

  private static int byLanes(View view, ShardMap map) {
    int lanes = stores(view).size() > view.getAutoSplit().getFoundingNodes() ? lanes(view) : 0;
    while (map.nextEvenCount() <= Math.min(lanes, ShardMap.MAX_SHARDS)) {
      map = map.withCount(map.nextEvenCount());
    }
    return map.count();
  }

  /** A node that is gone for good is no obstacle once its replicas have been rebuilt. */
  private boolean isSoundAndAtRest(View view) {
    var sound =
        stores(view).stream()
            .filter(it -> !it.hasSlow() && !it.getWarming() && it.getGroupsWithoutRoomCount() == 0)
            .map(NodeInfo::getId)
            .collect(Collectors.toSet());
    var leaders = heartbeats.leaders();
    return view.getPendingShards() == 0
        && view.getGroupsList().stream()
            .allMatch(it -> !it.getMoving() && sound.containsAll(it.getReplicasList()))
        && IntStream.range(0, Groups.shardCount(view))
            .map(Groups::ofShard)
            .allMatch(
                group ->
                    leaders.containsKey(group)
                        && sizesOf(view, group).count() >= view.getReplicasPerShard());
  }

  /** Any node may get the copy. */
  private boolean hasRoomToSplit(View view, int shard) {
    long needed = ShardMap.roomToSplit(sizeOf(view, shard));
    var full =
        stores(view).stream()
            .map(NodeInfo::getId)
            .filter(node -> heartbeats.spareBytes(node) < needed)
            .toList();
    if (!full.isEmpty() && !lackedRoom) {
      LOG.warn("Shard {} is not split until {} have {} MiB to spare", shard, full, needed >> 20);
    }
    lackedRoom = !full.isEmpty();
    return full.isEmpty();
  }

  private long sizeOf(View view, int shard) {
    return median(sizesOf(view, Groups.ofShard(shard)));
  }

  private LongStream sizesOf(View view, int group) {
    return view.getGroups(group).getReplicasList().stream()
        .flatMapToLong(node -> heartbeats.stateBytes(node, group).stream());
  }

  /** The lower of the middle two, so that one large shard of two does not count. */
  private static long median(LongStream values) {
    var sorted = values.sorted().toArray();
    return sorted[(sorted.length - 1) / 2];
  }

  private static int lanes(View view) {
    return stores(view).stream().mapToInt(node -> Math.max(1, node.getLanes())).sum();
  }

  private static List<NodeInfo> stores(View view) {
    return view.getNodesList().stream()
        .filter(node -> node.getUp() && ViewBuilder.takesReplicas(node))
        .toList();
  }
}
