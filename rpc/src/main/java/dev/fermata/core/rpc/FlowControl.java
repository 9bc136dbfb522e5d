package dev.fermata.core.rpc;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Network;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Backpressure for sends: holds back work for a connection that has no room, and runs it in order
 * as the connection drains. Each node has two queues, as it has two connections, so neither a slow
 * node nor a large message delays the others.
 *
 * <p>The limit is on unsent bytes, and not on unanswered requests. A request may wait long for its
 * answer, and could then block the very request that it waits for.
 */
final class FlowControl {
  /**
   * The bound on each queue, beyond which tasks are dropped. A task only refers to an existing
   * message.
   */
  static final int MAX_WAITING = 100_000;

  private record Connection(String node, boolean bulk) {}

  private final Loop loop;
  private final Network network;
  private final Map<Connection, SequencedMap<Object, Runnable>> queues = new LinkedHashMap<>();
  private boolean polling;

  FlowControl(Loop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  /**
   * Runs the task now or when there is room, unless one with an equal key is waiting already.
   *
   * @return false if the queue is full, and the task was dropped
   */
  boolean submit(String node, boolean bulk, Object key, Runnable task) {
    var queue = queues.isEmpty() ? null : queues.get(new Connection(node, bulk));
    if (queue == null && network.hasRoom(node, bulk)) {
      task.run();
      return true;
    }
    queue = queues.computeIfAbsent(new Connection(node, bulk), _ -> new LinkedHashMap<>());
    if (queue.size() >= MAX_WAITING) {
      return false;
    }
    queue.putIfAbsent(key, task);
    pollSoon();
    return true;
  }

  /** Forgets the task with this key, if it still waits. */
  void withdraw(String node, boolean bulk, Object key) {
    var queue = queues.isEmpty() ? null : queues.get(new Connection(node, bulk));
    if (queue != null) {
      queue.remove(key);
    }
  }

  private void pollSoon() {
    if (!polling && !queues.isEmpty()) {
      polling = true;
      loop.after(loop.timings().rpc().urgentPollMillis, this::poll);
    }
  }

  private void poll() {
    polling = false;
    for (var entry : List.copyOf(queues.entrySet())) {
      var connection = entry.getKey();
      var queue = entry.getValue();
      while (!queue.isEmpty() && network.hasRoom(connection.node, connection.bulk)) {
        queue.pollFirstEntry().getValue().run();
      }
    }
    queues.values().removeIf(Map::isEmpty);
    pollSoon();
  }
}
