package dev.fermata.testkit.values;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Pattern;
import dev.fermata.api.Workflow;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** A program whose tuples have every supported type. */
final class Values {
  enum Size {
    SMALL,
    @JsonProperty("m")
    MEDIUM,
    LARGE
  }

  record Numbers(
      long l, int i, short s, byte b, double d, float f, BigDecimal exact, BigInteger big) {}

  record Times(
      Instant instant,
      Duration duration,
      Period period,
      LocalDate date,
      LocalTime time,
      LocalDateTime dateTime,
      OffsetTime offsetTime,
      OffsetDateTime offsetDateTime,
      ZonedDateTime zoned,
      Year year,
      YearMonth yearMonth,
      MonthDay monthDay,
      Month month,
      ZoneId zone,
      ZoneOffset offset) {}

  record Pair<A, B>(A first, List<B> rest) {}

  sealed interface Result<T> {
    record Ok<V>(V value) implements Result<V> {}

    record Failed<V>(String why, Size zeal) implements Result<V> {}
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  @JsonSubTypes(@JsonSubTypes.Type(value = Payment.Card.class, name = "card"))
  sealed interface Payment {
    record Card(@JsonProperty("last_four") @JsonAlias("last4") String lastFour)
        implements Payment {}

    record Cash() implements Payment {}
  }

  record Everything(
      Numbers numbers,
      Times times,
      String text,
      char letter,
      boolean truth,
      UUID id,
      Size size,
      Set<Set<BigDecimal>> sets,
      Map<Size, Set<Payment>> byEnum,
      Map<Long, Optional<Instant>> byNumber,
      Map<LocalDate, Map<String, Double>> byDate,
      Pair<Result<BigDecimal>, Pair<UUID, Duration>> generic,
      List<Optional<Result<Payment>>> results) {}

  record Line(
      @JsonProperty("unit_price") BigDecimal price,
      int quantity,
      Set<String> tags,
      Instant due,
      Size size,
      Payment payment) {}

  record Question(String name) {}

  static final Channels<Everything> ALL = Channels.named("all", Everything.class);
  static final Channels<Line> LINES = Channels.named("lines", Line.class);

  private Values() {}

  @Workflow
  static void store(Flow flow, Everything value) {
    flow.put(ALL.at(""), value);
  }

  @Workflow
  static Everything fetch(Flow flow, Everything value) {
    var own = flow.privateChannel(Everything.class);
    flow.put(own, flow.tryTake(ALL.at("").exactly(value)).orElseThrow());
    return flow.tryTake(own.exactly(value)).orElseThrow();
  }

  @Workflow
  static long count(Flow flow, Question question) {
    var lines = LINES.at("");
    var noon = Instant.parse("2027-01-05T12:00:00Z");
    Pattern<Line> pattern =
        switch (question.name()) {
          case "price" -> lines.where(Line::price, new BigDecimal("10.5"));
          case "tags" -> lines.where(Line::tags, Set.of("b", "a"));
          case "exactly" ->
              lines.exactly(
                  new Line(
                      new BigDecimal("10.5"),
                      2,
                      Set.of("b", "a"),
                      noon,
                      Size.MEDIUM,
                      new Payment.Cash()));
          case "at noon" -> lines.where(Line::due, noon);
          case "after noon" -> lines.where(Line::due, Is.above(noon));
          case "until noon" -> lines.where(Line::due, Is.atMost(noon));
          case "above small" -> lines.where(Line::size, Is.above(Size.SMALL));
          case "by card" -> lines.where("payment.kind", "card");
          case "card number" -> lines.where("payment.lastFour", "1234");
          case "text for number" -> lines.where(Line::quantity, "2");
          case "text range for number" -> lines.where(Line::quantity, Is.atLeast("2"));
          case "no such constant" -> lines.where(Line::size, "HUGE");
          case "number for time" -> lines.where(Line::due, Is.below(5));
          case "inside a number" -> lines.where("quantity.value", 2);
          default -> lines.where(Line::tags, Is.atLeast(Set.of("a")));
        };
    return flow.count(pattern);
  }

  @Workflow
  static String format(Flow flow, Question question) {
    long millis = 1_000;
    return String.format("%tF %<tR %1$d%n%2$h ", millis, Size.SMALL)
        + String.format(Locale.FRANCE, "%tA %<tZ ", millis)
        + Locale.GERMANY.getDisplayCountry();
  }
}
