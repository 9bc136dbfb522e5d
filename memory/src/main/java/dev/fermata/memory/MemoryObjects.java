package dev.fermata.memory;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.port.ObjectStores;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One object store in memory, which loops reach in virtual time and under any URL. */
public final class MemoryObjects implements ObjectStore {
  private static final int MAX_LATE_MILLIS = 3_000;

  private final NavigableMap<String, byte[]> objects;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private int maxDelayMillis = 20;
  private double failureRate;

  public MemoryObjects(Scheduler scheduler, RandomGenerator random) {
    this(scheduler, random, new TreeMap<>());
  }

  /** The map may be shared with clusters of other schedulers, or be damaged by a test. */
  public MemoryObjects(
      Scheduler scheduler, RandomGenerator random, NavigableMap<String, byte[]> objects) {
    this.objects = objects;
    this.scheduler = scheduler;
    this.random = random;
  }

  /**
   * Sets how slow it is, and what share of the work fails. Work that fails may have been done, or
   * be done later, unless all of it fails.
   */
  public void setConditions(int maxDelayMillis, double failureRate) {
    this.maxDelayMillis = maxDelayMillis;
    this.failureRate = failureRate;
  }

  public MemoryObjects copy() {
    return new MemoryObjects(scheduler, random, new TreeMap<>(objects));
  }

  /** The port for one loop. Work that is on its way is done even if the loop dies. */
  public ObjectStores on(Loop loop) {
    return new ObjectStores() {
      @Override
      public <T> void use(
          String url, Function<ObjectStore, T> work, Consumer<T> then, Consumer<String> failed) {
        if (random.nextDouble() >= failureRate) {
          scheduler.after(halfDelay(), () -> loop.after(halfDelay(), attempt(work, then, failed)));
          return;
        }
        loop.after(1 + halfDelay(), () -> failed.accept("the store does not answer"));
        if (failureRate < 1 && random.nextBoolean()) {
          int late = random.nextBoolean() ? 0 : random.nextInt(MAX_LATE_MILLIS);
          scheduler.after(late, () -> attempt(work, _ -> {}, _ -> {}).run());
        }
      }
    };
  }

  private long halfDelay() {
    return random.nextLong(maxDelayMillis / 2 + 1L);
  }

  private <T> Runnable attempt(
      Function<ObjectStore, T> work, Consumer<T> then, Consumer<String> failed) {
    try {
      T result = work.apply(this);
      return () -> then.accept(result);
    } catch (Unavailable e) {
      return () -> failed.accept(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public byte @Nullable [] get(String name) {
    return objects.get(name);
  }

  @Override
  public boolean create(String name, byte[] content) {
    return objects.putIfAbsent(name, content) == null;
  }

  @Override
  public boolean compareAndSet(String name, byte[] expected, byte[] content) {
    return Arrays.equals(objects.get(name), expected) && objects.put(name, content) != null;
  }

  @Override
  public List<String> list(String folder, String after, int limit) {
    return objects.subMap(folder + "/" + after, false, folder + "0", false).keySet().stream()
        .map(name -> name.substring(folder.length() + 1))
        .filter(name -> !name.contains("/"))
        .limit(limit)
        .toList();
  }

  @Override
  public void delete(String name) {
    objects.remove(name);
  }
}
