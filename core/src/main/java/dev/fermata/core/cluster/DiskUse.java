package dev.fermata.core.cluster;

import dev.fermata.core.port.Log;
import dev.fermata.core.schema.Heartbeat;
import java.util.Map;
import java.util.TreeMap;

/** What a node's lanes have last measured of its disk, for its heartbeats. Thread-safe. */
final class DiskUse {
  private final Map<Integer, Long> stateBytes = new TreeMap<>();
  private long spareBytes;

  /**
   * A replica that is catching up or damaged has no size. That keeps its cluster from splitting.
   */
  void measure(int group, Log<?, ?> log) {
    var report = log.report();
    if (report.waitingFor().isEmpty() && report.damage().isEmpty()) {
      note(group, log.stateBytes());
    } else {
      forget(group);
    }
  }

  private synchronized void note(int group, long bytes) {
    stateBytes.put(group, bytes);
  }

  synchronized void forget(int group) {
    stateBytes.remove(group);
  }

  synchronized void noteSpare(long bytes) {
    spareBytes = bytes;
  }

  synchronized void addTo(Heartbeat.Builder heartbeat) {
    heartbeat.putAllStateBytes(stateBytes).setSpareBytes(spareBytes);
  }
}
