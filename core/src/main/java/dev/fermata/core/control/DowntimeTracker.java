package dev.fermata.core.control;

import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.schema.View;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Measures how long the view has shown each replica of one group as down. Followers measure too, so
 * a change of leader does not reset the time.
 */
final class DowntimeTracker {
  private final long limitMillis;
  private final Map<String, Long> downMillis = new TreeMap<>();

  DowntimeTracker(long limitMillis) {
    this.limitMillis = limitMillis;
  }

  void tick(View view, List<String> replicas) {
    downMillis.keySet().retainAll(replicas);
    for (var node : replicas) {
      if (Views.isUp(view, node)) {
        downMillis.remove(node);
      } else {
        downMillis.merge(node, ControlTimings.TICK_MILLIS, Long::sum);
      }
    }
  }

  Set<String> down() {
    return downMillis.keySet();
  }

  /** One of these voters that has been down for at least the limit, if any has. */
  Optional<String> overdue(List<String> voters) {
    return voters.stream()
        .filter(node -> downMillis.getOrDefault(node, 0L) >= limitMillis)
        .findFirst();
  }
}
