package dev.fermata.memory;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.port.ObjectStores;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One object store in memory, which loops reach in virtual time and under any URL. */
public final class MemoryObjects implements ObjectStore {
  private static final int MAX_LATE_MILLIS = 3_000;

  /**
   * What is stored. It may be shared with clusters of other schedulers, or be damaged by a test.
   */
  public static final class Bucket {
    public final NavigableMap<String, byte[]> objects = new TreeMap<>();
    public LongSupplier clock = () -> 0;
    public String identity = "the original";
    private final Map<String, Long> writtenAtMillis = new HashMap<>();
  }

  private final Bucket bucket;
  private final NavigableMap<String, byte[]> objects;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private int maxDelayMillis = 20;
  private double failureRate;
  private boolean full;
  private long capacityBytes = Long.MAX_VALUE;

  public MemoryObjects(Scheduler scheduler, RandomGenerator random) {
    this(scheduler, random, new Bucket());
  }

  public MemoryObjects(Scheduler scheduler, RandomGenerator random, Bucket bucket) {
    this.bucket = bucket;
    this.objects = bucket.objects;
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

  /** A store that is full can still be read. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** It refuses a write while it holds at least this much, as a bucket with a quota does. */
  public void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
  }

  public long usedBytes() {
    return objects.values().stream().mapToLong(content -> content.length).sum();
  }

  /** This very store as it is now, in a world in which nothing more is written to it. */
  public MemoryObjects copy() {
    var copy = new Bucket();
    copy.objects.putAll(objects);
    return new MemoryObjects(scheduler, random, copy);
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
  public @Nullable Stat stat(String name) {
    return objects.containsKey(name)
        ? new Stat(bucket.writtenAtMillis.getOrDefault(name, 0L), bucket.identity)
        : null;
  }

  @Override
  public boolean create(String name, byte[] content) {
    if (full || (capacityBytes != Long.MAX_VALUE && usedBytes() >= capacityBytes)) {
      throw new Unavailable("the store is full", null);
    }
    if (!objects.containsKey(name)) {
      bucket.writtenAtMillis.put(name, bucket.clock.getAsLong());
    }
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
