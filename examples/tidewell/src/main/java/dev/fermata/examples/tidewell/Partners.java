package dev.fermata.examples.tidewell;

import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import dev.fermata.examples.tidewell.Request.Supplier;
import java.util.List;

/** The outside services that a purchase calls, and what it says to them. */
public final class Partners {
  public record Enquiry(String order, String supplier, List<Line> lines) {}

  /** A supplier also states its terms, which play no part in the choice. */
  public record Quote(String ref, long amount) {
    public Quote {
      Books.checkAmount("amount", amount, 0);
    }
  }

  public record Summary(String order, String buyer, long listValue) {}

  public record Rating(String ref, boolean ok) {}

  public record Verdict(String ref, boolean approved) {}

  public record Report(String order, int round, String digest) {}

  public record Noted() {}

  public static final Operation<Enquiry, Quote> QUOTE =
      Operation.of("supplier", "quote", Quote.class);

  public static final Operation<Summary, Rating> CHECK_CREDIT =
      Operation.of("credit", "check", Rating.class).keyed();

  public static final Operation<Summary, Verdict> APPROVE =
      Operation.of("approver", "approve", Verdict.class).keyed();

  public static final Operation<Report, Noted> REPORT =
      Operation.of("auditor", "report", Noted.class).keyed();

  private Partners() {}

  static Operation<Enquiry, Quote> quoteBy(Supplier supplier, Retry retry) {
    return supplier.keyed() ? QUOTE.keyed().retrying(retry) : QUOTE;
  }
}
