package dev.fermata.continuations.library;

import dev.fermata.continuations.runtime.Frames;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Regular expressions on the budget: one that backtracks can take years over a short text. */
public final class Regexes {
  private static final int PER_LOOK = 16;

  private Regexes() {}

  /** A text that charges for every look at it. */
  private record Metered(CharSequence text, Frames frames) implements CharSequence {
    Metered(CharSequence text) {
      this(text, Frames.current());
    }

    @Override
    public char charAt(int index) {
      frames.burn(PER_LOOK);
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text.toString();
    }
  }

  @StandsIn(Pattern.class)
  public static Matcher matcher(Pattern pattern, CharSequence text) {
    return pattern.matcher(new Metered(text));
  }

  @StandsIn(Pattern.class)
  public static boolean matches(String regex, CharSequence text) {
    return matcher(Pattern.compile(regex), text).matches();
  }

  @StandsIn(String.class)
  public static boolean matches(String text, String regex) {
    return matcher(Pattern.compile(regex), text).matches();
  }

  @StandsIn(String.class)
  public static String replaceAll(String text, String regex, String replacement) {
    return matcher(Pattern.compile(regex), text).replaceAll(replacement);
  }

  @StandsIn(String.class)
  public static String replaceFirst(String text, String regex, String replacement) {
    return matcher(Pattern.compile(regex), text).replaceFirst(replacement);
  }

  @StandsIn(String.class)
  public static String[] split(String text, String regex) {
    return split(text, regex, 0);
  }

  @StandsIn(String.class)
  public static String[] split(String text, String regex, int limit) {
    return Pattern.compile(regex).split(new Metered(text), limit);
  }
}
