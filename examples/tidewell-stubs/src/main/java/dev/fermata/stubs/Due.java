package dev.fermata.stubs;

import java.util.OptionalLong;

/**
 * The time at which an order's approval is due, written into the order's id. So a load driver keeps
 * its schedule without talking to the approver, and a late request doesn't move the due time.
 */
public final class Due {
  private static final String MARK = "-due";

  private Due() {}

  /** An order id whose approval is due at this time on the stubs' {@link Clock}. */
  public static String stamp(String id, long micros) {
    return id + MARK + micros;
  }

  public static OptionalLong of(String id) {
    int mark = id.lastIndexOf(MARK);
    try {
      return mark < 0
          ? OptionalLong.empty()
          : OptionalLong.of(Long.parseLong(id, mark + MARK.length(), id.length(), 10));
    } catch (NumberFormatException e) {
      return OptionalLong.empty();
    }
  }
}
