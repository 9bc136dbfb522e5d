package dev.fermata.core.view;

import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import java.util.Collection;
import java.util.Optional;

/**
 * Numbers the formats of all that nodes store and send, so that a cluster can be upgraded one node
 * at a time. It follows CockroachDB's cluster version, in two steps:
 *
 * <ol>
 *   <li>Once every node reports that it can read a format, the view <i>requires</i> it. A node that
 *       has saved such a view no longer starts under a build that cannot read it.
 *   <li>Once every node has saved that view, the format is <i>switched on</i>.
 * </ol>
 *
 * <p>Invariant: nothing is written in a format that is not switched on. To change a format, add a
 * constant here, go on reading the old form, and write the new one only where {@link #isOn}. A
 * shard's replicas see the view at different times, so only a leader may call that. What a command
 * does must depend on the command alone.
 *
 * <p>A step that would need two code paths raises {@link #OLDEST} instead, and takes one stop of
 * all nodes. Earlier builds are then refused as peers, and what they stored is converted as it is
 * first read. See journal/upgrades.md.
 */
public final class Formats {
  /** The name of this build, as nodes report it. */
  public static final String VERSION = "0.1.0";

  /** The oldest format that this build speaks. What an earlier release stored is converted. */
  public static final int OLDEST = 11;

  public static final int NEWEST = 11;

  private Formats() {}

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
                + " format %d. Its data was not changed. Start it with a newer Fermata, and without"
                + " --max-format.")
            .formatted(view.getCluster(), view.getRequiredFormat(), VERSION, maxFormat));
  }

  public static int readByAll(Collection<NodeInfo> nodes) {
    return nodes.stream().mapToInt(NodeInfo::getMaxFormat).min().orElse(0);
  }
}
