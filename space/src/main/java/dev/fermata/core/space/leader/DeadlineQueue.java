package dev.fermata.core.space.leader;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Timings;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;

/**
 * The timeouts of one leader. They are rounded up to a slot, so that thousands of waiting requests
 * share a few of the loop's timers, an idle shard has no timer, and all can be cancelled at once.
 */
final class DeadlineQueue {

  private record Slot(Loop.Timer timer, LinkedHashSet<Item> items) {}

  private final class Item implements Loop.Timer {
    final long due;
    final Runnable task;

    Item(long due, Runnable task) {
      this.due = due;
      this.task = task;
    }

    @Override
    public void cancel() {
      var slot = slots.get(due);
      if (slot != null) {
        slot.items().remove(this);
      }
    }
  }

  private final Loop loop;
  private final Map<Long, Slot> slots = new LinkedHashMap<>();
  private boolean closed;

  DeadlineQueue(Loop loop) {
    this.loop = loop;
  }

  Timings timings() {
    return loop.timings();
  }

  long millis() {
    return loop.millis();
  }

  Loop.Timer after(long millis, Runnable task) {
    long now = loop.millis();
    long due =
        Math.ceilDiv(now + Math.max(millis, 1), loop.timings().shard().deadlineSlotMillis)
            * loop.timings().shard().deadlineSlotMillis;
    var item = new Item(due, task);
    slots
        .computeIfAbsent(
            due, _ -> new Slot(loop.after(due - now, () -> run(due)), new LinkedHashSet<>()))
        .items()
        .add(item);
    return item;
  }

  /** Continues long work in a later turn of the loop. */
  void nextSlice(Runnable task) {
    loop.after(
        1,
        () -> {
          if (!closed) {
            task.run();
          }
        });
  }

  void close() {
    closed = true;
    slots.values().forEach(slot -> slot.timer().cancel());
    slots.clear();
  }

  private void run(long due) {
    // One at a time, because a task may cancel those behind it.
    for (var slot = slots.get(due);
        slot != null && !slot.items().isEmpty();
        slot = slots.get(due)) {
      slot.items().removeFirst().task.run();
    }
    slots.remove(due);
  }
}
