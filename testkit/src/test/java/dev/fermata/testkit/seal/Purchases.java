package dev.fermata.testkit.seal;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;

/** Purchases that ask for a yes, and get it, in unusual ways. */
final class Purchases {
  record Amount(long cents) {}

  record Text(String text) {}

  static final Duration HOUR = Duration.ofHours(1);
  static final Channels<Text> OKS = Channels.named("ok", Text.class);
  static final Channel<Text> OK = OKS.at("x");
  static final Channel<Text> PENDING = Channels.named("pending", Text.class).at("x");
  static final Channel<Amount> PRICE = Channels.named("price", Amount.class).at("x");
  static final Channel<Amount> LIST = Channels.named("list", Amount.class).asStock().at("x");
  static final Channel<Amount> SEATS = Channels.named("seats", Amount.class).at("x");
  static final Channel<Amount> LAMPS = Channels.named("lamps", Amount.class).asStock().at("x");
  static final Channel<Amount> BUDGET = Channels.named("budget", Amount.class).at("x");
  static final Channel<Amount> NUMBER = Channels.named("number", Amount.class).at("x");
  static final Channel<Amount> ORDERS = Channels.named("orders", Amount.class).at("x");
  static final Mailbox<Text, Text> BOX = Mailbox.of("box", Text.class, Text.class);
  static final Mailbox<Text, Text> CANCEL = Mailbox.of("cancel", Text.class, Text.class);
  static final Operation<Text, Text> MAIL = Operation.of("s", "mail", Text.class);
  static final Operation<Text, Text> SIGN =
      Operation.<Text, Text>of("s", "sign", Text.class).keyed();
  static final Operation<Text, Text> BOOK =
      Operation.<Text, Text>of("bank", "book", Text.class).prepares();
  static final Operation<Amount, Amount> GET =
      Operation.<Amount, Amount>of("s", "quote/{cents}", Amount.class).method("GET");
  static final Operation<Amount, Amount> SHOW =
      Operation.<Amount, Amount>of("s", "show", Amount.class).question().keyed();
  static final Operation<Amount, Amount> CREDIT =
      Operation.<Amount, Amount>of("s", "credit", Amount.class)
          .question()
          .keyed()
          .retrying(Retry.upTo(2));

  private Purchases() {}

  @Workflow
  static long peeksAfterAQuote(Flow flow, Text how) {
    flow.call(GET, flow.take(SEATS));
    long cents = flow.peek(how.text().equals("stock") ? LIST : PRICE).orElseThrow().cents();
    flow.publish(new Text("please approve"));
    flow.take(OK);
    return buy(flow, cents);
  }

  @Workflow
  static long asksByGet(Flow flow, Text unused) {
    var price = flow.read(PRICE);
    flow.call(GET, price);
    flow.take(OK);
    flow.sleep(HOUR);
    return buy(flow, price.cents());
  }

  @Workflow(pauseOnFailure = true)
  static long failsAfterItsYes(Flow flow, Text how) {
    CallFailed failure = null;
    try {
      flow.call(CREDIT, new Amount(1));
    } catch (CallFailed e) {
      failure = e;
    }
    var price = how.text().equals("read") ? flow.read(PRICE) : flow.peek(PRICE).orElseThrow();
    flow.publish(new Text("please approve"));
    flow.receive(BOX);
    if (failure != null) {
      throw failure;
    }
    return buy(flow, price.cents());
  }

  @Workflow
  static long polls(Flow flow, Text how) {
    long cents = flow.read(PRICE).cents();
    flow.call(MAIL, new Text("please approve"));
    while (!isApproved(flow, how.text())) {
      flow.sleep(Duration.ofMinutes(10));
    }
    flow.sleep(HOUR.multipliedBy(5));
    return buy(flow, cents);
  }

  /** Its first look comes an hour after it has asked. */
  @Workflow
  static long looksOnce(Flow flow, Text how) {
    long cents = flow.read(PRICE).cents();
    flow.call(MAIL, new Text("please approve"));
    flow.sleep(HOUR);
    if (!isApproved(flow, how.text())) {
      throw flow.abort("refused");
    }
    flow.sleep(HOUR);
    return buy(flow, cents);
  }

