package dev.fermata.continuations.library;

import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Text that does not depend on the machine's locale or on where an object lies in memory. */
public final class Text {
  private Text() {}

  /** The {@code toString} of an object that has none. */
  public static String nameOf(Object value) {
    return ClassNames.getName(value.getClass());
  }

  /** The loader passes the argument of a {@code new AssertionError} through this. */
  public static @Nullable Object assertionDetail(@Nullable Object detail) {
    return detail instanceof Throwable ? detail : Printed.of(detail);
  }

  @StandsIn(Objects.class)
  public static String toString(@Nullable Object value) {
    return JdkCaches.handedOut(value, String.valueOf(Printed.of(value)));
  }

  @StandsIn(Objects.class)
  public static @Nullable String toString(@Nullable Object value, @Nullable String ifNull) {
    return value == null ? ifNull : toString(value);
  }

  @StandsIn(Arrays.class)
  public static String toString(@Nullable Object[] values) {
    return Arrays.toString(Printed.each(values));
  }

  @StandsIn(Arrays.class)
  public static String deepToString(@Nullable Object[] values) {
    return Arrays.deepToString(Printed.deeply(values));
  }

  @StandsIn(String.class)
  public static String valueOf(@Nullable Object value) {
    return value instanceof String text ? text : toString(value);
  }

  @StandsIn(StringBuilder.class)
  public static StringBuilder append(StringBuilder builder, @Nullable Object value) {
    return builder.append(valueOf(value));
  }

  @StandsIn(StringBuilder.class)
  public static StringBuilder insert(StringBuilder builder, int at, @Nullable Object value) {
    return builder.insert(at, valueOf(value));
  }

  @StandsIn(StringBuffer.class)
  public static StringBuffer append(StringBuffer buffer, @Nullable Object value) {
    return buffer.append(valueOf(value));
  }

  @StandsIn(StringBuffer.class)
  public static StringBuffer insert(StringBuffer buffer, int at, @Nullable Object value) {
    return buffer.insert(at, valueOf(value));
  }

  @StandsIn(String.class)
  public static String format(String format, Object[] arguments) {
    return Formats.format(Locale.ROOT, format, Printed.each(arguments));
  }

  @StandsIn(String.class)
  public static String format(@Nullable Locale locale, String format, Object[] arguments) {
    return Formats.format(locale, format, Printed.each(arguments));
  }

  @StandsIn(String.class)
  public static String formatted(String format, Object[] arguments) {
    return format(format, arguments);
  }

  @StandsIn(String.class)
  public static String toUpperCase(String text) {
    return text.toUpperCase(Locale.ROOT);
  }

  @StandsIn(String.class)
  public static String toLowerCase(String text) {
    return text.toLowerCase(Locale.ROOT);
  }

  @StandsIn(DateTimeFormatter.class)
  public static DateTimeFormatter ofPattern(String pattern) {
    return DateTimeFormatter.ofPattern(pattern, Locale.ROOT);
  }

  @StandsIn(Locale.class)
  public static String getDisplayName(Locale locale) {
    return locale.getDisplayName(Locale.ROOT);
  }

  @StandsIn(Locale.class)
  public static String getDisplayLanguage(Locale locale) {
    return locale.getDisplayLanguage(Locale.ROOT);
  }

  @StandsIn(Locale.class)
  public static String getDisplayCountry(Locale locale) {
    return locale.getDisplayCountry(Locale.ROOT);
  }

  @StandsIn(Locale.class)
  public static String getDisplayScript(Locale locale) {
    return locale.getDisplayScript(Locale.ROOT);
  }

  @StandsIn(Locale.class)
  public static String getDisplayVariant(Locale locale) {
    return locale.getDisplayVariant(Locale.ROOT);
  }
}
