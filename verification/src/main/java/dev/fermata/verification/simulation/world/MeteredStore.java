package dev.fermata.verification.simulation.world;

import dev.fermata.core.port.Store;
import dev.fermata.memory.MemoryLoop;
import java.util.HexFormat;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Charges a lane for each step and byte of a machine's store, and fails the run if one task reads
 * or one value holds more than its {@link Bounds bound}.
 */
final class MeteredStore implements Store {
  private static final int FRAMES_SHOWN = 12;

  private final Store real;
  private final MemoryLoop loop;
  private final World world;
  private final Bounds bounds;
  private long task;
  private int reads;
  private boolean isAuditing;

  MeteredStore(Store real, MemoryLoop loop, World world, Bounds bounds) {
    this.real = real;
    this.loop = loop;
    this.world = world;
    this.bounds = bounds;
  }

  /** Does work whose reads are counted by themselves, and not against the task that runs it. */
  <T> T apart(Supplier<T> work) {
    followTask();
    int before = reads;
    reads = 0;
    T result = work.get();
    reads = before;
    return result;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    var value = real.get(key);
    countRead(value == null ? 0 : value.length);
    return value;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    loop.charge(1, value.length);
    if (value.length > bounds.valueBytes(key)) {
      world.fail(
          Check.BOUNDS,
          "%d bytes were stored under %s".formatted(value.length, HexFormat.of().formatHex(key)));
    }
    real.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    loop.charge(1, 0);
    real.delete(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    real.scan(
        from,
        to,
        (key, value) -> {
          countRead(value.length);
          return visitor.visit(key, value);
        });
  }

  @Override
  public void audit(Runnable check) {
    isAuditing = true;
    try {
      check.run();
    } finally {
      isAuditing = false;
    }
  }

  /** The replica's own image, as in a real node. The default would copy the store in one task. */
  @Override
  public Frozen freeze() {
    return real.freeze();
  }

  private void followTask() {
    if (task != loop.currentTask()) {
      task = loop.currentTask();
      reads = 0;
    }
  }

  private void countRead(int bytes) {
    if (isAuditing) {
      return;
    }
    loop.charge(1, bytes);
    followTask();
    if (task != 0 && ++reads == bounds.taskSteps() + 1) {
      world.fail(
          Check.BOUNDS,
          "a task read more than %d records, in %s".formatted(bounds.taskSteps(), callers()));
    }
  }

  private static String callers() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .filter(frame -> frame.getClassName().startsWith("dev.fermata.core."))
                    .limit(FRAMES_SHOWN)
                    .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
                    .toList())
        .toString();
  }
}
