package dev.fermata.testkit.rules;

import static dev.fermata.testkit.rules.Shop.APPROVALS;
import static dev.fermata.testkit.rules.Shop.A_LAMP;
import static dev.fermata.testkit.rules.Shop.INBOX;
import static dev.fermata.testkit.rules.Shop.ORDERS;
import static dev.fermata.testkit.rules.Shop.PRICE;
import static dev.fermata.testkit.rules.Shop.PRICES;
import static dev.fermata.testkit.rules.Shop.QUOTE;
import static dev.fermata.testkit.rules.Shop.STOCK;
import static dev.fermata.testkit.rules.Shop.TELL;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.rules.Shop.Price;
import dev.fermata.testkit.rules.Shop.Text;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Follows a script, and returns all that it has got. */
final class Scripted {
  enum Step {
    READ_PRICE,
    PEEK_PRICE,
    SEE_LAMP,
    TAKE_LAMP,
    AWAIT_LAMP,
    RESERVE_LAMP,
    LAMP_OR_MESSAGE,

    MAIL,
    ASK,
    GET,
    LABEL,
    PUBLISH,

    AWAIT_MESSAGE,
    AWAIT_TUPLE,
    PEEK_TUPLE,
    AWAIT_POST,

    NOW,
    SLEEP
  }

  /**
   * @param fromMillis the clock is read in whole moments from here, since workers differ in speed
   */
  record Script(List<Step> steps, long fromMillis) {}

  static final Duration MOMENT = Duration.ofSeconds(10);

  /** No few of these add up to whole moments, so a timer never fires just as an input comes. */
  static final Duration PATIENCE = Duration.ofMillis(12_130);

  static final Operation<Text, Text> APPROVE =
      Operation.<Text, Text>of("shop", "approve", Text.class).keyed();
  static final Operation<Text, Text> FETCH =
      Operation.<Text, Text>of("shop", "fetch/{text}", Text.class).method("GET");

  private static final List<Step> OUTPUTS =
      List.of(Step.MAIL, Step.LABEL, Step.PUBLISH, Step.AWAIT_POST);

  /** An input that ends one of these cancels its timer. */
  private static final List<Step> TIMED =
      List.of(Step.AWAIT_LAMP, Step.AWAIT_MESSAGE, Step.AWAIT_TUPLE);

  private Scripted() {}

  @Workflow
  static List<String> follow(Flow flow, Script script) {
    // If it had matched only stock, its outputs would have no dates, unless it was evicted.
    flow.count(PRICES.at("none"));
    var got = new ArrayList<String>();
    var last = "";
    for (var step : script.steps()) {
      if (!OUTPUTS.contains(step)) {
        haveChecked(flow, "before " + got.size());
      }
      var input = take(flow, script, step, new Text(got.size() + " " + last));
      if (TIMED.contains(step)) {
        haveChecked(flow, "after " + got.size());
      }
      got.add(input);
      last = input.isEmpty() ? last : input;
    }
    flow.put(ORDERS, new Price(got.size()));
    flow.label("status", "done");
    return got;
  }

  @Workflow
  static void reprice(Flow flow, Price price) {
    flow.take(PRICE);
    flow.put(PRICE, price);
  }

  /** Takes every lamp that is not reserved. */
  @Workflow
  static void sell(Flow flow, Text none) {
    while (flow.reserve(A_LAMP, 1, PATIENCE).isGranted()) {
      flow.label("status", "selling");
    }
  }

  /**
   * A worker that has loaded a workflow checks its matches before a timer, a peek or a read-only
   * call, and one that has kept it does so only after a new match. Both are right, but they notice
   * a change at different times. This new match makes them notice it alike.
   */
  private static void haveChecked(Flow flow, String key) {
    flow.count(STOCK.at(key));
  }

  private static String take(Flow flow, Script script, Step step, Text words) {
    return switch (step) {
      case READ_PRICE -> "price " + flow.read(PRICE).cents();
      case PEEK_PRICE -> "peeked " + flow.peek(PRICE).map(Price::cents).orElse(0L);
      case SEE_LAMP -> "lamp " + flow.tryRead(A_LAMP).isPresent();
      case TAKE_LAMP -> "took " + (flow.take(A_LAMP) != null);
      case AWAIT_LAMP -> "took " + flow.take(A_LAMP, PATIENCE).isPresent();
      case RESERVE_LAMP -> "reserved " + flow.reserve(A_LAMP, 1, PATIENCE).isGranted();
      case LAMP_OR_MESSAGE -> "won " + flow.await(INBOX.next().or(A_LAMP.take())).has(INBOX.next());
      case AWAIT_MESSAGE -> flow.receive(INBOX, PATIENCE).map(it -> it.body().text()).orElse("no");
      case AWAIT_TUPLE -> flow.take(APPROVALS, PATIENCE).map(Text::text).orElse("no");
      case PEEK_TUPLE -> flow.peek(APPROVALS).map(Text::text).orElse("no");
      case AWAIT_POST -> flow.call(APPROVE, new Text("please")).text();
      case NOW -> "at " + (flow.now().toEpochMilli() - script.fromMillis()) / MOMENT.toMillis();
      case MAIL, ASK, GET, LABEL, PUBLISH, SLEEP -> {
        act(flow, step, words);
        yield "";
      }
    };
  }

  private static void act(Flow flow, Step step, Text words) {
    switch (step) {
      case MAIL -> flow.call(TELL, words);
      case ASK -> flow.call(QUOTE, words);
      case GET -> flow.call(FETCH, words);
      case LABEL -> flow.label("status", words.text());
      case PUBLISH -> flow.publish(words);
      default -> flow.sleep(PATIENCE);
    }
  }
}
