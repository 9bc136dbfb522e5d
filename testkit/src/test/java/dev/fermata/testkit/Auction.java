package dev.fermata.testkit;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Ways to pay for a lot, of which some cannot bear a rewind. */
final class Auction {
  record Bid(String buyer) {}

  record Lot(String name, long price) {}

  record Charge(String what) {}

  record Quote(long cents) {}

  static final Channels<Lot> LOTS = Channels.named("lots", Lot.class);
  static final Operation<Charge, Quote> PAY = Operation.of("bank", "pay", Quote.class);
  static final Operation<Lot, Quote> QUOTE = Operation.of("bank", "quote", Quote.class).question();

  private Auction() {}

  @Workflow
  public static void namesTheLot(Flow flow, Bid bid) {
    flow.call(PAY, new Charge(flow.take(LOTS.at("")).name()));
  }

  @Workflow
  public static void namesAQuote(Flow flow, Bid bid) {
    var quote = flow.call(QUOTE, flow.take(LOTS.at("")));
    flow.call(PAY, new Charge("cents " + quote.cents()));
  }

  @Workflow
  public static void namesALaterTime(Flow flow, Bid bid) {
    flow.take(LOTS.at(""));
    flow.sleep(Duration.ofDays(2));
    flow.call(PAY, new Charge("at " + flow.now()));
  }

  @Workflow
  public static void namesACount(Flow flow, Bid bid) {
    flow.call(PAY, new Charge("beside " + flow.count(LOTS.at("sold"))));
  }

  @Workflow
  public static String returnsSoldOut(Flow flow, Bid bid) {
    if (!flow.tryTake(LOTS.at(""), 1)) {
      return "sold out";
    }
    flow.call(PAY, new Charge(bid.buyer()));
    return "sold";
  }

  @Workflow
  public static void namesTheBuyer(Flow flow, Bid bid) {
    var began = flow.now();
    var lot = flow.tryTake(LOTS.at("")).orElse(null);
    if (lot == null) {
      throw flow.abort("sold-out");
    }
    flow.call(QUOTE, lot);
    flow.sleep(Duration.ofDays(2));
    flow.call(PAY, new Charge(bid.buyer() + " at " + began));
  }

  @Workflow
  public static void paysAfterTheCommit(Flow flow, Bid bid) {
    flow.callAfterCommit(PAY, new Charge(flow.take(LOTS.at("")).name()));
  }
}
