package dev.fermata.core.cluster;

import dev.fermata.core.schema.Census;
import dev.fermata.core.schema.View;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's current state as one node sees it. Before bootstrap it has no nodes and no shards.
 *
 * @param splitLacksRoomOn the nodes for whose disks a resharding waits
 */
public record ClusterOverview(
    View view, Group sequencer, List<Group> shards, List<String> splitLacksRoomOn) {
  /**
   * One group.
   *
   * @param id the shard's number, or -1 for the control group
   * @param leader null if no replica says that it leads
   * @param format that of the release which leads it, or 0 without a leader
   * @param census all zero without a leader
   * @param waiting for each replica that cannot serve, why not
   * @param damage for each replica whose state is damaged, what was found
   * @param lag for each replica that answered, how many entries it is behind the most advanced one
   */
  public record Group(
      int id,
      @Nullable String leader,
      int format,
      List<String> replicas,
      Census census,
      Map<String, String> waiting,
      Map<String, String> damage,
      Map<String, Long> lag) {}
}
