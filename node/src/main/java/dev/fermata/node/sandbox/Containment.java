package dev.fermata.node.sandbox;

import dev.fermata.core.sandbox.Isolation;
import dev.fermata.core.sandbox.Overrun;
import dev.fermata.core.schema.sandbox.SandboxResponse;
import dev.fermata.node.loop.Halt;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;

/** One node's watchdog, sandboxes and crash record, with their metrics. */
public final class Containment implements Watchdog.Listener {
  /**
   * The allocation limit: about 50 times what the interpreter allocates between two checkpoints.
   */
  public static final long MAX_LANE_BYTES = 128 << 20;

  /** On a small heap the limit is this fraction of it instead. */
  private static final int HEAP_DIVISOR = 16;

  /**
   * A lane may always have two runs. If each holds a checkpoint of this fraction of the lane's part
   * of the heap, they stay within what active runs may overdraw.
   */
  private static final int CHECKPOINT_DIVISOR = 8;

  private final MeterRegistry registry;
  private final CrashRecord record;
  private final Counter crashes;
  private final SandboxPool pool;
  private final Watchdog watchdog;

  public Containment(Path data, SandboxPool.Limits limits, MeterRegistry registry)
      throws IOException {
    this.registry = registry;
    record = new CrashRecord(data.resolve("slow-workflows"));
    for (var place : List.of("node", "sandbox")) {
      List.of(true, false).forEach(memory -> overruns(place, memory));
    }
    crashes =
        Counter.builder("fermata.sandbox.crashes")
            .description("Sandbox processes that did not start, or ended without an answer")
            .register(registry);
    pool = new SandboxPool(limits, this::count);
    Gauge.builder("fermata.sandbox.waiting", pool::waiting)
        .description("Workflows that wait for a sandbox process")
        .register(registry);
    watchdog = new Watchdog(this);
  }

  /** Call this on the lane's own thread. */
  public Isolation forLane(Executor lane, int lanes) {
    long heap = Runtime.getRuntime().maxMemory();
    long maxBytes = Math.min(MAX_LANE_BYTES, heap / HEAP_DIVISOR);
    return new Isolation(
        watchdog.guard(), pool.forLane(lane), maxBytes, heap / lanes / CHECKPOINT_DIVISOR);
  }

  public Watchdog watchdog() {
    return watchdog;
  }

  /** The workflows that were holding up a lane when this node last died. */
  public List<String> suspects() {
    return record.inherited();
  }

  @Override
  public void slow(List<String> workflows) {
    record.write(workflows.stream().filter(workflow -> !workflow.isEmpty()).toList());
  }

  @Override
  public void overran(Overrun overrun) {
    overruns("node", overrun.isMemory()).increment();
  }

  @Override
  public void stuck(String workflow, String location) {
    if (workflow.isEmpty()) {
      return; // This is a replay for the console, which blocks no lane.
    }
    Halt.because(
        new IllegalStateException(
            "%s: its code at %s cannot be stopped. It will run next in a sandbox."
                .formatted(workflow, location)));
  }

  private void count(SandboxResponse response) {
    if (response.hasOverrun()) {
      overruns("sandbox", response.getOverrun().getMemory()).increment();
    } else if (response.hasCrashed()) {
      crashes.increment();
    }
  }

  private Counter overruns(String place, boolean memory) {
    return Counter.builder("fermata.program.overruns")
        .description("Times that a user's code was stopped at a limit")
        .tags("in", place, "limit", memory ? "memory" : "cpu")
        .register(registry);
  }
}
