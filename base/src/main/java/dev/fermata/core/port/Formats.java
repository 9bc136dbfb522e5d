package dev.fermata.core.port;

import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import java.util.Collection;
import java.util.Optional;

/**
 * Numbers the formats of all that nodes store and send, so that a cluster can be upgraded one node
 * at a time. A build writes one format, {@link #NEWEST}, and reads all earlier ones.
 *
 * <p><b>Commands, stored bytes and journals</b> may change with a new format. Each group has a
 * format in its log, and only builds of that format lead it or run its workflows. Once a majority
 * of its voters run the later build, that build raises the group, for good. So no build interprets
 * what a later one has logged. An old command must still have its old result: convert it where it
 * is parsed.
 *
 * <p><b>Messages between nodes</b> only gain fields, which the earlier build ignores. One that it
 * must not ignore may be sent only where {@link #isOn}. That follows CockroachDB's cluster version:
 *
 * <ol>
 *   <li>Once every node reports a format, the view <i>requires</i> it. A node that has saved such a
 *       view no longer starts under an earlier build.
 *   <li>Once every node has saved that view, the format is <i>switched on</i>.
 * </ol>
 *
 * <p><b>Some things are read by both builds,</b> whatever a group's format, and may only gain
 * fields: the frames, Raft's entries, the token store's objects, a machine's marks, the archive's
 * names and cuts, and two keys of a shard's state, {@code StoredMark} and {@code OwnedKeys}. A
 * request that is logged whole, a trigger's JSON, an enum and the kinds of request may gain nothing
 * until the format {@link #isOn}. CONTRIBUTING.md has the whole list.
 *
 * <p>See journal/rolling-upgrades.md.
 */
public final class Formats {
  /** The name of this build, as nodes report it. */
  public static final String VERSION = "0.7.0";

  /** The format that this build writes. */
  public static final int NEWEST = 12;

  /**
   * The oldest format whose nodes can share a cluster with this build. From an earlier one, the
   * upgrade takes a stop of all nodes.
   */
  public static final int OLDEST = 11;

  /** The first format from which a cluster can be upgraded a node at a time. It never changes. */
  public static final int FIRST_ROLLING = 11;

  private Formats() {}

  /** The format that a log or a message names. Those up to the first rolling one name none. */
  public static int named(int field) {
    return Math.max(field, FIRST_ROLLING);
  }

  public static boolean isOn(int format, View view) {
    return view.getFormat() >= format;
  }

  /** Why a node that reads up to this format must not run in this cluster, for an operator. */
  public static Optional<String> whyTooOld(int maxFormat, View view) {
    if (view.getRequiredFormat() <= maxFormat) {
      return Optional.empty();
    }
    return Optional.of(
        ("Cluster %s has been upgraded to format %d, and this node (Fermata %s) reads only up to"
                + " format %d. Its data was not changed. Start it with a newer Fermata.")
            .formatted(view.getCluster(), view.getRequiredFormat(), VERSION, maxFormat));
  }

  /** The latest format that a majority of these voters have reached. */
  public static int ofMost(Collection<NodeInfo> voters) {
    int[] formats = voters.stream().mapToInt(NodeInfo::getMaxFormat).sorted().toArray();
    return formats[(formats.length - 1) / 2];
  }

  public static int readByAll(Collection<NodeInfo> nodes) {
    return nodes.stream().mapToInt(NodeInfo::getMaxFormat).min().orElse(0);
  }
}
