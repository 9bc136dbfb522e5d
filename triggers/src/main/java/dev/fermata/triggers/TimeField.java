package dev.fermata.triggers;

import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Range;
import dev.fermata.core.schema.Range.Order;
import dev.fermata.core.tuple.Json;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The field that tells when a tuple expires, and how to read it. A value that could mean two times
 * never expires a tuple: it is reported, until the definition says which is meant.
 *
 * @param path its name, or a path such as {@code terms.until}
 * @param unit of a number since 1970
 * @param zone of a date, or of a date and time, that has no offset
 */
record TimeField(String path, @Nullable Unit unit, @Nullable ZoneId zone) {
  enum Unit {
    SECONDS,
    MILLISECONDS
  }

  /**
   * One form of time.
   *
   * @param doubt why such a tuple must stay; null if it has expired
   */
  record Form(Condition condition, @Nullable String doubt) {}

  /** As milliseconds this is in 1973, and as seconds in 5138. So no real time could be either. */
  private static final long FIRST_MILLIS = 100_000_000_000L;

  static TimeField parse(JsonObject spec) {
    var unit =
        switch (spec.optionalText("unit")) {
          case null -> null;
          case "seconds" -> Unit.SECONDS;
          case "milliseconds" -> Unit.MILLISECONDS;
          default -> throw new IllegalArgumentException("'unit' must be seconds or milliseconds.");
        };
    try {
      var zone = spec.has("zone") ? ZoneId.of(spec.text("zone")) : null;
      return new TimeField(spec.text("field"), unit, zone);
    } catch (DateTimeException e) {
      throw new IllegalArgumentException("'zone' must be a time zone, such as Europe/Paris.", e);
    }
  }

  /** The forms that a time up to the cutoff can have. Those in doubt come last. */
  List<Form> upTo(Instant cutoff) {
    var forms = new ArrayList<Form>();
    forms.add(form(upTo(cutoff.toString(), Order.INSTANT), null));
    forms.addAll(numbersUpTo(cutoff.toEpochMilli()));
    var local = cutoff.atZone(zone == null ? ZoneOffset.UTC : zone).toLocalDateTime();
    var doubt = zone == null ? "has no offset. Define the expiry with a zone" : null;
    forms.add(form(upTo(local.toString(), Order.DATE_TIME), doubt));
    forms.add(form(upTo(local.toLocalDate().toString(), Order.DATE).setHighExcluded(true), doubt));
    forms.sort(Comparator.comparing(form -> form.doubt() != null));
    return forms;
  }

  private List<Form> numbersUpTo(long millis) {
    var border = new Json.Decimal(BigDecimal.valueOf(FIRST_MILLIS)).canonical();
    return switch (unit) {
      case null ->
          List.of(
              form(upTo(BigDecimal.valueOf(millis)).setLow(border), null),
              form(
                  Range.newBuilder().setHigh(border).setHighExcluded(true),
                  "is too small for milliseconds since 1970. Define the expiry with a unit"));
      case MILLISECONDS -> List.of(form(upTo(BigDecimal.valueOf(millis)), null));
      case SECONDS ->
          List.of(
              form(upTo(BigDecimal.valueOf(millis, 3)), null),
              form(Range.newBuilder().setLow(border), "is too large for seconds since 1970"));
    };
  }

  private static Range.Builder upTo(String time, Order order) {
    return Range.newBuilder().setHigh(new Json.Text(time).canonical()).setOrder(order);
  }

  private static Range.Builder upTo(BigDecimal number) {
    return Range.newBuilder().setHigh(new Json.Decimal(number).canonical());
  }

  private Form form(Range.Builder range, @Nullable String doubt) {
    var names = List.of(path.split("\\.", -1));
    return new Form(Condition.newBuilder().addAllPath(names).setRange(range).build(), doubt);
  }
}
