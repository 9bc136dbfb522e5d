package dev.fermata.verification.driver;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** The input of Tidewell's workflow. */
public record Purchase(
    String buyer,
    List<Line> lines,
    List<Supplier> suppliers,
    int minQuotes,
    int firstQuotes,
    long quoteTimeoutMs,
    long approvalTimeoutMs,
    int rounds,
    int reportEvery,
    @JsonInclude(NON_DEFAULT) int attempts,
    @JsonInclude(NON_DEFAULT) boolean reserve) {
  public static final String TYPE = "purchase";

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  public record Line(String item, int quantity, long price) {}

  public record Supplier(String name, boolean keyed) {}

  /** A purchase that waits a day for each answer, so that no timeout hides a lost one. */
  public static Purchase of(String buyer, List<Line> lines, List<Supplier> suppliers) {
    return new Purchase(buyer, lines, suppliers, 1, 0, DAY_MILLIS, DAY_MILLIS, 0, 0, 0, false);
  }

  /** Suppliers s1, s2 and so on, of which the last {@code once} don't honour idempotency keys. */
  public static List<Supplier> suppliers(int count, int once) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(n -> new Supplier("s" + n, n <= count - once))
        .toList();
  }

  public Purchase quoting(int first, Duration timeout) {
    return new Purchase(
        buyer,
        lines,
        suppliers,
        minQuotes,
        first,
        timeout.toMillis(),
        approvalTimeoutMs,
        rounds,
        reportEvery,
        attempts,
        reserve);
  }

  public Purchase negotiating(int total, int every) {
    return new Purchase(
        buyer,
        lines,
        suppliers,
        minQuotes,
        firstQuotes,
        quoteTimeoutMs,
        approvalTimeoutMs,
        total,
        every,
        attempts,
        reserve);
  }

  /** Lets each keyed call fail so many times. */
  public Purchase retrying(int most) {
    return new Purchase(
        buyer,
        lines,
        suppliers,
        minQuotes,
        firstQuotes,
        quoteTimeoutMs,
        approvalTimeoutMs,
        rounds,
        reportEvery,
        most,
        reserve);
  }

  public Purchase reserving() {
    return new Purchase(
        buyer,
        lines,
        suppliers,
        minQuotes,
        firstQuotes,
        quoteTimeoutMs,
        approvalTimeoutMs,
        rounds,
        reportEvery,
        attempts,
        true);
  }
}
