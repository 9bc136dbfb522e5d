package dev.fermata.core.cluster;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.View;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where clients should send their requests, as far as a node knows without asking another.
 *
 * @param leaders for each shard that serves, its presumed leader or ""
 */
public record ClusterMap(View view, List<String> leaders) {
  static ClusterMap of(NodeState node) {
    var view = node.view();
    var groups = IntStream.range(0, Groups.shardCount(view)).map(Groups::ofShard);
    return new ClusterMap(view, groups.mapToObj(it -> node.presumedLeader(view, it)).toList());
  }
}
