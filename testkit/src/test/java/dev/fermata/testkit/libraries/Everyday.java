package dev.fermata.testkit.libraries;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CaseFormat;
import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultiset;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.text.DecimalFormat;
import java.text.MessageFormat;
import java.text.Normalizer;
import java.text.NumberFormat;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.FormatStyle;
import java.time.format.TextStyle;
import java.time.temporal.WeekFields;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Currency;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import kotlin.Pair;
import kotlin.collections.CollectionsKt;
import kotlin.collections.MapsKt;
import kotlin.jvm.internal.Intrinsics;
import kotlin.ranges.IntRange;
import kotlin.sequences.SequencesKt;
import kotlin.text.Regex;
import kotlin.text.StringsKt;
import org.apache.commons.lang3.ArrayUtils;
import org.apache.commons.lang3.ObjectUtils;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.Validate;
import org.apache.commons.lang3.builder.EqualsBuilder;
import org.apache.commons.lang3.math.Fraction;
import org.apache.commons.lang3.math.NumberUtils;
import org.joda.money.CurrencyUnit;
import org.joda.money.Money;

/** What a business programmer would write. Each topic holds its objects across a wait. */
final class Everyday {
  record Topic(String name) {}

  /** A wait in a workflow, and nothing in plain Java. */
  interface Wait {
    void run();
  }

  private static final ImmutableMap<String, Integer> RANKS = ImmutableMap.of("gold", 1, "tin", 2);
  private static final Splitter COMMAS = Splitter.on(',').trimResults().omitEmptyStrings();
  private static final Money FEE = Money.of(CurrencyUnit.EUR, 2.5);
  private static final int[] WEIGHTS = {7, 3, 1};
  private static final int[][] ZONES = {{1, 2}, {3, 4}};
  private static final Map<String, String> COUNTRIES = new HashMap<>();
  private static final Map<Integer, String> BANDS =
      Collections.unmodifiableMap(new TreeMap<>(Map.of(1, "low")));
  private static final HexFormat HEX = HexFormat.of();

  static {
    COUNTRIES.put("NL", "Netherlands");
  }

  private Everyday() {}

  @Workflow
  static String everyday(Flow flow, Topic topic) throws GeneralSecurityException {
    return about(topic.name(), () -> flow.sleep(Duration.ofMillis(1)));
  }

  /** No workflow reaches this. */
  public static void main(String[] arguments) {
    System.out.println(System.currentTimeMillis());
  }

  static String about(String topic, Wait wait) throws GeneralSecurityException {
    List<?> facts =
        switch (topic) {
          case "guava collections" -> guavaCollections(wait);
          case "guava text" -> guavaText(wait);
          case "commons-lang" -> commonsLang(wait);
          case "joda-money" -> jodaMoney(wait);
          case "kotlin" -> kotlin(wait);
          case "classes for Java 1.3" -> ancient(wait);
          case "jdk" -> jdk(wait);
          default -> tables(wait);
        };
    return facts.toString();
  }

  private static List<?> guavaCollections(Wait wait) {
    var list = ImmutableList.of(3, 1, 2, 5, 4);
    var days = ImmutableSet.of(DayOfWeek.MONDAY, DayOfWeek.FRIDAY, DayOfWeek.SUNDAY);
    var byParity = ArrayListMultimap.<Integer, Integer>create();
    var counts = TreeMultiset.<String>create();
    var batches = new ArrayList<String>();
    for (var batch : Lists.partition(list, 2)) {
      for (int item : batch) {
        wait.run();
        byParity.put(item % 2, item);
        counts.add(item > 2 ? "big" : "small");
      }
      batches.add(batch.toString());
    }
    var table = HashBasedTable.<String, String, Integer>create();
    table.put("a", "b", 1);
    wait.run();
    return List.of(
        batches,
        byParity.get(1),
        counts,
        table,
        list.reverse(),
        list.stream().map(n -> n * 2).collect(ImmutableList.toImmutableList()),
        ImmutableSortedSet.copyOf(list),
        Sets.difference(days, ImmutableSet.of(DayOfWeek.FRIDAY)),
        Maps.uniqueIndex(list, n -> "k" + n),
        Maps.transformValues(RANKS, n -> n + 1),
        RANKS.keySet(),
        Iterables.getLast(list),
        Range.closed(1, 3).contains(2));
  }

  private static List<?> guavaText(Wait wait) {
    var words = COMMAS.splitToList(" a, b,,c ");
    String refusal = "";
    try {
      checkArgument(words.size() > 5, "only %s words", words.size());
    } catch (IllegalArgumentException e) {
      refusal = String.valueOf(e.getMessage());
    }
    wait.run();
    return List.of(
        refusal,
        Joiner.on('-').join(words),
        Strings.padStart("7", 3, '0'),
        CharMatcher.inRange('0', '9').retainFrom("a1b2"),
        CaseFormat.LOWER_CAMEL.to(CaseFormat.UPPER_UNDERSCORE, "orderLine"),
        BaseEncoding.base32().encode("x".getBytes(UTF_8)),
        Hashing.murmur3_128().hashString("x", UTF_8),
        IntMath.divide(7, 2, RoundingMode.CEILING),
        Ints.max(1, 5, 2));
  }

