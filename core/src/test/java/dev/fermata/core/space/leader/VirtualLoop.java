package dev.fermata.core.space.leader;

import dev.fermata.core.port.Loop;
import java.util.LinkedHashMap;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A loop whose time passes only when it is told to. The test kit's is out of this module's reach.
 */
public final class VirtualLoop implements Loop {
  private final NavigableMap<Long, LinkedHashMap<Object, Runnable>> tasks = new TreeMap<>();
  private final Random random;
  private long now;
  private long lagMillis;
  private double use = 1;
  private boolean busy;

  public VirtualLoop(long seed) {
    random = new Random(seed);
  }

  public void setUse(double use) {
    this.use = use;
  }

  @Override
  public double use() {
    return use;
  }

  public void setLagMillis(long millis) {
    lagMillis = millis;
  }

  public void setBusy(boolean isBusy) {
    busy = isBusy;
  }

  @Override
  public boolean isBusy() {
    return busy;
  }

  /** Lets time pass inside a task. The timers that fall due meanwhile are late. */
  public void block(long millis) {
    now += millis;
  }

  public void runFor(long millis) {
    runUntil(() -> false, millis);
  }

  /** Says whether the condition came to hold within the time. */
  public boolean runUntil(BooleanSupplier condition, long millis) {
    long end = now + millis;
    while (!condition.getAsBoolean()) {
      var first = tasks.firstEntry();
      if (first == null || first.getKey() > end) {
        now = Math.max(now, end);
        return false;
      }
      now = Math.max(now, first.getKey());
      var task = first.getValue().pollFirstEntry();
      if (task == null) {
        tasks.remove(first.getKey());
      } else {
        task.getValue().run();
      }
    }
    return true;
  }

  @Override
  public Timer after(long millis, Runnable task) {
    var due = tasks.computeIfAbsent(now + millis, _ -> new LinkedHashMap<>());
    var handle = new Object();
    due.put(handle, task);
    return () -> due.remove(handle);
  }

  @Override
  public void soon(Runnable task) {
    after(0, task);
  }

  @Override
  public <T> void offload(Supplier<T> work, Consumer<T> then) {
    soon(() -> then.accept(work.get()));
  }

  @Override
  public long millis() {
    return now;
  }

  @Override
  public long wallMillis() {
    return now;
  }

  @Override
  public long lagMillis() {
    return lagMillis;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }
}
