package dev.fermata.testkit.review;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Workflows that look for their replies, and do not wait for them. */
final class Polls {
  record Unit() {}

  record Text(String text) {}

  record Amount(long cents) {}

  static final Duration HOUR = Duration.ofHours(1);
  static final Text YES = new Text("yes");

  static final Channel<Amount> PRICE = Channels.named("prices", Amount.class).at("chair");
  static final Channel<Amount> SIGNATURES = Channels.named("prices", Amount.class).at("signed");

  /** On the shard of the price, so that one check finds both changed. */
  static final Channel<Amount> FEE = Channels.named("fees", Amount.class).at("chair");

  static final Channel<Amount> RATE = Channels.named("rates", Amount.class).asStock().at("euro");
  static final Channel<Amount> LEASE = Channels.named("leases", Amount.class).at("desk");
  static final Channel<Text> OWNER = Channels.named("owners", Text.class).at("desk");
  static final Channel<Text> OK = Channels.named("approvals", Text.class).at("chair");
  static final Channel<Unit> NODS = Channels.named("nods", Unit.class).at("chair");
  static final Channel<Unit> STOCK = Channels.named("stock", Unit.class).asStock().at("chair");
  static final Mailbox<Text, Text> DECIDE = Mailbox.of("decide", Text.class, Text.class);

  static final Operation<Text, Text> MAIL = Operation.of("mail", "send", Text.class).keyed();
  static final Operation<Text, Text> SIGN = Operation.of("boss", "sign", Text.class).keyed();
  static final Operation<Amount, Amount> ASK = Operation.of("boss", "ask", Amount.class).question();

  private Polls() {}

  @Workflow
  static long polls(Flow flow, Text how) {
    var price = flow.read(PRICE);
    flow.call(MAIL, new Text("please"));
    while (!isApproved(flow, how)) {
      flow.sleep(HOUR);
    }
    flow.sleep(HOUR);
    return price.cents();
  }

  @Workflow
  static long pollsAfterASlowCall(Flow flow, Text how) {
    var price = flow.read(PRICE);
    flow.call(ASK, new Amount(0));
    while (!isApproved(flow, how)) {
      flow.sleep(HOUR);
    }
    flow.sleep(HOUR);
    return price.cents();
  }

  @Workflow
  static long looksBeforeItAsks(Flow flow, Text how) {
    var price = flow.read(PRICE);
    while (!isApproved(flow, how)) {
      flow.call(ASK, new Amount(0));
      flow.count(RATE); // A new claim has all of them checked before the sleep.
      flow.sleep(HOUR);
    }
    flow.sleep(HOUR);
    return price.cents();
  }

  @Workflow
  static long looksOnce(Flow flow, Text how) {
    var price = flow.read(PRICE);
    flow.call(MAIL, new Text("please"));
    flow.sleep(HOUR);
    flow.call(MAIL, new Text("last call"));
    boolean isApproved = isApproved(flow, how);
    flow.sleep(HOUR);
    return isApproved ? price.cents() : 0;
  }

  @Workflow
  static long asksAndLooksOnce(Flow flow, Text how) {
    var price = flow.read(PRICE);
    flow.call(ASK, price);
    flow.sleep(HOUR);
    return isApproved(flow, how) ? price.cents() : 0;
  }

  /** A change of the rate retries the peek, which then gets what it got before. */
  @Workflow
  static long peeksAfterAnotherMatch(Flow flow, Text unused) {
    var price = flow.read(PRICE);
    flow.call(MAIL, new Text("please"));
    flow.sleep(HOUR);
    var _ = flow.read(RATE);
    boolean isApproved = flow.peek(OK).isPresent();
    flow.sleep(HOUR);
    return isApproved ? price.cents() : 0;
  }

  @Workflow
  static long takesStockAfterACall(Flow flow, Text unused) {
    var price = flow.read(PRICE);
    flow.call(ASK, price);
    boolean isInStock = flow.count(STOCK) > 0 && flow.tryTake(STOCK.exactly(new Unit()), 1);
    flow.sleep(HOUR);
    return isInStock ? price.cents() : 0;
  }

  @Workflow
  static String revokes(Flow flow, Text unused) {
    var _ = flow.read(LEASE);
    flow.call(MAIL, new Text("warning"));
    flow.sleep(HOUR);
    var owner = flow.peek(OWNER).orElseThrow();
    flow.sleep(HOUR);
    return owner.text();
  }

  @Workflow
  static String watches(Flow flow, Text unused) {
    if (flow.tryRead(LEASE).isEmpty()) {
      return flow.receive(DECIDE).body().text();
    }
    flow.sleep(HOUR);
    return "dead";
  }

