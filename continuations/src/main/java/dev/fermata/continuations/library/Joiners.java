package dev.fermata.continuations.library;

import java.util.Collections;
import java.util.Map;
import java.util.StringJoiner;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/** Remembers how each {@code StringJoiner} was made, which it does not tell, so it can be saved. */
public final class Joiners {
  private record Settings(
      String delimiter, String prefix, String suffix, @Nullable String emptyValue) {}

  /** A joiner is equal only to itself. */
  private static final Map<StringJoiner, Settings> SETTINGS =
      Collections.synchronizedMap(new WeakHashMap<>());

  private Joiners() {}

  /** The loader passes the arguments of a {@code new StringJoiner} through this. */
  public static String[] arguments(CharSequence delimiter) {
    return arguments(delimiter, "", "");
  }

  public static String[] arguments(
      CharSequence delimiter, CharSequence prefix, CharSequence suffix) {
    return new String[] {delimiter.toString(), prefix.toString(), suffix.toString()};
  }

  /** The loader calls this once a joiner has been constructed from those arguments. */
  public static StringJoiner made(String[] arguments, StringJoiner joiner) {
    SETTINGS.put(joiner, new Settings(arguments[0], arguments[1], arguments[2], null));
    return joiner;
  }

  @StandsIn(StringJoiner.class)
  public static StringJoiner setEmptyValue(StringJoiner joiner, CharSequence value) {
    String text = value.toString();
    SETTINGS.computeIfPresent(
        joiner, (_, old) -> new Settings(old.delimiter, old.prefix, old.suffix, text));
    return joiner.setEmptyValue(text);
  }

  /** Returns what {@link #rebuild} needs, or null if it is not known how the joiner was made. */
  public static @Nullable Object @Nullable [] partsOf(StringJoiner joiner) {
    Settings made = SETTINGS.get(joiner);
    if (made == null) {
      return null;
    }
    // Merging adds the elements as one, and adds nothing if there are none.
    String marked = new StringJoiner("", "+", "").setEmptyValue("").merge(joiner).toString();
    String joined = marked.isEmpty() ? null : marked.substring(1);
    return new @Nullable Object[] {
      made.delimiter, made.prefix, made.suffix, made.emptyValue, joined
    };
  }

  public static StringJoiner rebuild(
      String delimiter,
      String prefix,
      String suffix,
      @Nullable String emptyValue,
      @Nullable String joined) {
    var joiner = new StringJoiner(delimiter, prefix, suffix);
    SETTINGS.put(joiner, new Settings(delimiter, prefix, suffix, emptyValue));
    if (emptyValue != null) {
      joiner.setEmptyValue(emptyValue);
    }
    return joined == null ? joiner : joiner.add(joined);
  }
}
