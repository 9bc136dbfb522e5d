package dev.fermata.node.calls;

import dev.fermata.core.port.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The calls of one {@link ConnectionPool} that wait for room on the node's disk for their answers.
 * Each service has a queue of its own, since services that share a pool do not share their room.
 */
final class RoomQueue {
  private final Loop loop;
  private final Consumer<PendingCall> hasRoom;
  private final Map<String, Deque<PendingCall>> queues = new LinkedHashMap<>();
  private int size;
  private boolean pollIsDue;

  RoomQueue(Loop loop, Consumer<PendingCall> hasRoom) {
    this.loop = loop;
    this.hasRoom = hasRoom;
  }

  int size() {
    return size;
  }

  /** Passes the call on once it has room, which is at once unless the disk is short. */
  void add(PendingCall call) {
    var service = call.post.service();
    if (!queues.containsKey(service) && call.reserveRoom()) {
      hasRoom.accept(call);
      return;
    }
    var queue = queues.computeIfAbsent(service, _ -> new ArrayDeque<>());
    if (call.repeat != null) {
      queue.addFirst(call); // Behind a long queue it would always go stale.
    } else {
      queue.addLast(call);
    }
    size++;
    pollIfAnyWaits();
  }

  void expire(long now) {
    size = 0;
    for (var queue : queues.values()) {
      queue.removeIf(call -> call.expireForShortage(now));
      size += queue.size();
    }
  }

  private void pollIfAnyWaits() {
    if (!queues.isEmpty() && !pollIsDue) {
      pollIsDue = true;
      loop.after(AnswerGate.POLL_MILLIS, this::poll);
    }
  }

  private void poll() {
    pollIsDue = false;
    for (var queue : queues.values()) {
      while (!queue.isEmpty() && queue.element().reserveRoom()) {
        size--;
        hasRoom.accept(queue.remove());
      }
    }
    queues.values().removeIf(Deque::isEmpty);
    pollIfAnyWaits();
  }
}
