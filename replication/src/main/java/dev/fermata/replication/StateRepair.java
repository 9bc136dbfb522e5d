package dev.fermata.replication;

import dev.fermata.replication.host.Host;
import dev.fermata.replication.store.StateStore;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the repair of one replica's damaged state: what was found, and whom to copy from next.
 *
 * <p>The state is only a function of the committed log, so Raft's safety does not rest on it. The
 * replica therefore keeps its log, its standing and its vote, and goes on acknowledging entries,
 * like a witness in Viewstamped Replication. It copies the state of any other member, and applies
 * its own log from there. The damaged state is deleted only after the copy is durable.
 *
 * <p>All replicas may be damaged, each in another place. A copy can then be pieced together only
 * from states at one index. So a state whose read has failed is <i>reopened</i> at its last save,
 * and keeps up by its leader's diffs, which need no reads. It leads again only if no other replica
 * does. One that has lost writes is reopened too, at its last flush.
 */
final class StateRepair {
  private static final Logger LOG = LoggerFactory.getLogger(StateRepair.class);

  private static final String NO_SOURCE =
      "; no other replica has given it a whole copy. It keeps trying, but if all of them are up and say this, restore a backup";

  private final Host host;
  private final int group;
  private String damage = "";
  private long foundAtMillis;
  private int attempts;
  private boolean hasTriedAll;
  private boolean reopened;
  private long mayReopenAt;
  private @Nullable String offeredBy;

  /** The last index that the replica's own log turned out to lack. A copy must have applied it. */
  private long missingIndex;

  StateRepair(Host host, int group) {
    this.host = host;
    this.group = group;
  }

  void check(StateStore store) {
    String found = store.checkForDamage();
    if (found != null && !isNeeded()) {
      damage = found;
      foundAtMillis = host.loop.millis();
      attempts = 0;
      hasTriedAll = false;
      LOG.warn(
          "The state of group {} is damaged: {}. It will be copied from another replica, if there is one.",
          group,
          found);
    }
  }

  boolean isNeeded() {
    return !damage.isEmpty();
  }

  /** In words for an operator; empty if nothing is damaged. */
  String description() {
    if (!isNeeded()) {
      return "";
    }
    return "its state is damaged: " + damage + (hasTriedAll ? NO_SOURCE : "");
  }

  void onMissingEntry(long index) {
    missingIndex = index;
  }

  /** The lowest applied index of a copy that a log with this {@code floor} can continue. */
  long lowestUsefulIndex(long floor) {
    return Math.max(floor, missingIndex);
  }

  /** The node to copy from: first the leader, whose state is the newest, then each other voter. */
  String nextSource(List<String> others, @Nullable String leader) {
    int first = leader == null ? 0 : Math.max(0, others.indexOf(leader));
    hasTriedAll = attempts >= others.size();
    return others.get((first + attempts++) % others.size());
  }

  /** Those who are asked for what the source cannot read. This node's own state is one of them. */
  List<String> standIns(List<String> sources, String source) {
    return Stream.concat(sources.stream(), Stream.of(host.self))
        .filter(node -> !node.equals(source))
        .toList();
  }

  /**
   * Whether to reopen the state now. It pauses between tries, since the same read may fail again.
   */
  boolean beginsToReopen(StateStore store) {
    if (host.now() < mayReopenAt || !store.canBeReopened()) {
      return false;
    }
    mayReopenAt = host.now() + host.timings.raft().leaderTimeoutMillis;
    reopened = true;
    return true;
  }

  /** Keeps the state able to take writes, and so in step with the other replicas. */
  void stopCompacting() {
    host.loop.offload(
        () -> {
          host.disk.stopCompacting(group);
          return true;
        },
        _ -> {});
  }

  boolean hasReopened() {
    return reopened;
  }

  void onCopyOffered(String leader) {
    offeredBy = leader;
  }

  /**
   * The nodes to copy from. A replica that is far behind may know only voters that have since left,
   * so the last leader that offered it a copy is among them.
   */
  List<String> sources(List<String> otherVoters) {
    return Stream.concat(Stream.ofNullable(offeredBy), otherVoters.stream()).distinct().toList();
  }

  void onCopyInstalled() {
    if (isNeeded()) {
      damage = "";
      reopened = false;
      LOG.info(
          "The state of group {} is repaired, {} ms after its damage was found",
          group,
          host.loop.millis() - foundAtMillis);
    }
  }
}
