package dev.fermata.examples.tidewell;

import dev.fermata.api.Omittable;
import dev.fermata.api.Retry;
import java.time.Duration;
import java.util.List;

/**
 * What a buyer asks for.
 *
 * @param firstQuotes above 0, the purchase goes on as soon as it has so many quotes
 * @param rounds above 0, there is a negotiation of so many rounds
 * @param reportEvery above 0, the auditor hears of the negotiation after each so many rounds
 * @param attempts the most failed attempts that each keyed call may have; 1 if left out
 * @param reserve whether it reserves its stock for as long as it may wait
 */
public record Request(
    String buyer,
    List<Line> lines,
    List<Supplier> suppliers,
    int minQuotes,
    @Omittable int firstQuotes,
    long quoteTimeoutMs,
    long approvalTimeoutMs,
    @Omittable int rounds,
    @Omittable int reportEvery,
    @Omittable int attempts,
    @Omittable boolean reserve) {

  private static final int MOST_ROUNDS = 1_000_000;
  private static final int MOST_REPORTS = 10_000;
  private static final int MOST_SUPPLIERS = 5_000;

  /**
   * @param keyed whether it honours idempotency keys, and so may be asked again after a loss
   */
  public record Supplier(String name, boolean keyed) {}

  public Request {
    Books.checkKey("buyer", buyer);
    require(!lines.isEmpty(), "a purchase needs at least one line");
    require(suppliers.size() <= MOST_SUPPLIERS, "ask " + MOST_SUPPLIERS + " suppliers at most");
    require(minQuotes >= 0 && firstQuotes >= 0, "a number of quotes cannot be negative");
    require(quoteTimeoutMs > 0 && approvalTimeoutMs > 0, "timeouts must be positive");
    require(rounds >= 0 && rounds <= MOST_ROUNDS, "rounds must be from 0 to " + MOST_ROUNDS);
    require(attempts >= 0, "attempts cannot be negative");
    require(reportEvery >= 0, "reportEvery cannot be negative");
    require(
        reportEvery == 0 || rounds / reportEvery <= MOST_REPORTS,
        "a negotiation may have " + MOST_REPORTS + " reports at most");
    var _ = valueOf(lines); // Throws if it overflows.
  }

  long listValue() {
    return valueOf(lines);
  }

  int quotesWanted() {
    return firstQuotes > 0 ? Math.max(firstQuotes, minQuotes) : suppliers.size();
  }

  Retry retry() {
    return Retry.upTo(Math.max(1, attempts));
  }

  Duration quoteTimeout() {
    return Duration.ofMillis(quoteTimeoutMs);
  }

  Duration approvalTimeout() {
    return Duration.ofMillis(approvalTimeoutMs);
  }

  /** The calls run side by side. The hour is for all else, such as a failover. */
  Duration reservationTime() {
    var longest = Duration.ofMillis(Math.max(quoteTimeoutMs, approvalTimeoutMs)).plusHours(1);
    return longest.toDays() < 30 ? longest : Duration.ofDays(30);
  }

  private static long valueOf(List<Line> lines) {
    long value = 0;
    for (var line : lines) {
      value = Math.addExact(value, Math.multiplyExact(line.quantity(), line.price()));
    }
    return value;
  }

  private static void require(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalArgumentException(rule);
    }
  }
}
