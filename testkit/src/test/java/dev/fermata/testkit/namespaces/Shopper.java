package dev.fermata.testkit.namespaces;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Uses the warehouse's stock in every way. */
final class Shopper {
  record Unit() {}

  record Source(String namespace) {}

  static final Channels<Unit> OWN_STOCK = Channels.named("stock", Unit.class);
  static final Channels<Unit> STOCK = OWN_STOCK.in("warehouse");
  static final Channels<Source> SOURCES = Channels.named("sources", Source.class);
  static final Operation<Unit, Unit> APPROVE =
      Operation.of("boss", "approve", Unit.class).question();
  static final Operation<Unit, Unit> SHIP = Operation.of("post", "ship", Unit.class);

  private Shopper() {}

  @Workflow
  public static void read(Flow flow, Unit input) {
    flow.read(STOCK.at("i7"));
  }

  @Workflow(readOnly = true)
  public static long count(Flow flow, Unit input) {
    return flow.count(STOCK.at("i7"));
  }

  @Workflow
  public static boolean peek(Flow flow, Unit input) {
    return flow.peek(STOCK.at("i7")).isPresent();
  }

  @Workflow
  public static void put(Flow flow, Unit input) {
    flow.put(STOCK.at("i7"), input);
  }

  @Workflow
  public static void take(Flow flow, Unit input) {
    flow.put(OWN_STOCK.at("i7"), flow.take(STOCK.at("i7").exactly(input)));
  }

  @Workflow
  public static void takeAll(Flow flow, Unit input) {
    flow.takeAll(STOCK.at("i7"));
  }

  /** It changes nothing in the end, so only its ticket can be refused. */
  @Workflow
  public static void reserve(Flow flow, Unit input) {
    flow.reserve(STOCK.at("i7").exactly(input), 1, Duration.ofDays(1));
    flow.put(STOCK.at("i7"), input);
  }

  @Workflow
  public static void buy(Flow flow, Unit input) {
    take(flow, input);
    flow.call(APPROVE, input);
    flow.call(SHIP, input);
  }

  @Workflow
  public static boolean takeTwice(Flow flow, Source own) {
    flow.take(OWN_STOCK.at("i7"));
    return flow.tryTake(OWN_STOCK.in(own.namespace()).at("i7")).isPresent();
  }

  @Workflow
  public static String followSource(Flow flow, Unit input) {
    var source = flow.read(SOURCES.at("")).namespace();
    flow.call(APPROVE, input);
    flow.read(OWN_STOCK.asStock().in(source).at("i7"));
    return source;
  }

  @Workflow
  public static String delegate(Flow flow, Unit input) {
    return flow.startAfterCommit("take", input);
  }
}
