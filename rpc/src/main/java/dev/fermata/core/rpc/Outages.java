package dev.fermata.core.rpc;

import java.util.stream.IntStream;

/**
 * What a lane knows about groups that have no majority. Its own requests show that first, but also
 * during any election. The view is surer, but later, and stands still without the control group.
 */
public final class Outages {
  private Outages() {}

  /** Whether either sign says that the group is down. */
  public static boolean mayBeDown(Router router, int group) {
    return router.isLeaderless(group) || isDownInView(router, group);
  }

  /** Whether both say so. */
  public static boolean isDown(Router router, int group) {
    return router.isLeaderless(group) && isDownInView(router, group);
  }

  /** The groups of the shards that {@link #mayBeDown}. */
  public static IntStream shardGroups(Router router) {
    return IntStream.range(0, Groups.shardCount(router.view()))
        .map(Groups::ofShard)
        .filter(group -> mayBeDown(router, group));
  }

  private static boolean isDownInView(Router router, int group) {
    var voters = router.view().getGroups(group).getWantedList();
    var nodes = router.view().getNodesList().stream();
    long down = nodes.filter(node -> !node.getUp() && voters.contains(node.getId())).count();
    return voters.size() - down <= voters.size() / 2;
  }
}
