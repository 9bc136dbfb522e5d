package dev.fermata.continuations.library;

import java.nio.charset.Charset;
import java.text.DecimalFormatSymbols;
import java.text.MessageFormat;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.FormatStyle;
import java.util.Comparator;
import java.util.Currency;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Fixed replacements for what the JDK takes from the machine: its locale, properties and threads.
 */
public final class Portable {
  private static final Pattern DATE_IN_MESSAGE = Pattern.compile("(?i)\\{\\d+,\\s*(date|time)\\b");

  /** For {@code ZoneId.SHORT_IDS}, whose order is drawn for each JVM. So are those below. */
  public static final Map<String, String> SHORT_IDS =
      new FrozenMap<>(new TreeMap<>(ZoneId.SHORT_IDS));

  /** The JDK's constant formatters have the machine's locale. */
  private static final Map<DateTimeFormatter, DateTimeFormatter> IN_ROOT_LOCALE =
      new ConcurrentHashMap<>();

  private Portable() {}

  /** The loader passes the JDK's constant formatters through this. It is one copy each time. */
  public static DateTimeFormatter inRootLocale(DateTimeFormatter constant) {
    return IN_ROOT_LOCALE.computeIfAbsent(constant, _ -> constant.withLocale(Locale.ROOT));
  }

  @StandsIn(Locale.class)
  public static Stream<Locale> availableLocales() {
    return Locale.availableLocales().sorted(Comparator.comparing(Locale::toString));
  }

  @StandsIn(Pattern.class)
  public static Map<String, Integer> namedGroups(Pattern pattern) {
    return byNumber(pattern.namedGroups());
  }

  @StandsIn(MatchResult.class)
  public static Map<String, Integer> namedGroups(MatchResult match) {
    return byNumber(match.namedGroups());
  }

  private static Map<String, Integer> byNumber(Map<String, Integer> groups) {
    var sorted = new LinkedHashMap<String, Integer>();
    groups.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .forEach(group -> sorted.put(group.getKey(), group.getValue()));
    return new FrozenMap<>(sorted);
  }

  @StandsIn(Charset.class)
  public static Set<String> aliases(Charset charset) {
    return new FrozenSet<>(new TreeSet<>(charset.aliases()));
  }

  @StandsIn(Currency.class)
  public static Stream<Currency> availableCurrencies() {
    return Currency.availableCurrencies().sorted(Comparator.comparing(Currency::getCurrencyCode));
  }

  /** The loader adds these to a {@code new DecimalFormat(pattern)}. */
  public static DecimalFormatSymbols rootSymbols() {
    return DecimalFormatSymbols.getInstance(Locale.ROOT);
  }

  @StandsIn(MessageFormat.class)
  public static String format(String pattern, Object[] arguments) {
    return new MessageFormat(withoutDates(pattern), Locale.ROOT)
        .format(Printed.forMessage(arguments));
  }

  @StandsIn(MessageFormat.class)
  public static void applyPattern(MessageFormat format, String pattern) {
    format.applyPattern(withoutDates(pattern));
  }

  /** The loader also passes the pattern of a {@code new MessageFormat} through this. */
  public static String withoutDates(String pattern) {
    if (DATE_IN_MESSAGE.matcher(pattern).find()) {
      Traps.halt(
          "a MessageFormat would show a date in the machine's time zone. Use a DateTimeFormatter.");
    }
    return pattern;
  }

  /**
   * Gives a library a new thread-local scratch buffer on each call. Any other value halts the run.
   */
  @StandsIn(ThreadLocal.class)
  public static Object get(ThreadLocal<?> local) {
    Object value = local.get();
    local.remove();
    if (!(value instanceof char[] || value instanceof byte[])) {
      Traps.halt("a ThreadLocal is read, which no checkpoint would hold. Do this in a service.");
    }
    return value;
  }

  @StandsIn(DateTimeFormatterBuilder.class)
  public static DateTimeFormatter toFormatter(DateTimeFormatterBuilder builder) {
    return builder.toFormatter(Locale.ROOT);
  }

  @StandsIn(DateTimeFormatter.class)
  public static DateTimeFormatter ofLocalizedDate(FormatStyle style) {
    return DateTimeFormatter.ofLocalizedDate(style).withLocale(Locale.ROOT);
  }

  @StandsIn(DateTimeFormatter.class)
  public static DateTimeFormatter ofLocalizedTime(FormatStyle style) {
    return DateTimeFormatter.ofLocalizedTime(style).withLocale(Locale.ROOT);
  }

  @StandsIn(DateTimeFormatter.class)
  public static DateTimeFormatter ofLocalizedDateTime(FormatStyle style) {
    return ofLocalizedDateTime(style, style);
  }

  @StandsIn(DateTimeFormatter.class)
  public static DateTimeFormatter ofLocalizedDateTime(FormatStyle date, FormatStyle time) {
    return DateTimeFormatter.ofLocalizedDateTime(date, time).withLocale(Locale.ROOT);
  }

  @StandsIn(System.class)
  public static String lineSeparator() {
    return "\n";
  }

  /** Reports every system property as unset, for a library's static initializer. */
  @StandsIn(System.class)
  public static @Nullable String getProperty(String name) {
    return null;
  }

  @StandsIn(System.class)
  public static @Nullable String getProperty(String name, @Nullable String otherwise) {
    return otherwise;
  }

  /** Returns a fixed time, for a library's static initializer that wants a seed. */
  @StandsIn(System.class)
  public static long currentTimeMillis() {
    return 0;
  }

  /** Returns an empty trace, since the stack differs between a first run and a resumed one. */
  @StandsIn(Throwable.class)
  public static StackTraceElement[] getStackTrace(Throwable thrown) {
    return new StackTraceElement[0];
  }

  @StandsIn(Throwable.class)
  public static void setStackTrace(Throwable thrown, StackTraceElement[] ignored) {}

  @StandsIn(StreamSupport.class)
  public static <T> Stream<T> stream(Spliterator<T> source, boolean parallel) {
    return StreamSupport.stream(source, false);
  }

  @StandsIn(StreamSupport.class)
  public static IntStream intStream(Spliterator.OfInt source, boolean parallel) {
    return StreamSupport.intStream(source, false);
  }

  @StandsIn(StreamSupport.class)
  public static LongStream longStream(Spliterator.OfLong source, boolean parallel) {
    return StreamSupport.longStream(source, false);
  }

  @StandsIn(StreamSupport.class)
  public static DoubleStream doubleStream(Spliterator.OfDouble source, boolean parallel) {
    return StreamSupport.doubleStream(source, false);
  }
}
