package dev.fermata.values;

import java.math.BigDecimal;

/** What a JSON value may be, whoever writes or reads it. */
public final class ValueLimits {
  /** Of objects and arrays within each other. */
  public static final int MAX_DEPTH = 100;

  /** Of one number. */
  public static final int MAX_DIGITS = 400;

  /** Of one number, either way. */
  public static final int MAX_EXPONENT = 9_999;

  /** What the sender of a larger number is told. */
  public static final String RULE_FOR_NUMBERS =
      "A number may have "
          + MAX_DIGITS
          + " digits and an exponent of "
          + MAX_EXPONENT
          + " at most. Send it as a string.";

  /** It has no UTF-8, so two different strings would get the same bytes. */
  public static final String HALF_A_CHARACTER =
      "A string holds half of a surrogate pair, which is not Unicode.";

  private ValueLimits() {}

  /** Whether a number is within the limits. */
  public static boolean admits(BigDecimal number) {
    return number.precision() <= MAX_DIGITS && Math.abs((long) number.scale()) <= MAX_EXPONENT;
  }

  /** Whether a text has no half of a surrogate pair. */
  public static boolean hasWholeCharacters(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && Character.isBmpCodePoint(text.codePointAt(i++))) {
        return false;
      }
    }
    return true;
  }
}
