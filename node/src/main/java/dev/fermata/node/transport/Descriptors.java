package dev.fermata.node.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Divides the process's file descriptors. What is not handed out here is for files and links. */
public final class Descriptors {
  private Descriptors() {}

  /** Returns a lane's socket limit. Clients and outside calls each get 2/5 of the descriptors. */
  public static int forOneLane(int lanes) {
    return Math.clamp(all() * 2 / 5 / lanes, 16, 100_000);
  }

  /** Returns the limit for one replica's open files. A few dozen are enough for 10 GB. */
  public static int forOneState() {
    return Math.clamp(all() / 50, 128, 8_192);
  }

  /** Returns the limit for connections at the peer port that have not been admitted yet. */
  static int forHandshakes() {
    return Math.clamp(all() / 20, 64, 1_024);
  }

  private static long all() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : 16_384;
  }
}
