package dev.fermata.continuations.codec;

import static dev.fermata.continuations.codec.Shape.Kind.HOLDER;
import static dev.fermata.continuations.codec.Shape.Kind.MUTABLE;
import static dev.fermata.continuations.codec.Shape.Kind.VALUE;
import static dev.fermata.continuations.codec.Shape.built;

import dev.fermata.continuations.codec.Shape.Parts;
import dev.fermata.continuations.library.ProgramLogger;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.net.URI;
import java.nio.charset.Charset;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.WeekFields;
import java.util.Base64;
import java.util.BitSet;
import java.util.Currency;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The shapes of the JDK's savable types, other than collections and exceptions. */
final class ValueShapes {
  static final Map<Class<?>, Shape> BY_TYPE = new HashMap<>();

  /** Such as the {@code (?i)} in {@code a(?i)b}. */
  private static final Pattern LATE_FLAG = Pattern.compile("(?s).\\(\\?[a-zA-Z-]+\\)");

  static {
    value(Object.class, _ -> Parts.NONE, _ -> new Object());
    value(BigInteger.class, n -> Parts.of(n.toByteArray()), p -> new BigInteger(p.<byte[]>get(0)));
    value(
        BigDecimal.class,
        n -> Parts.of(n.unscaledValue().toByteArray(), n.scale()),
        p -> new BigDecimal(new BigInteger(p.<byte[]>get(0)), p.<Integer>get(1)));
    value(
        Instant.class,
        t -> Parts.of(t.getEpochSecond(), t.getNano()),
        p -> Instant.ofEpochSecond(p.<Long>get(0), p.<Integer>get(1)));
    value(
        Duration.class,
        d -> Parts.of(d.toSeconds(), d.toNanosPart()),
        p -> Duration.ofSeconds(p.<Long>get(0), p.<Integer>get(1)));
    value(Year.class, y -> Parts.of(y.getValue()), p -> Year.of(p.<Integer>get(0)));
    value(
        YearMonth.class,
        m -> Parts.of(m.getYear(), m.getMonthValue()),
        p -> YearMonth.of(p.<Integer>get(0), p.<Integer>get(1)));
    value(Locale.class, ValueShapes::localeParts, p -> Locale.forLanguageTag(p.get(0)));
    value(
        Pattern.class, ValueShapes::regexParts, p -> Pattern.compile(p.get(0), p.<Integer>get(1)));
    // The empty ones are constants.
    value(OptionalInt.class, o -> Parts.of(o.getAsInt()), p -> OptionalInt.of(p.<Integer>get(0)));
    value(OptionalLong.class, o -> Parts.of(o.getAsLong()), p -> OptionalLong.of(p.<Long>get(0)));
    value(
        OptionalDouble.class,
        o -> Parts.of(o.getAsDouble()),
        p -> OptionalDouble.of(p.<Double>get(0)));

    text(UUID.class, UUID::fromString);
    text(URI.class, URI::create);
    text(Currency.class, Currency::getInstance);
    text(Charset.class, Charset::forName);
    value(ProgramLogger.class, log -> Parts.of(log.getName()), p -> new ProgramLogger(p.get(0)));
    value(
        WeekFields.class,
        week -> Parts.of(week.getFirstDayOfWeek().getValue(), week.getMinimalDaysInFirstWeek()),
        p -> WeekFields.of(DayOfWeek.of(p.<Integer>get(0)), p.<Integer>get(1)));
    text(MathContext.class, MathContext::new);
    text(Period.class, Period::parse);
    text(LocalDate.class, LocalDate::parse);
    text(LocalTime.class, LocalTime::parse);
    text(LocalDateTime.class, LocalDateTime::parse);
    text(OffsetTime.class, OffsetTime::parse);
    text(OffsetDateTime.class, OffsetDateTime::parse);
    text(ZonedDateTime.class, ZonedDateTime::parse);
    text(MonthDay.class, MonthDay::parse);
    text(ZoneOffset.class, ZoneOffset::of);
    BY_TYPE.put(
        ZoneId.of("UTC").getClass(),
        built(ZoneId.class, VALUE, zone -> Parts.of(zone.getId()), p -> ZoneId.of(p.get(0))));
    Stream.of(DateTimeFormatter.class, HexFormat.class, Base64.Encoder.class, Base64.Decoder.class)
        .forEach(type -> BY_TYPE.put(type, Shape.unsavable(type, VALUE)));
    add(
        AtomicInteger.class,
        MUTABLE,
        n -> Parts.of(n.get()),
        p -> new AtomicInteger(p.<Integer>get(0)));
    add(AtomicLong.class, MUTABLE, n -> Parts.of(n.get()), p -> new AtomicLong(p.<Long>get(0)));
    add(
        AtomicBoolean.class,
        MUTABLE,
        b -> Parts.of(b.get()),
        p -> new AtomicBoolean(p.<Boolean>get(0)));
    BY_TYPE.put(AtomicReference.class, atomicReference());

    add(
        Optional.class,
        HOLDER,
        o -> Parts.of(((Optional<?>) o).orElse(null)),
        p -> Optional.ofNullable(p.get(0)));
    add(
        StringBuilder.class,
        MUTABLE,
        text -> Parts.of(text.toString()),
        p -> new StringBuilder(p.<String>get(0)));
    add(
        BitSet.class,
        MUTABLE,
        b -> Parts.of(b.toLongArray()),
        p -> BitSet.valueOf(p.<long[]>get(0)));
  }

  private ValueShapes() {}

  @SuppressWarnings("unchecked")
  private static Shape atomicReference() {
    return Shape.filled(
        AtomicReference.class,
        MUTABLE,
        _ -> Parts.NONE,
        _ -> new AtomicReference<>(),
        box -> new Parts(new Object[] {box.get()}),
        (box, parts) -> box.set(parts.get(0)));
  }

  /**
   * Refuses a flag in mid-pattern: {@code flags()} returns the final flags, not the initial ones.
   */
  private static Parts regexParts(Pattern regex) {
    if (LATE_FLAG.matcher(regex.pattern()).find()) {
      throw new Shape.Unfit("It sets a flag halfway: keep it in a static final field");
    }
    return Parts.of(regex.pattern(), regex.flags());
  }

  static Parts localeParts(Locale locale) {
    String tag = locale.toLanguageTag();
    if (!Locale.forLanguageTag(tag).equals(locale)) {
      throw new Shape.Unfit("No language tag spells it: make it with Locale.forLanguageTag");
    }
    return Parts.of(tag);
  }

  private static <T> void text(Class<T> type, Function<String, T> parse) {
    value(type, value -> Parts.of(value.toString()), parts -> parse.apply(parts.get(0)));
  }

  private static <T> void value(Class<T> type, Function<T, Parts> head, Function<Parts, T> create) {
    add(type, VALUE, head, create);
  }

  private static <T> void add(
      Class<T> type, Shape.Kind kind, Function<T, Parts> head, Function<Parts, T> create) {
    BY_TYPE.put(type, built(type, kind, head, create));
  }
}
