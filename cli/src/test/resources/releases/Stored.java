package stored;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;

/** The program in the fixtures. It compiles against the API of every release. */
public final class Stored {
  public record Job(int rounds) {}

  public record Ask(String about) {}

  public record Said(String text) {}

  public record Price(int amount) {}

  public record Bid(int number) {}

  public record Order(String id, String text) {}

  private static final Duration LONG = Duration.ofDays(300);
  private static final Operation<Ask, Said> QUOTE = Operation.of("shop", "quote", Said.class);
  private static final Operation<Ask, Said> PAY = Operation.of("shop", "pay", Said.class);
  private static final Operation<Ask, Said> APPROVE = Operation.of("shop", "approve", Said.class);
  private static final Operation<Ask, Said> SHIP = Operation.of("shop", "ship", Said.class);
  private static final Operation<Ask, Said> MAIL = Operation.of("shop", "mail", Said.class);
  private static final Channels<Price> PRICES = Channels.named("prices", Price.class);
  private static final Channels<Order> ORDERS = Channels.named("orders", Order.class);
  private static final Channels<Said> SIGNALS = Channels.named("signals", Said.class);

  /** Many rounds give it a checkpoint. It is rewound if its price changes. */
  @Workflow
  public static String buy(Flow flow, Job job) {
    var quotes =
        flow.forkEach(List.of("a", "b"), (branch, it) -> branch.call(QUOTE.keyed(), new Ask(it)));
    var text = quotes.join().getFirst().text() + " " + haggle(flow, job.rounds());
    int price = flow.read(PRICES.at(flow.id())).amount();
    text += " " + flow.call(PAY, new Ask("deposit " + flow.random(1_000_000))).text();
    haggle(flow, job.rounds());
    text += " " + approval(flow, "first");
    if (price == 2) {
      text += " " + approval(flow, "second");
    }
    return order(flow, text + " at " + price);
  }

  /** Its payment names its match, so a rewind leaves one behind. */
  @Workflow
  public static String overpay(Flow flow, Job job) {
    int price = flow.read(PRICES.at(flow.id())).amount();
    flow.call(PAY, new Ask("price " + price));
    return order(flow, approval(flow, "price " + price));
  }

  /** The releases before c80dc072 took this request's text for an identity hash, and changed it. */
  @Workflow
  public static String misquote(Flow flow, Job job) {
    return order(flow, approval(flow, "" + new StringBuilder("[B@").append(120 + job.rounds())));
  }

  @Workflow
  public static String listen(Flow flow, Job job) {
    var quote = flow.call(QUOTE, new Ask("once"));
    return order(flow, quote.text() + " " + flow.take(SIGNALS.at(flow.id()), LONG).get().text());
  }

  @Workflow
  public static String doze(Flow flow, Job job) {
    flow.sleep(Duration.ofSeconds(job.rounds()));
    return "awake";
  }

  @Workflow
  public static String ship(Flow flow, Job job) {
    flow.callAfterCommit(SHIP, new Ask("parcel"));
    flow.callAfterCommit(MAIL, new Ask("letter"));
    return order(flow, "shipped");
  }

  @Workflow
  public static String serve(Flow flow, Job job) {
    return approval(flow, "job " + job.rounds());
  }

  @Workflow
  public static void refuse(Flow flow, Job job) {
    throw flow.abort("no-thanks");
  }

  private static int haggle(Flow flow, int rounds) {
    var bids = flow.privateChannel(Bid.class);
    int sum = 0;
    for (int round = 0; round < rounds; round++) {
      flow.put(bids, new Bid(round));
      sum += flow.take(bids).number() + (int) flow.random(1);
    }
    return sum;
  }

  private static String approval(Flow flow, String about) {
    return flow.call(APPROVE.keyed().within(LONG), new Ask(about)).text();
  }

  private static String order(Flow flow, String text) {
    flow.put(ORDERS.at("all"), new Order(flow.id(), text));
    return text;
  }
}
