package dev.fermata.testkit.reservations;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Copies;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Reserved;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A workflow that makes and changes reservations as a service tells it. */
final class Basket {
  record Item(int number) {}

  record Price(int cents) {}

  enum Verb {
    RESERVE,
    RESERVE_IN_A_BRANCH,
    RESIZE,
    RESIZE_IN_A_BRANCH,
    RENEW,
    TAKE,
    READ,
    COUNT,
    PRICE,
    END
  }

  /**
   * @param line which of its reservations to change
   * @param number of copies, or of hours
   */
  record Step(Verb verb, int line, int number) {}

  /**
   * @param last what the last step has returned
   */
  record Prompt(int step, int cents, String last) {}

  static final Channel<Item> STOCK = Channels.named("stock", Item.class).asStock().at("shelf");
  static final Channel<Price> PRICES = Channels.named("prices", Price.class).asStock().at("shelf");
  static final Operation<Prompt, Step> NEXT =
      Operation.of("shopper", "next", Step.class).keyed().question();

  private static final Duration TIME = Duration.ofHours(10);

  private Basket() {}

  @Workflow
  static void shop(Flow flow, Item unused) {
    var lines = new ArrayList<Reserved<Item>>();
    var last = "";
    int cents = 0;
    for (int i = 0; ; i++) {
      var step = flow.call(NEXT, new Prompt(i, cents, last));
      int number = step.number();
      switch (step.verb()) {
        case RESERVE -> last = add(lines, flow.reserve(STOCK, number, TIME));
        case RESERVE_IN_A_BRANCH ->
            last = add(lines, flow.fork(it -> it.reserve(STOCK, number, TIME)).join());
        case RESIZE -> last = describe(flow.resize(lines.get(step.line()), number));
        case RESIZE_IN_A_BRANCH -> flow.fork(it -> it.resize(lines.getFirst(), number)).join();
        case RENEW -> last = describe(flow.renew(lines.get(step.line()), Duration.ofHours(number)));
        case TAKE -> last = "" + flow.tryTake(STOCK, number);
        case READ -> last = "" + flow.tryRead(STOCK, number);
        case COUNT -> last = "" + flow.count(STOCK);
        case PRICE -> cents = flow.read(PRICES).cents();
        case END -> {
          return;
        }
      }
    }
  }

  /** Says how many copies are free, and keeps none. */
  @Workflow
  static int probe(Flow flow, Item unused) {
    var held = flow.reserve(STOCK, 0, TIME);
    int copies = 0;
    while (flow.resize(held, copies + 1).isGranted()) {
      copies++;
    }
    var _ = flow.resize(held, 0);
    return copies;
  }

  /** Renews while a branch reserves more. Each read lets that branch get a step further. */
  @Workflow
  static void renewBesideABranch(Flow flow, Item reads) {
    var held = flow.reserve(STOCK, 3, TIME);
    var branch = flow.fork(it -> it.reserve(STOCK, 4, TIME));
    for (int i = 0; i < reads.number(); i++) {
      var _ = flow.tryRead(Channels.named("prices", Price.class).asStock().at("other " + i));
    }
    var _ = flow.renew(held, TIME);
    var _ = branch.join();
    flow.sleep(Duration.ofHours(1));
  }

  @Workflow
  static void buy(Flow flow, Item copies) {
    flow.take(STOCK, copies.number());
  }

  @Workflow
  static void hoard(Flow flow, Item copies) {
    var _ = flow.reserve(STOCK, copies.number(), Duration.ofDays(9));
    flow.sleep(Duration.ofDays(9));
  }

  @Workflow
  static String forge(Flow flow, Item unused) {
    var held = flow.reserve(STOCK, 2, TIME);
    var plain = new Reserved<>(held.outcome(), List.copyOf(held.tuples()));
    for (var copies : held.tuples()) {
      flow.sleep(Duration.ofSeconds(copies.count()));
    }
    try {
      return describe(flow.resize(plain, 1));
    } catch (IllegalArgumentException e) {
      return (plain.equals(held) && plain.hashCode() == held.hashCode()) + " " + e.getMessage();
    }
  }

  private static String add(List<Reserved<Item>> lines, Reserved<Item> reserved) {
    lines.add(reserved);
    return describe(reserved);
  }

  private static String describe(Reserved<Item> reserved) {
    var text = new StringBuilder(reserved.outcome().name());
    for (Copies<Item> copies : reserved.tuples()) {
      text.append(' ').append(copies.count()).append('x').append(copies.tuple().number());
    }
    return text.toString();
  }
}
