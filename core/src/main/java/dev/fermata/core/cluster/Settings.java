package dev.fermata.core.cluster;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.port.Formats;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.program.LoadResult;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.shard.Shard;
import java.util.List;
import java.util.function.Function;

/**
 * A node's settings.
 *
 * @param self its id, addresses, zone and roles
 * @param seeds peer addresses, as host:port, at which it asks for the view when it has no other way
 * @param rebuildAfterMillis how long a node may be silent before its replicas are rebuilt elsewhere
 * @param loader turns a JAR into a program
 * @param speculateAfter how many reads in a row must have found enough before a worker speculates
 *     on the next
 */
public record Settings(
    NodeInfo self,
    List<String> seeds,
    Lanes lanes,
    long rebuildAfterMillis,
    Shard.Settings shard,
    Function<ByteString, LoadResult> loader,
    int speculateAfter,
    Budgets budgets) {

  /** A wrong speculative read costs about as much as ten right ones save. */
  public static final int SPECULATE_AFTER = 32;

  public Settings {
    if (self.getId().isEmpty() || self.getId().contains(":")) {
      throw new IllegalArgumentException("a node needs an id, without a colon: " + self.getId());
    }
    if (self.getMaxFormat() == 0) {
      self = self.toBuilder().setMaxFormat(Formats.NEWEST).build();
    }
    self = self.toBuilder().setVersion(Formats.VERSION).setLanes(lanes.forGroups()).build();
    var peer = self.getPeer();
    seeds = seeds.stream().filter(seed -> !seed.equals(peer)).distinct().toList();
  }

  public static Settings of(NodeInfo self, List<String> seeds, Lanes lanes) {
    return new Settings(
        self,
        seeds,
        lanes,
        ControlTimings.REBUILD_AFTER_MILLIS,
        Shard.Settings.DEFAULT,
        LoadResult::of,
        SPECULATE_AFTER,
        Budgets.DEFAULT);
  }

  public Settings withRebuildAfterMillis(long millis) {
    return new Settings(self, seeds, lanes, millis, shard, loader, speculateAfter, budgets);
  }

  public Settings withShard(Shard.Settings other) {
    return new Settings(
        self, seeds, lanes, rebuildAfterMillis, other, loader, speculateAfter, budgets);
  }

  public Settings withLoader(Function<ByteString, LoadResult> other) {
    return new Settings(
        self, seeds, lanes, rebuildAfterMillis, shard, other, speculateAfter, budgets);
  }

  public Settings withSpeculateAfter(int reads) {
    return new Settings(self, seeds, lanes, rebuildAfterMillis, shard, loader, reads, budgets);
  }

  public Settings withBudgets(Budgets other) {
    return new Settings(
        self, seeds, lanes, rebuildAfterMillis, shard, loader, speculateAfter, other);
  }
}
