package dev.fermata.http;

/** Parses the numbers in headers, which may consist only of digits. */
final class HeaderNumbers {
  private static final int MAX_DIGITS = 18;

  private HeaderNumbers() {}

  /** Returns the number, or -1 if the text is not one. */
  static long parse(CharSequence text) {
    long number = 0;
    for (int i = 0; i < text.length(); i++) {
      int digit = text.charAt(i) - '0';
      if (digit < 0 || digit > 9 || i == MAX_DIGITS) {
        return -1;
      }
      number = 10 * number + digit;
    }
    return text.isEmpty() ? -1 : number;
  }
}
