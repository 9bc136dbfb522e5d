package dev.fermata.node.loop;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.fermata.core.port.Loop;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A lane's timers. Nearly all distant ones are timeouts that get cancelled, and keeping thousands
 * of them in the event loop's heap costs a cache miss for each level. So, as in a timing wheel,
 * they wait in one list for each span of time. Those that are left when their span begins enter the
 * heap, in the order in which they were set, and so fire as exactly as any other.
 */
final class DistantTimers {
  /** A span is 2^27 ns, or 134 ms. */
  private static final int SPAN_BITS = 27;

  private final EventLoop thread;
  private final Executor guarded;
  private final Map<Long, Span> spans = new HashMap<>();

  /** {@code guarded} runs a task on the spot, and handles its failure. */
  DistantTimers(EventLoop thread, Executor guarded) {
    this.thread = thread;
    this.guarded = guarded;
  }

  Loop.Timer after(long nanos, Runnable task) {
    var timer = new Entry(System.nanoTime() + Math.clamp(nanos, 0, Long.MAX_VALUE / 2), task);
    if (nanos >> SPAN_BITS > 0 && thread.inEventLoop()) {
      spans.computeIfAbsent(timer.dueNanos >> SPAN_BITS, Span::new).add(timer);
    } else {
      timer.enterHeap();
    }
    return timer;
  }

  int spans() {
    return spans.size();
  }

  private final class Span {
    final long number;
    final Future<?> beginning;
    @Nullable Entry first;
    @Nullable Entry last;

    Span(long number) {
      this.number = number;
      beginning =
          thread.schedule(this::begin, (number << SPAN_BITS) - System.nanoTime(), NANOSECONDS);
    }

    void add(Entry timer) {
      timer.span = this;
      timer.previous = last;
      if (last == null) {
        first = timer;
      } else {
        last.next = timer;
      }
      last = timer;
    }

    void remove(Entry timer) {
      if (timer.previous == null) {
        first = timer.next;
      } else {
        timer.previous.next = timer.next;
      }
      if (timer.next == null) {
        last = timer.previous;
      } else {
        timer.next.previous = timer.previous;
      }
      timer.span = null;
      timer.previous = null;
      timer.next = null;
      if (first == null) {
        spans.remove(number);
        beginning.cancel(false);
      }
    }

    private void begin() {
      for (var timer = first; timer != null; timer = first) {
        remove(timer);
        timer.enterHeap();
      }
    }
  }

  private final class Entry implements Loop.Timer, Runnable {
    final long dueNanos;
    final Runnable task;
    @Nullable Span span;
    @Nullable Entry previous;
    @Nullable Entry next;
    @Nullable Future<?> inHeap;

    Entry(long dueNanos, Runnable task) {
      this.dueNanos = dueNanos;
      this.task = task;
    }

    void enterHeap() {
      inHeap = thread.schedule(this, dueNanos - System.nanoTime(), NANOSECONDS);
    }

    @Override
    public void run() {
      guarded.execute(task);
    }

    @Override
    public void cancel() {
      if (span != null) {
        span.remove(this);
      } else if (inHeap != null) {
        inHeap.cancel(false);
      }
    }
  }
}
