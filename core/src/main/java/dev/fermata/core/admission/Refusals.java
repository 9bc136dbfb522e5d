package dev.fermata.core.admission;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Monitor;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts a lane's refusals by class and cause, and logs when overload starts and ends. It starts
 * with a refusal, and ends after a second without one.
 */
final class Refusals {
  private static final Logger LOG = LoggerFactory.getLogger(Refusals.class);
  private static final long QUIET_MILLIS = 1_000;

  private final int lane;
  private final Loop loop;
  private final Monitor monitor;

  /** These two are empty unless the lane is overloaded. */
  private final Map<String, Long> counts = new TreeMap<>();

  private final Map<Priority, Long> lastDelayedAt = new EnumMap<>(Priority.class);
  private long startedAt;
  private long lastAt;

  Refusals(int lane, Loop loop, Monitor monitor) {
    this.lane = lane;
    this.loop = loop;
    this.monitor = monitor;
  }

  boolean isOverloaded() {
    return !counts.isEmpty();
  }

  /** Whether tasks of this class have lately been refused for waiting too long. */
  boolean hasStandingQueue(Priority priority, long now) {
    var at = lastDelayedAt.get(priority);
    return at != null && now - at < QUIET_MILLIS;
  }

  void count(Priority priority, Cause cause) {
    lastAt = loop.millis();
    if (!isOverloaded()) {
      startedAt = lastAt;
      LOG.warn(
          "Lane {} is overloaded: it refused a {} ({}), and its event loop is {} ms late",
          lane,
          priority.label(),
          cause.label(),
          loop.lagMillis());
      loop.after(QUIET_MILLIS, this::endIfQuiet);
    }
    if (cause == Cause.QUEUE_DELAY) {
      lastDelayedAt.put(priority, lastAt);
    }
    counts.merge(priority.label() + "/" + cause.label(), 1L, Long::sum);
    monitor.refused(priority.label(), cause.label());
  }

  private void endIfQuiet() {
    long left = lastAt + QUIET_MILLIS - loop.millis();
    if (left > 0) {
      loop.after(left, this::endIfQuiet);
      return;
    }
    LOG.info(
        "Lane {} is no longer overloaded. In {} ms it refused {}",
        lane,
        lastAt - startedAt,
        counts.toString());
    counts.clear();
    lastDelayedAt.clear();
  }
}
