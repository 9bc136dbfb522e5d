package dev.fermata.core.tuple;

import java.util.Locale;

/** Gives one form to all the texts that trimming or a change of case can turn into each other. */
final class Folding {
  private Folding() {}

  /**
   * Different texts may share a form. Indexes store it, so it keeps only characters whose cases no
   * later version of Unicode will add to. A blank text becomes empty.
   */
  static String fold(String text) {
    var folded = new StringBuilder(text.length());
    var upper = text.toLowerCase(Locale.ROOT).toUpperCase(Locale.ROOT);
    upper.chars().filter(Folding::isKept).forEach(folded::appendCodePoint);
    return folded.toString();
  }

  /** I is not, since in Lithuanian a change of case splits it from its accent. */
  private static boolean isKept(int c) {
    return (c > ' ' && c <= '~' && c != 'I')
        || (c >= 0x0391 && c <= 0x03A9) // Greek
        || (c >= 0x0410 && c <= 0x042F) // Cyrillic
        || (c >= 0x05D0 && c <= 0x109F) // Hebrew to Myanmar
        || (c >= 0x3040 && c <= 0x9FFF) // Japanese and Chinese
        || (c >= 0xAC00 && c <= 0xD7A3); // Korean
  }
}
