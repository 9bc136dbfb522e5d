package dev.fermata.stubs;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Knows for how long each event loop has been behind. A request that such a loop reads may have
 * waited in its socket for all that time, which is not its sender's doing.
 */
final class LoopWatch {
  private static final long TICK_MICROS = 100_000;
  private static final long PROMPT_MICROS = 2 * TICK_MICROS;

  private static final class Ticks implements Runnable {
    private long lastAt = Clock.LOCAL.now();
    private long lastPromptAt = lastAt;

    @Override
    public void run() {
      long now = Clock.LOCAL.now();
      lastPromptAt = now - lastAt <= PROMPT_MICROS ? now : lastPromptAt;
      lastAt = now;
    }
  }

  private final Map<EventExecutor, Ticks> loops = new HashMap<>();

  LoopWatch(EventExecutorGroup group) {
    for (var loop : group) {
      var ticks = new Ticks();
      loops.put(loop, ticks);
      var _ = loop.scheduleWithFixedDelay(ticks, 0, TICK_MICROS, MICROSECONDS);
    }
  }

  /** It is 0 while the loop keeps up. Only that loop may ask. */
  long behindMicros(EventExecutor loop, long now) {
    long since = now - Objects.requireNonNull(loops.get(loop)).lastPromptAt;
    return since <= PROMPT_MICROS ? 0 : since;
  }
}
