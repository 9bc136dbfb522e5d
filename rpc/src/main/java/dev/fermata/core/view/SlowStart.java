package dev.fermata.core.view;

import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import org.jspecify.annotations.Nullable;

/**
 * Brings a group's preferred leader back into service gradually, as load balancers do with a new
 * server. The warm-up cannot run the user's programs, and a JVM that has never run them is too slow
 * for a whole shard's load. So the node first runs a growing share of the shard's workflows, and
 * only then gets its leads, one after another.
 */
public final class SlowStart {

  private static final int MAX_PERCENT = 50;

  private final int group;
  private final String self;
  private final ControlTimings timings;
  private View view = View.getDefaultInstance();
  private @Nullable NodeInfo node;
  private long sinceMillis;

  public SlowStart(int group, String self, ControlTimings timings) {
    this.timings = timings;
    this.group = group;
    this.self = self;
  }

  /** The ramp begins when a view shows that the preferred leader is another node, and is warm. */
  public void see(View newer, long nowMillis) {
    if (newer == view) {
      return;
    }
    view = newer;
    var before = node;
    node =
        Views.node(view, view.getGroups(group).getPreferredLeader())
            .filter(it -> Views.isInService(it) && !it.getWarming() && !it.getId().equals(self))
            .orElse(null);
    if (before == null || node == null || !before.getId().equals(node.getId())) {
      restart(nowMillis);
    }
  }

  public void restart(long nowMillis) {
    sinceMillis = nowMillis;
  }

  /** The node that is to run the workflow with this hash, if that is in its share by now. */
  public @Nullable String workerFor(int hash, long nowMillis) {
    if (node == null || !node.getWorker()) {
      return null;
    }
    long percent =
        MAX_PERCENT
            * Math.min(nowMillis - sinceMillis, timings.slowStartMillis)
            / timings.slowStartMillis;
    return hash % 100 < percent ? node.getId() : null;
  }

  /** Whether the time has come to hand this group's lead over. */
  public boolean isLeadDue(long nowMillis) {
    if (node == null) {
      return false;
    }
    int all = Views.leadsFrom(view, node.getId(), 0);
    int before = Views.leadsFrom(view, node.getId(), group + 1);
    return nowMillis - sinceMillis
        >= timings.slowStartMillis + timings.slowStartMillis * before / all;
  }
}
