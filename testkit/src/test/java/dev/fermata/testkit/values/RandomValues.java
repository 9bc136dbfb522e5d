package dev.fermata.testkit.values;

import dev.fermata.testkit.values.Values.Everything;
import dev.fermata.testkit.values.Values.Pair;
import dev.fermata.testkit.values.Values.Payment;
import dev.fermata.testkit.values.Values.Result;
import dev.fermata.testkit.values.Values.Size;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Makes values from a seed, with a bias towards the edges of each type. */
final class RandomValues {
  private final Random random;

  RandomValues(long seed) {
    random = new Random(seed);
  }

  Everything everything() {
    return new Everything(
        numbers(),
        times(),
        text(),
        (char) random.nextInt(Character.MIN_SURROGATE),
        random.nextBoolean(),
        uuid(),
        size(),
        set(() -> set(this::decimal)),
        map(this::size, () -> set(this::payment)),
        map(this::whole, () -> optional(this::instant)),
        map(this::date, () -> map(this::text, this::floating)),
        new Pair<>(result(this::decimal), list(() -> new Pair<>(uuid(), list(this::duration)))),
        list(() -> optional(() -> result(this::payment))));
  }

  private Values.Numbers numbers() {
    float single = Float.intBitsToFloat(random.nextInt());
    return new Values.Numbers(
        whole(),
        (int) whole(),
        (short) whole(),
        (byte) whole(),
        floating(),
        oneOf(-0f, Float.MAX_VALUE, Float.MIN_VALUE, Float.isFinite(single) ? single : 0.1f),
        decimal(),
        big());
  }

  private Values.Times times() {
    var dateTime = LocalDateTime.of(date(), time());
    var offset = ZoneOffset.ofTotalSeconds(oneOf(0, random.nextInt(-64_800, 64_801)));
    var zone = oneOf(ZoneId.of("Europe/Oslo"), ZoneId.of("UTC"), offset);
    var repeatedHour = LocalDateTime.of(2026, 10, 25, 2, 30).atZone(zone);
    return new Values.Times(
        instant(),
        duration(),
        Period.of((int) whole(), (int) whole(), (int) whole()),
        date(),
        time(),
        dateTime,
        time().atOffset(offset),
        dateTime.atOffset(offset),
        oneOf(repeatedHour, repeatedHour.withLaterOffsetAtOverlap(), dateTime.atZone(zone)),
        Year.from(date()),
        YearMonth.from(date()),
        MonthDay.from(date()),
        date().getMonth(),
        zone,
        offset);
  }

  private long whole() {
    return oneOf(0L, Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong(), random.nextLong(-9, 9));
  }

  private double floating() {
    double any = Double.longBitsToDouble(random.nextLong());
    return oneOf(
        0.0, -0.0, 1e22, Double.MIN_VALUE, Double.MAX_VALUE, Double.isFinite(any) ? any : 1);
  }

  private BigInteger big() {
    return BigInteger.valueOf(whole()).multiply(BigInteger.TEN.pow(oneOf(0, 1, 2, 30)));
  }

  private BigDecimal decimal() {
    return new BigDecimal(big(), oneOf(0, 1, 2, -3, random.nextInt(-99, 99)));
  }

  private String text() {
    return String.join("", list(() -> oneOf("a", "10.50", "\"\\", "\0\n", "é", "🎵", "\uffff")));
  }

  private UUID uuid() {
    return new UUID(whole(), whole());
  }

  private Size size() {
    return oneOf(Size.values());
  }

  private Instant instant() {
    var any = Instant.ofEpochSecond(random.nextInt(), time().getNano());
    return oneOf(Instant.MIN, Instant.MAX, any, any);
  }

  private Duration duration() {
    return Duration.ofSeconds(whole() / 2, time().getNano());
  }

  private LocalDate date() {
    return LocalDate.ofEpochDay(oneOf(random.nextInt(30_000), random.nextInt()));
  }

  private LocalTime time() {
    return oneOf(LocalTime.NOON, LocalTime.ofNanoOfDay(random.nextLong(86_400_000_000_000L)));
  }

  private Payment payment() {
    return oneOf(new Payment.Card(text()), new Payment.Cash());
  }

  private <T> Result<T> result(Supplier<T> value) {
    return random.nextBoolean()
        ? new Result.Ok<>(value.get())
        : new Result.Failed<>(text(), size());
  }

  private <T> Optional<T> optional(Supplier<T> value) {
    return random.nextBoolean() ? Optional.of(value.get()) : Optional.empty();
  }

  private <T> List<T> list(Supplier<T> item) {
    return Stream.generate(item).limit(random.nextInt(4)).toList();
  }

  private <T> Set<T> set(Supplier<T> item) {
    return new LinkedHashSet<>(list(item));
  }

  private <K, V> Map<K, V> map(Supplier<K> key, Supplier<V> value) {
    var map = new LinkedHashMap<K, V>();
    list(key).forEach(each -> map.put(each, value.get()));
    return map;
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
