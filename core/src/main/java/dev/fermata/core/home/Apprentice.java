package dev.fermata.core.home;

import dev.fermata.core.control.Views;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import org.jspecify.annotations.Nullable;

/**
 * The node that is to get a shard's lead back. It may have just started, and a JVM that has never
 * run a workflow is far too slow for a shard's worth of them. So it first runs a growing share.
 */
final class Apprentice {
  /** Until then it is busy catching up, and compiling its gateway. */
  private static final long BEGINS_AFTER_MILLIS = 6_000;

  private static final long MILLIS_FOR_A_PERCENT = 180;
  private static final long MOST_PERCENT = 50;

  private final Loop loop;
  private @Nullable String node;
  private long since;

  Apprentice(Loop loop) {
    this.loop = loop;
  }

  void see(View view, int group, String self) {
    var preferred = view.getGroups(group).getPreferredLeader();
    var heir =
        view.getNodesList().stream()
            .filter(other -> Views.isInService(other) && other.getWorker())
            .map(NodeInfo::getId)
            .filter(id -> id.equals(preferred) && !id.equals(self))
            .findFirst()
            .orElse(null);
    if (heir != null && !heir.equals(node)) {
      since = loop.millis();
    }
    node = heir;
  }

  /** Null unless the workflow with this hash is in its share by now. */
  @Nullable String takes(int hash) {
    if (node == null) {
      return null;
    }
    long percent = (loop.millis() - since - BEGINS_AFTER_MILLIS) / MILLIS_FOR_A_PERCENT;
    return hash % 100 < Math.min(percent, MOST_PERCENT) ? node : null;
  }
}
