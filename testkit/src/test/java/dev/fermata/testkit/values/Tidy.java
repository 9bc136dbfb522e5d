package dev.fermata.testkit.values;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Pattern;
import dev.fermata.api.Workflow;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;

/** Matches on components that a constructor trims, or gives a default, or changes otherwise. */
final class Tidy {
  enum State {
    NEW,
    DONE
  }

  record Email(String text) {
    Email {
      text = text.strip().toLowerCase(Locale.ROOT);
    }
  }

  record Order(
      String trimmed,
      String upper,
      String checked,
      String defaulted,
      String blankAsNull,
      String blankAsDefault,
      State state,
      BigDecimal fee,
      Optional<String> note,
      Email email,
      List<Email> copies,
      String replaced,
      String aliased,
      String borrowed,
      String twoDefaults) {
    Order {
      trimmed = trimmed == null ? null : trimmed.trim();
      upper = Objects.requireNonNullElse(upper, "none").toUpperCase();
      checked = notTooLong(checked);
      if (defaulted == null) {
        defaulted = "EUR";
      }
      blankAsNull = blankAsNull == null || blankAsNull.isBlank() ? null : blankAsNull;
      blankAsDefault = orElse(blankAsDefault, "EUR");
      state = state != null ? state : State.NEW;
      fee = fee == null ? BigDecimal.ZERO : fee.stripTrailingZeros();
      note = note == null ? Optional.empty() : note;
      replaced = replaced == null ? null : replaced.replace("-", "");
      aliased = "a-b".equals(aliased) ? "EUR" : aliased;
      borrowed = borrowed == null ? defaulted : borrowed;
      twoDefaults = twoDefaults == null ? "EUR" : twoDefaults.isEmpty() ? "USD" : twoDefaults;
    }
  }

  record Query(String field) {}

  static final Channel<Order> ORDERS = Channels.named("orders", Order.class).at("");

  private Tidy() {}

  private static String notTooLong(String text) {
    if (text != null && text.length() > 99) {
      throw new IllegalArgumentException("too long");
    }
    return text;
  }

  private static String orElse(String text, String otherwise) {
    return text == null || text.trim().isEmpty() ? otherwise : text.trim();
  }

  /** Returns the orders for which a match and {@code equals} count differently. */
  @Workflow
  static List<Order> miscounted(Flow flow, Query query) {
    var field = query.field();
    var all = flow.readAll(ORDERS);
    var miscounted = new ArrayList<Order>();
    for (var each : all) {
      var value = valueOf(each.tuple(), field);
      long equal =
          all.stream()
              .filter(it -> Objects.equals(valueOf(it.tuple(), field), value))
              .mapToLong(it -> it.count())
              .sum();
      if (flow.count(like(each.tuple(), field)) != equal) {
        miscounted.add(each.tuple());
      }
    }
    return miscounted;
  }

  @Workflow
  static boolean isAbsent(Flow flow, Query query) {
    var absent =
        new Order(
            "x",
            "x",
            "x",
            "x",
            "x",
            "x",
            State.NEW,
            BigDecimal.TEN,
            Optional.of("x"),
            new Email("x"),
            List.of(new Email("x")),
            null,
            null,
            null,
            null);
    boolean isAbsent = flow.tryRead(like(absent, query.field())).isEmpty();
    flow.sleep(Duration.ofDays(1));
    return isAbsent;
  }

  private static Pattern<Order> like(Order order, String field) {
    return field.equals("all") ? ORDERS.exactly(order) : ORDERS.where(field, valueOf(order, field));
  }

  private static Object valueOf(Order order, String field) {
    return switch (field) {
      case "trimmed" -> order.trimmed();
      case "upper" -> order.upper();
      case "checked" -> order.checked();
      case "defaulted" -> order.defaulted();
      case "blankAsNull" -> order.blankAsNull();
      case "blankAsDefault" -> order.blankAsDefault();
      case "state" -> order.state();
      case "fee" -> order.fee();
      case "note" -> order.note();
      case "email" -> order.email();
      case "email.text" -> order.email().text();
      case "copies" -> order.copies();
      case "replaced" -> order.replaced();
      case "aliased" -> order.aliased();
      case "borrowed" -> order.borrowed();
      case "twoDefaults" -> order.twoDefaults();
      default -> order;
    };
  }
}
