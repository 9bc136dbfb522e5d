package dev.fermata.node.sandbox;

import com.sun.management.GarbageCollectionNotificationInfo;
import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;
import org.jspecify.annotations.Nullable;

/** Reports whether free heap is low, from the usage after each garbage collection. One per JVM. */
final class HeapGauge {
  private static final double LOW_SHARE = 0.7;

  private static final double FULL_SHARE = 0.85;

  /** The serial collector of the whole heap, which sandboxes use. Null in a JVM without it. */
  private static final @Nullable GarbageCollectorMXBean FULL_COLLECTOR =
      ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
          .filter(collector -> collector.getName().equals("MarkSweepCompact"))
          .findFirst()
          .orElse(null);

  private static final List<String> POOLS =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP)
          .map(MemoryPoolMXBean::getName)
          .toList();

  private volatile boolean low;

  HeapGauge() {
    for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      if (collector instanceof NotificationEmitter emitter) {
        emitter.addNotificationListener((news, _) -> collected(news), null, null);
      }
    }
  }

  boolean isLow() {
    return low;
  }

  long fullCollections() {
    return FULL_COLLECTOR == null ? 0 : FULL_COLLECTOR.getCollectionCount();
  }

  /**
   * Whether there has been a full collection since {@link #fullCollections} returned this count,
   * and the last one freed almost nothing. The JVM would go on collecting for many seconds before
   * it threw an {@link OutOfMemoryError}, and that time is no thread's CPU time.
   */
  boolean hasFilledSince(long fullCollections) {
    return FULL_COLLECTOR != null
        && fullCollections() > fullCollections
        && usedAfter(FULL_COLLECTOR.getLastGcInfo())
            > FULL_SHARE * Runtime.getRuntime().maxMemory();
  }

  private void collected(Notification news) {
    if (news.getUserData() instanceof CompositeData data) {
      long used = usedAfter(GarbageCollectionNotificationInfo.from(data).getGcInfo());
      if (used > 0) { // ZGC reports its pauses too, with no sizes.
        low = used > LOW_SHARE * Runtime.getRuntime().maxMemory();
      }
    }
  }

  private static long usedAfter(GcInfo collection) {
    return collection.getMemoryUsageAfterGc().entrySet().stream()
        .filter(pool -> POOLS.contains(pool.getKey()))
        .mapToLong(pool -> pool.getValue().getUsed())
        .sum();
  }
}
