package dev.fermata.examples.tidewell;

import dev.fermata.api.Omittable;
import java.time.Duration;
import java.util.List;

/**
 * What a buyer asks for.
 *
 * @param firstQuotes above 0, the purchase goes on as soon as it has so many quotes
 * @param rounds above 0, there is a negotiation of so many rounds
 * @param reportEvery above 0, the auditor hears of the negotiation after each so many rounds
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
    @Omittable int reportEvery) {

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

  Duration quoteTimeout() {
    return Duration.ofMillis(quoteTimeoutMs);
  }

  Duration approvalTimeout() {
    return Duration.ofMillis(approvalTimeoutMs);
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
