package dev.fermata.client;

import java.security.SecureRandom;
import java.util.UUID;

/** Makes ids for workflows and transactions. */
public final class Ids {
  private static final SecureRandom RANDOM = new SecureRandom();

  private static final long VERSION_7 = 0x7000;
  private static final long VARIANT = Long.MIN_VALUE;

  private Ids() {}

  /**
   * A new id that carries the present time. The cluster need not keep such an id for good, as it
   * must any other. Send it within a day, or within the cluster's retention of outcomes if that is
   * shorter, and use it for all tries of one request.
   */
  public static String timed() {
    long high = (System.currentTimeMillis() << 16) | VERSION_7 | RANDOM.nextInt(1 << 12);
    return "t~" + new UUID(high, VARIANT | (RANDOM.nextLong() >>> 2));
  }
}
