package dev.fermata.core.admission;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.port.NodeEvent;
import dev.fermata.core.port.timing.AdmissionTimings;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts a lane's refusals by class and cause, and logs when overload starts and ends. Overload
 * starts with a refusal, and ends after a second without one.
 */
final class Refusals {
  private static final Logger LOG = LoggerFactory.getLogger(Refusals.class);

  private final int lane;
  private final Loop loop;
  private final Monitor monitor;

  /** Empty unless the lane is overloaded. */
  private final Map<String, Long> counts = new TreeMap<>();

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

  void count(Priority priority, Cause cause) {
    lastAt = loop.millis();
    if (!isOverloaded()) {
      startedAt = lastAt;
      monitor.count(NodeEvent.OVERLOAD_STARTED);
      LOG.warn(
          "Lane {} is overloaded: it refused a {} ({}), and its event loop is {} ms late",
          lane,
          priority.label(),
          cause.label(),
          loop.lagMillis());
      loop.after(AdmissionTimings.QUIET_REFUSALS_MILLIS, this::endIfQuiet);
    }

    counts.merge(priority.label() + "/" + cause.label(), 1L, Long::sum);
    monitor.refused(priority.label(), cause.label());
  }

  private void endIfQuiet() {
    long left = lastAt + AdmissionTimings.QUIET_REFUSALS_MILLIS - loop.millis();
    if (left > 0) {
      loop.after(left, this::endIfQuiet);
      return;
    }
    LOG.info(
        "Lane {} is no longer overloaded. In {} ms it refused {}",
        lane,
        lastAt - startedAt,
        counts.toString());
    monitor.count(NodeEvent.OVERLOAD_ENDED);
    counts.clear();
  }
}
