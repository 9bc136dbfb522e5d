package dev.fermata.stubs;

import java.util.OptionalLong;
import java.util.UUID;

/**
 * The time at which an order's approval is due, written into the order's id. So a load driver keeps
 * its schedule without talking to the approver, and a late request doesn't move the due time.
 */
public final class Due {
  private static final String MARK = "-due";

  private static final String TIMED = "t~";

  /**
   * In the low half of a timed id's UUID: the variant, whether it is an order, a serial, the time.
   */
  private static final long VARIANT = Long.MIN_VALUE;

  private static final long IS_ORDER = 1L << 61;
  private static final int TIME_BITS = 52;
  private static final int LOW_SERIAL_BITS = 9;
  private static final int HIGH_SERIAL_BITS = 12;
  private static final long VERSION_7 = 0x7000;

  private Due() {}

  /**
   * Like {@link #stamp}, for an id that a cluster can forget. The serial tells apart those of one
   * moment.
   */
  public static String timed(long serial, long micros) {
    long high =
        ((micros / 1000) << 16)
            | VERSION_7
            | ((serial >> LOW_SERIAL_BITS) % (1 << HIGH_SERIAL_BITS));
    long low = VARIANT | IS_ORDER | ((serial % (1 << LOW_SERIAL_BITS)) << TIME_BITS) | micros;
    return TIMED + new UUID(high, low);
  }

  /** A timed id for what follows such an order. Nothing is due for it. */
  public static String after(String timedOrder) {
    var uuid = UUID.fromString(timedOrder.substring(TIMED.length()));
    return TIMED
        + new UUID(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits() & ~IS_ORDER);
  }

  /** An order id whose approval is due at this time on the stubs' {@link Clock}. */
  public static String stamp(String id, long micros) {
    return id + MARK + micros;
  }

  public static OptionalLong of(String id) {
    int mark = id.lastIndexOf(MARK);
    try {
      if (id.startsWith(TIMED)) {
        long low = UUID.fromString(id.substring(TIMED.length())).getLeastSignificantBits();
        return (low & IS_ORDER) == 0
            ? OptionalLong.empty()
            : OptionalLong.of(low & ((1L << TIME_BITS) - 1));
      }
      return mark < 0
          ? OptionalLong.empty()
          : OptionalLong.of(Long.parseLong(id, mark + MARK.length(), id.length(), 10));
    } catch (IllegalArgumentException _) {
      return OptionalLong.empty();
    }
  }
}