  private static boolean isApproved(Flow flow, String how) {
    return switch (how) {
      case "reserve" -> flow.reserve(OK, 1, Duration.ofDays(9)).isGranted();
      case "peekFirst" -> !flow.peekFirst(OKS.everyKey(), 1).isEmpty();
      case "readFirst" -> !flow.readFirst(OK.ascending(Text::text), 1).isEmpty();
      case "peek at a removal" -> flow.peek(PENDING).isEmpty();
      case "read of a removal" -> flow.tryRead(PENDING).isEmpty();
      case "list of a removal" -> flow.readAll(PENDING).size() == 1;
      case "count of a removal" -> flow.count(PENDING) == 0;
      default -> throw new IllegalArgumentException(how);
    };
  }

  @Workflow
  static long checksTheDateLast(Flow flow, Text unused) {
    var due = flow.now().plus(Duration.ofDays(2));
    flow.take(LAMPS);
    flow.call(MAIL, new Text("please approve"));
    flow.receive(BOX);
    if (flow.now().isAfter(due)) {
      throw flow.abort("late");
    }
    return buy(flow, 1);
  }

  /** It shows each price, and needs a yes only above 1,000. */
  @Workflow
  static long asksIfDear(Flow flow, Text how) {
    var price = flow.read(PRICE);
    if (how.text().startsWith("call")) {
      flow.call(SHOW, price);
    } else {
      flow.publish(price);
    }
    flow.call(SHOW, new Amount(-1));
    if (price.cents() > 1_000) {
      if (how.text().endsWith("mail")) {
        flow.call(MAIL, new Text("please approve"));
      }
      flow.receive(BOX);
    }
    return buy(flow, price.cents());
  }

  /** It needs a yes only above 1,000, and looks for that before it shows anything. */
  @Workflow
  static long looksIfDear(Flow flow, Text unused) {
    var price = flow.read(PRICE);
    if (price.cents() > 1_000) {
      flow.take(OK);
    }
    flow.call(SHOW, price);
    return buy(flow, price.cents());
  }

  @Workflow
  static long sleepsAfterItsProgress(Flow flow, Text unused) {
    var price = flow.read(PRICE);
    flow.publish(price);
    flow.sleep(HOUR);
    flow.tryRead(LAMPS);
    flow.call(MAIL, new Text("a reminder"));
    flow.receive(BOX);
    return buy(flow, price.cents());
  }

  /** The clock takes its rerun on another path. */
  @Workflow
  static long expiresBeforeNoon(Flow flow, Text unused) {
    var noon = flow.now().plus(Duration.ofHours(12));
    flow.read(PRICE);
    flow.call(MAIL, new Text("please approve"));
    if (flow.receive(BOX, Duration.ofHours(8)).isEmpty() && flow.now().isBefore(noon)) {
      throw flow.abort("expired");
    }
    if (flow.receive(CANCEL, HOUR).isPresent()) {
      throw flow.abort("cancelled");
    }
    return buy(flow, 1);
  }

  /** A sibling hears of the lamp through a private channel, and then peeks. */
  @Workflow
  static long relays(Flow flow, Text unused) {
    var go = flow.privateChannel(Text.class);
    var looker =
        flow.fork(
            branch -> {
              branch.take(go);
              return branch.peek(LIST).orElseThrow().cents();
            });
    flow.take(LAMPS);
    flow.put(go, new Text("go"));
    long cents = looker.join();
    flow.call(SHOW, new Amount(-1));
    return buy(flow, cents);
  }

  @Workflow
  static String sleepsAndThenListens(Flow flow, Text unused) {
    flow.read(PRICE);
    flow.sleep(HOUR);
    var runners =
        flow.forkEach(
            List.of("tuple", "message"),
            (branch, runner) -> {
              branch.await(runner.equals("tuple") ? OK.take() : BOX.next());
              return runner;
            });
    flow.call(MAIL, new Text("go"));
    return String.join(",", runners.first(2));
  }

