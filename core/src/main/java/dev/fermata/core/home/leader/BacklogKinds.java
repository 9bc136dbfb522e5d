package dev.fermata.core.home.leader;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Start;
import dev.fermata.core.workflow.Program;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;

/**
 * Counts a home's runnable workflows by kind, so that a full backlog refuses only more of what has
 * filled it. Which shards a program will need is not known at its start, so its kind is its type. A
 * transaction names its keys, so its kind is the shards that it needs.
 */
final class BacklogKinds {
  /** No type has this name, nor that of a set of shards. */
  private static final String NEEDS_A_MISSING_SHARD = "[missing]";

  private final Router router;
  private final Map<String, Integer> counts = new HashMap<>();

  BacklogKinds(Router router) {
    this.router = router;
  }

  /** This parses a transaction, so it is meant only for a home whose backlog is full. */
  String kindOf(Start start) {
    if (!start.getProgram().isEmpty()) {
      return start.getType();
    }
    var shards = new TreeSet<Integer>();
    Program.keysOfTransaction(start.getInput()).forEach(key -> shards.add(router.shardOf(key)));
    return shards.stream().map(Groups::ofShard).anyMatch(router::isLeaderless)
        ? NEEDS_A_MISSING_SHARD
        : shards.toString();
  }

  void add(String kind, int change) {
    counts.merge(kind, change, (a, b) -> a + b == 0 ? null : a + b);
  }

  int count(String kind) {
    return counts.getOrDefault(kind, 0);
  }
}