  private static List<?> commonsLang(Wait wait) {
    var pair = org.apache.commons.lang3.tuple.Pair.of("a", Fraction.getReducedFraction(2, 6));
    wait.run();
    Validate.isTrue(StringUtils.isNotBlank(pair.getLeft()), "blank");
    return List.of(
        pair,
        StringUtils.capitalize("order"),
        StringUtils.abbreviate("a long description", 9),
        StringUtils.leftPad("7", 4, '0'),
        StringUtils.stripAccents("café"),
        StringUtils.substringBetween("a[b]c", "[", "]"),
        StringUtils.join(StringUtils.split("a b c"), "+"),
        NumberUtils.toInt("x", 4),
        ArrayUtils.contains(ArrayUtils.add(new int[] {1}, 2), 2),
        ObjectUtils.firstNonNull(null, "b"),
        new EqualsBuilder().append(1, 1).append("a", "a").isEquals());
  }

  private static List<?> ancient(Wait wait) {
    var text = new org.apache.commons.lang.text.StrBuilder("two");
    wait.run();
    return List.of(org.apache.commons.lang.WordUtils.capitalize(text.append(" words").toString()));
  }

  private static List<?> jodaMoney(Wait wait) {
    var price = Money.parse("EUR 19.99").multipliedBy(3);
    wait.run();
    var total = price.plus(FEE);
    return List.of(
        total,
        total.dividedBy(7, RoundingMode.HALF_EVEN),
        total.convertedTo(CurrencyUnit.of("JPY"), new BigDecimal("160.2"), RoundingMode.DOWN),
        total.getAmountMinorLong(),
        total.isGreaterThan(FEE));
  }

  private static List<?> kotlin(Wait wait) {
    var list = CollectionsKt.listOf(3, 1, 2);
    var map = MapsKt.mapOf(new Pair<>("a", 1));
    int sum = 0;
    for (int n : new IntRange(1, 3)) {
      wait.run();
      sum += n;
    }
    boolean threw = false;
    try {
      Intrinsics.checkNotNull(map.get("b"));
    } catch (NullPointerException _) {
      threw = true;
    }
    return List.of(
        sum,
        threw,
        CollectionsKt.sorted(list),
        CollectionsKt.chunked(list, 2),
        CollectionsKt.joinToString(list, "+", "", "", -1, "", n -> "n" + n),
        SequencesKt.toList(SequencesKt.map(CollectionsKt.asSequence(list), n -> n * n)),
        StringsKt.padStart("7", 3, '0'),
        StringsKt.split("a,b", new String[] {","}, false, 0),
        new Regex("[0-9]+").replace("a12", "#"));
  }

  private static List<?> jdk(Wait wait) throws GeneralSecurityException {
    var currency = Currency.getInstance("JPY");
    var uri = URI.create("https://example.org/a/b?c=1");
    var calls = new AtomicInteger();
    List.of(1, 2).forEach(_ -> calls.incrementAndGet());
    wait.run();
    var bytes = "x".getBytes(UTF_8);
    var mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(bytes, "HmacSHA256"));
    var crc = new CRC32();
    crc.update(bytes);
    var day = LocalDate.of(2027, 1, 5);
    return List.of(
        calls.get(),
        currency.getDefaultFractionDigits(),
        currency.getSymbol(Locale.US),
        uri.resolve("../d").getPath(),
        URLEncoder.encode("a b&c", UTF_8),
        HEX.formatHex(MessageDigest.getInstance("SHA-256").digest(bytes)),
        HEX.formatHex(mac.doFinal(bytes)),
        crc.getValue(),
        ByteBuffer.allocate(8).putLong(258).get(6),
        NumberFormat.getCurrencyInstance(Locale.GERMANY).format(1234.5),
        new DecimalFormat("000").format(7),
        MessageFormat.format("{0} of {1}", "a", 2),
        Normalizer.normalize("é", Normalizer.Form.NFD).length(),
        day.get(WeekFields.ISO.weekOfWeekBasedYear()),
        day.getMonth().getDisplayName(TextStyle.FULL, Locale.FRENCH),
        DateTimeFormatter.ofLocalizedDate(FormatStyle.LONG).withLocale(Locale.UK).format(day),
        TimeUnit.HOURS.toMinutes(2));
  }

  private static List<?> tables(Wait wait) {
    int sum = 0;
    for (int weight : WEIGHTS) {
      wait.run();
      sum += weight * ZONES[1][0];
    }
    for (var code : COUNTRIES.keySet()) {
      wait.run();
      sum += code.length();
    }
    return List.of(sum, COUNTRIES.getOrDefault("NL", ""), BANDS);
  }
}