  /** It follows the first habit. With "before" or "never" it follows the third one too. */
  @Workflow
  static long pinsAndDebits(Flow flow, Text when) {
    long cents;
    do {
      cents = flow.peek(PRICE).orElseThrow().cents();
      flow.call(MAIL, new Text("please approve " + cents));
      flow.receive(BOX);
      if (when.text().equals("before")) {
        flow.publish(new Text("paying"));
      }
    } while (flow.peek(PRICE.exactly(new Amount(cents))).isEmpty()
        || flow.tryRead(PRICE.exactly(new Amount(cents))).isEmpty());
    if (when.text().equals("after")) {
      flow.call(SHOW, new Amount(cents));
    }
    flow.put(BUDGET, new Amount(flow.take(BUDGET).cents() - cents));
    flow.put(NUMBER, new Amount(flow.take(NUMBER).cents() + 1));
    if (when.text().equals("at the end")) {
      flow.publish(new Text("ordered"));
    }
    return buy(flow, cents);
  }

  @Workflow
  static long counts(Flow flow, Text how) {
    long number = flow.take(NUMBER).cents();
    if (how.text().equals("two")) {
      flow.put(BUDGET, new Amount(flow.take(BUDGET).cents() - 1));
    }
    flow.call(SHOW, new Amount(number));
    flow.put(NUMBER, new Amount(number + 1));
    return number;
  }

  @Workflow
  static long countsALamp(Flow flow, Text unused) {
    long number = flow.take(NUMBER).cents();
    flow.call(SHOW, new Amount(number + flow.take(LAMPS).cents()));
    flow.put(NUMBER, new Amount(number + 1));
    return number;
  }

  /** It follows all three habits, and waits for a lamp after its pin. */
  @Workflow
  static long pinsAndWaits(Flow flow, Text unused) {
    Amount price;
    do {
      price = flow.peek(PRICE).orElseThrow();
      flow.call(MAIL, new Text("please approve " + price.cents()));
      flow.receive(BOX);
    } while (flow.tryRead(PRICE.exactly(price)).isEmpty());
    flow.take(LAMPS, 2);
    return buy(flow, price.cents());
  }

  @Workflow
  static long mayBeCancelled(Flow flow, Text unused) {
    flow.read(PRICE);
    flow.receive(BOX);
    flow.label("stage", "may be cancelled");
    if (flow.receive(CANCEL, HOUR).isPresent()) {
      throw flow.abort("cancelled");
    }
    return buy(flow, 1);
  }

  /** It needs no yes if its request is approved from the start. */
  @Workflow
  static long readsItsStateFirst(Flow flow, Text how) {
    boolean isApproved = flow.tryRead(OK).isPresent();
    flow.call(GET, new Amount(isApproved ? 1 : 0));
    var price =
        switch (how.text()) {
          case "lots" -> flow.take(SEATS);
          case "stock" -> flow.read(LIST);
          default -> flow.peek(LIST).orElseThrow();
        };
    flow.publish(price);
    flow.call(SHOW, new Amount(-1));
    flow.call(MAIL, new Text("notice"));
    if (!isApproved) {
      flow.read(OK);
    }
    return buy(flow, price.cents());
  }

  /** A small purchase waits less long for its signature. */
  @Workflow
  static long givesUpIfCheap(Flow flow, Text unused) {
    var price = flow.read(PRICE);
    flow.publish(price);
    try {
      flow.call(SIGN.within(price.cents() > 1_000 ? Duration.ofDays(9) : HOUR), new Text("please"));
    } catch (CallFailed _) {
      flow.call(SHOW, new Amount(-1));
    }
    return buy(flow, price.cents());
  }

  @Workflow
  static long asksForAVote(Flow flow, Text unused) {
    flow.receive(BOX);
    flow.put(BUDGET, new Amount(flow.take(BUDGET).cents() - 1));
    long number = flow.take(NUMBER).cents();
    flow.put(NUMBER, new Amount(number + 1));
    flow.atCommit(BOOK, new Text("book"));
    flow.label("status", "ordered");
    return buy(flow, number);
  }

  /** A change at its end makes no difference. One during its sleep has it run again. */
  @Workflow
  static long sleepsBeforeItAsks(Flow flow, Text unused) {
    flow.read(PRICE);
    flow.publish(new Text("cooling off"));
    flow.sleep(HOUR);
    flow.call(MAIL, new Text("please approve"));
    flow.receive(BOX);
    return buy(flow, 1);
  }

  private static long buy(Flow flow, long cents) {
    flow.put(ORDERS, new Amount(cents));
    return cents;
  }
}
