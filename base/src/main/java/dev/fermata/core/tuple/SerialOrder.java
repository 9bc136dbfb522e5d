package dev.fermata.core.tuple;

import dev.fermata.core.schema.Position;
import java.util.HexFormat;

/** The order of positions, and their text, which sorts the same way. */
public final class SerialOrder {
  /** For an input that got no position. It follows every commit, so that input passes no tuple. */
  public static final Position UNKNOWN = Position.newBuilder().setTerm(-1).build();

  private static final HexFormat HEX = HexFormat.of();
  private static final int DIGITS = 16;

  private SerialOrder() {}

  public static int compare(Position a, Position b) {
    int byTerm = Long.compareUnsigned(a.getTerm(), b.getTerm());
    return byTerm != 0 ? byTerm : Long.compareUnsigned(a.getCounter(), b.getCounter());
  }

  public static boolean isBefore(Position a, Position b) {
    return compare(a, b) < 0;
  }

  public static Position later(Position a, Position b) {
    return isBefore(a, b) ? b : a;
  }

  public static Position earlier(Position a, Position b) {
    return isBefore(a, b) ? a : b;
  }

  /** The value just below. One with the counter 0, which no commit has, stays as it is. */
  public static Position previous(Position position) {
    long counter = position.getCounter();
    return counter == 0 ? position : position.toBuilder().setCounter(counter - 1).build();
  }

  public static String text(Position position) {
    return HEX.toHexDigits(position.getTerm()) + "-" + HEX.toHexDigits(position.getCounter());
  }

  /** The inverse of {@link #text}. Throws an {@link IllegalArgumentException} for anything else. */
  public static Position parse(String text) {
    if (text.length() != 2 * DIGITS + 1 || text.charAt(DIGITS) != '-') {
      throw new IllegalArgumentException("\"" + text + "\" is not a position.");
    }
    return Position.newBuilder()
        .setTerm(HexFormat.fromHexDigitsToLong(text, 0, DIGITS))
        .setCounter(HexFormat.fromHexDigitsToLong(text, DIGITS + 1, text.length()))
        .build();
  }
}
