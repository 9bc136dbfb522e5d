package dev.fermata.stubs;

import io.netty.util.collection.LongObjectHashMap;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Counts requests by service and by idempotency key. */
public final class RequestCounts {
  /** Many small tables, so that growing one of them is too brief to show as latency. */
  private static final int STRIPES = 1024;

  private final AtomicLongArray byService = new AtomicLongArray(Service.values().length);
  private final LongAdder repeats = new LongAdder();

  /** Keys are kept as digests, which leaves the collector no object for each request. */
  private final List<LongObjectHashMap<Integer>> byKey =
      Stream.generate(() -> new LongObjectHashMap<Integer>()).limit(STRIPES).toList();

  public long requests(Service service) {
    return byService.get(service.ordinal());
  }

  public int requests(String key) {
    return add(key, 0);
  }

  /** The requests whose key had been seen before. */
  public long repeats() {
    return repeats.sum();
  }

  void count(ReceivedCall call) {
    byService.incrementAndGet(call.service().ordinal());
    if (add(call.key(), 1) > 1) {
      repeats.increment();
    }
  }

  /** The 64-bit FNV-1a hash. */
  static long digest(byte[] bytes) {
    long hash = 0xcbf29ce484222325L;
    for (byte each : bytes) {
      hash = (hash ^ (each & 0xff)) * 0x100000001b3L;
    }
    return hash;
  }

  private int add(String key, int more) {
    long digest = digest(key.getBytes(StandardCharsets.UTF_8));
    var stripe = byKey.get(Math.floorMod(digest >> 20, STRIPES));
    synchronized (stripe) {
      var before = stripe.get(digest);
      int count = (before == null ? 0 : before) + more;
      if (more > 0) {
        stripe.put(digest, Integer.valueOf(count));
      }
      return count;
    }
  }
}
