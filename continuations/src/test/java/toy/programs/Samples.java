package toy.programs;

import java.math.BigDecimal;
import java.net.URI;
import java.text.Collator;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Stack;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.BaseStream;
import javax.crypto.spec.SecretKeySpec;

/** The values that {@code AllowlistTest} starts from, and how it looks at those it gets. */
@SuppressWarnings({"JdkObsolete", "UnnecessaryLambda"})
public final class Samples {
  private static final int MAX_SHOWN = 12;

  enum Colour {
    RED,
    GREEN,
    BLUE
  }

  record Pair(String name, Object value) {}

  static final class Letters extends AbstractList<String> {
    @Override
    public String get(int index) {
      return "cab".substring(index, index + 1);
    }

    @Override
    public int size() {
      return 3;
    }
  }

  /** Its suppression is disabled, and its cause is set to null. */
  static final class Quiet extends RuntimeException {
    private static final long serialVersionUID = 1;

    Quiet() {
      super("quiet", null, false, true);
    }
  }

  private static final List<Object> SCALARS =
      List.of(
          0,
          1,
          2,
          3,
          10,
          -1,
          65,
          2024,
          0L,
          1L,
          5L,
          -3L,
          1000L,
          0.0,
          1.5,
          -2.25,
          Double.NaN,
          0.5f,
          (short) 2,
          (short) 300,
          (byte) 7,
          'a',
          'İ',
          true,
          false);

  private static final List<String> TEXTS =
      List.of(
          "a",
          "b",
          "z",
          "",
          "12",
          "1.50",
          "Iıİß a,b",
          "%s %d%n",
          "{0} {1}",
          "#,##0.00",
          "(?<x>a)|b",
          "[B@12 loader 'program' @1f",
          "UTF-8",
          "EUR",
          "de",
          "SHA-256",
          "HmacSHA256",
          "Europe/Paris",
          "+02:00",
          "d MMMM yyyy",
          "2024-02-29",
          "10:15",
          "2024-02-29T10:15",
          "2024-10-27T02:30+01:00",
          "2024-02-29T10:15:30Z",
          "PT1.5S",
          "P1M2D",
          "1-2-3-4-5",
          "MONDAY");

  private static final List<Supplier<Object>> OBJECTS =
      List.of(
          () -> null,
          () -> Colour.GREEN,
          () -> Colour.class,
          () -> String.class,
          () -> new Pair("a", new int[] {1}),
          Letters::new,
          Quiet::new,
          () -> new Object[] {"b", 2},
          () -> new String[] {"c", "a", "b"},
          () -> new Colour[] {Colour.BLUE},
          () -> new Map.Entry<?, ?>[] {Map.entry("a", "b")},
          () -> new int[] {3, 1, 2},
          () -> new long[] {3, 1, 2},
          () -> new double[] {0.1, 1e16, -1e16},
          () -> new float[] {3, 1},
          () -> new short[] {3, 1},
          () -> new char[] {'c', 'a', 'b'},
          () -> new boolean[] {true, false},
          () -> new byte[] {99, 97, 98, -61, -92, 0, 1, 2, 3, 4},
          () -> new ArrayList<>(letters()),
          () -> new LinkedList<>(letters()),
          () -> new ArrayDeque<>(letters()),
          () -> new PriorityQueue<>(letters()),
          () -> new HashSet<>(letters()),
          () -> new LinkedHashSet<>(letters()),
          () -> new TreeSet<>(letters()),
          () -> filled(new Stack<>()),
          () -> filled(new HashMap<>()),
          () -> filled(new LinkedHashMap<>()),
          () -> filled(new TreeMap<>()),
          () -> EnumSet.of(Colour.RED, Colour.GREEN),
          () -> new EnumMap<>(Map.of(Colour.GREEN, "a", Colour.BLUE, "b")),
          () -> new BigDecimal("12.50"),
          () -> Duration.ofMillis(-1500),
          () -> Instant.ofEpochSecond(1_729_992_600),
          () -> LocalDate.of(2024, 2, 29),
          () -> ZonedDateTime.ofInstant(Instant.ofEpochSecond(1_729_992_600), ZoneId.of("CET")),
          () -> ZoneId.of("Europe/Paris"),
          () -> Locale.of("de", "CH"),
          () -> URI.create("http://u@h:1/a%20b/../c?q#f"),
          () -> new SecretKeySpec(new byte[] {1}, "HmacSHA256"),
          () -> Collator.getInstance(Locale.ROOT).getCollationKey("a"),
          Samples::matched);

  private Samples() {}

  public static int count() {
    return SCALARS.size() + TEXTS.size() + OBJECTS.size();
  }

  public static Object make(int index) {
    int text = index - SCALARS.size();
    int object = text - TEXTS.size();
    return text < 0 ? SCALARS.get(index) : object < 0 ? TEXTS.get(text) : OBJECTS.get(object).get();
  }

  /** What a program sees of the value. This uses up an iterator or a stream. */
  public static String show(Object value) {
    return switch (value) {
      case BaseStream<?, ?> stream -> show(stream.iterator());
      case Enumeration<?> elements -> show(elements.asIterator());
      case Iterator<?> elements -> {
        var shown = new ArrayList<String>();
        while (shown.size() < MAX_SHOWN && elements.hasNext()) {
          shown.add(show(elements.next()));
        }
        yield shown.toString();
      }
      case Throwable thrown ->
          thrown + " from " + thrown.getCause() + Arrays.toString(thrown.getSuppressed());
      case null, default -> Arrays.deepToString(new Object[] {value});
    };
  }

  /** What a program sees of the value, though Java does not say what it should be. */
  public static String showDetails(Object value) {
    return value == null ? "null" : value.getClass().getName() + "#" + value.hashCode();
  }

  private static List<String> letters() {
    return List.of("c", "a", "b");
  }

  private static Object filled(List<String> list) {
    Collections.addAll(list, "c", "a", "b");
    return list;
  }

  private static Object filled(Map<String, String> map) {
    letters().forEach(letter -> map.put(letter, letter + "!"));
    return map;
  }

  private static Matcher matched() {
    var matcher = Pattern.compile("(?<a>a)(?<b>b)?").matcher("xab a");
    return matcher.find() ? matcher : null;
  }
}