  @Workflow
  static String fences(Flow flow, Text unused) {
    var verdict = watches(flow, unused);
    flow.call(MAIL, new Text(verdict));
    return verdict;
  }

  @Workflow
  static String listensForAnHour(Flow flow, Text how) {
    var due = flow.now().plus(HOUR);
    var _ = flow.read(LEASE);
    var time = how.text().equals("firmly") ? Duration.between(flow.now(), due) : HOUR;
    var verdict = flow.await(DECIDE.next(), time).isPresent() ? "alive" : "dead";
    flow.sleep(HOUR);
    if (how.text().equals("aborts")) {
      throw flow.abort(verdict);
    }
    return verdict;
  }

  @Workflow
  static String watchesWhileLeased(Flow flow, Text how) {
    return flow.read(LEASE).cents() > 0
        ? listensForAnHour(flow, how)
        : flow.receive(DECIDE).body().text();
  }

  /** Its yes is the amount 0, on a channel of the same name as the price's, or on that very one. */
  @Workflow
  static long sharesAChannel(Flow flow, Text how) {
    var price = flow.read(PRICE.where(Amount::cents, Is.above(0L)));
    flow.call(MAIL, new Text("please"));
    flow.sleep(HOUR);
    var yes = (how.text().endsWith("apart") ? SIGNATURES : PRICE).where(Amount::cents, 0L);
    var _ = how.text().startsWith("take") ? flow.take(yes) : flow.read(yes);
    flow.sleep(HOUR);
    return price.cents();
  }

  /** Its listener is blocked on the space, so each change is noticed at once. */
  @Workflow
  static long waitsForAYes(Flow flow, Text how) {
    var price = flow.read(PRICE);
    var listener = flow.fork(branch -> branch.read(NODS));
    if (how.text().equals("post")) {
      flow.call(SIGN, new Text("please"));
    } else {
      flow.call(MAIL, new Text("please"));
      flow.await(how.text().equals("tuple") ? OK.take() : DECIDE.next());
    }
    listener.cancel();
    return price.cents();
  }

  /** Looks once for a yes to the price, and then asks something else. */
  @Workflow
  static long looksBetweenQuestions(Flow flow, Text how) {
    var price = flow.read(PRICE);
    flow.call(ASK, price);
    boolean isApproved = isApproved(flow, how);
    flow.call(ASK, new Amount(0));
    flow.count(RATE); // A new claim has all of them checked before the wait.
    flow.await(DECIDE.next(), HOUR);
    return isApproved ? price.cents() : 0;
  }

  /** Its listener is blocked on the space, so each change is noticed at once. */
  @Workflow
  static long pollsBesideAListener(Flow flow, Text how) {
    var price = flow.read(PRICE);
    var listener = flow.fork(branch -> branch.read(STOCK));
    flow.call(ASK, price);
    while (!isApproved(flow, how)) {
      flow.sleep(HOUR);
    }
    listener.cancel();
    return price.cents();
  }

  @Workflow
  static long pinsItsPrice(Flow flow, Text how) {
    var fee = flow.read(FEE);
    long rate = how.text().equals("ignores the fee") ? 1 : fee.cents();
    var price = flow.peek(PRICE).orElseThrow();
    flow.call(MAIL, new Text("please"));
    boolean isPinned = flow.tryRead(PRICE.exactly(price)).isPresent();
    var latest = isPinned ? price : flow.peek(PRICE).orElseThrow();
    flow.call(ASK, new Amount(0));
    flow.count(STOCK); // A new claim has all of them checked before the next call.
    flow.call(ASK, latest);
    return rate * flow.tryRead(PRICE.exactly(latest)).map(Amount::cents).orElse(0L);
  }

  @Workflow
  static long asksTwice(Flow flow, Text unused) {
    var price = flow.read(PRICE);
    flow.call(ASK, price);
    var _ = flow.receive(DECIDE);
    flow.call(ASK, price);
    var _ = flow.receive(DECIDE);
    flow.sleep(HOUR);
    return price.cents();
  }

  private static boolean isApproved(Flow flow, Text how) {
    return switch (how.text()) {
      case "unit" -> flow.tryTake(NODS.exactly(new Unit()), 1);
      case "units" -> flow.count(NODS) > 0;
      case "exactly" -> flow.count(NODS.exactly(new Unit())) > 0;
      case "count" -> flow.count(OK) > 0;
      case "peek" -> flow.peek(OK).isPresent();
      default -> flow.tryTake(OK).isPresent();
    };
  }
}
