package dev.fermata.node.sandbox;

import com.sun.management.GarbageCollectionNotificationInfo;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/** Reports whether free heap is low, from the usage after each garbage collection. One per JVM. */
final class HeapGauge {
  private static final double LOW_SHARE = 0.7;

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

  private void collected(Notification news) {
    if (news.getUserData() instanceof CompositeData data) {
      var after = GarbageCollectionNotificationInfo.from(data).getGcInfo().getMemoryUsageAfterGc();
      long used =
          after.entrySet().stream()
              .filter(pool -> POOLS.contains(pool.getKey()))
              .mapToLong(pool -> pool.getValue().getUsed())
              .sum();
      if (used > 0) { // ZGC reports its pauses too, with no sizes.
        low = used > LOW_SHARE * Runtime.getRuntime().maxMemory();
      }
    }
  }
}
