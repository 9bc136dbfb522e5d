package dev.fermata.verification.driver;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * The driver's own memory. A virtual machine is slow to give memory that has never been touched, so
 * a heap that kept growing would stall the driver, and that would be measured as a system's
 * latency.
 */
public final class Heap {
  private static final long ENOUGH_BYTES = 3L << 30;

  private Heap() {}

  /** Has the collector reuse memory before it takes more. A large history still gets its room. */
  public static void keepSmall() {
    long bytes = Math.min(ENOUGH_BYTES, Runtime.getRuntime().maxMemory());
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("SoftMaxHeapSize", Long.toString(bytes));
  }
}
