package dev.fermata.testkit.replies;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Http;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Orders that read a price, which is "cheap" or "dear", and then talk to a buyer. */
final class Orders {
  record Text(String text) {}

  record Search(@Http.Query String price) {}

  static final Channel<Text> PRICES = Channels.named("order-prices", Text.class).at("");
  static final Channels<Text> REPLIES = Channels.named("order-replies", Text.class);
  static final Channels<Text> OFFERS = Channels.named("offers", Text.class);
  static final Mailbox<Text, Text> BUYER = Mailbox.of("buyer", Text.class, Text.class);
  static final Operation<Text, Text> MAIL = Operation.of("post", "send", Text.class);
  static final Operation<Search, Text> LOOK_UP =
      Operation.of("shop", "look", Text.class).method("GET");
  static final Operation<Text, Text> HOLD = Operation.of("desk", "hold", Text.class).question();
  static final Duration PATIENCE = Duration.ofMinutes(10);

  private static final String NONE = "none";

  private Orders() {}

  @Workflow
  static String asksThrice(Flow flow, Text how) {
    isDear(flow);
    var got = new ArrayList<String>();
    for (var question : List.of("express?", "insurance?", "confirm?")) {
      flow.call(MAIL, new Text(question));
      if (how.text().equals("polls")) {
        flow.sleep(PATIENCE);
        got.add(flow.tryTake(REPLIES.at(flow.id())).orElseThrow().text());
      } else {
        got.add(flow.take(REPLIES.at(flow.id())).text());
      }
    }
    return hold(flow, String.join(" ", got));
  }

  @Workflow
  static String buysUnlessWithdrawn(Flow flow, Text unused) {
    isDear(flow);
    return hold(flow, buyUnlessWithdrawn(flow));
  }

  /** A new price pauses it, while its choice is open. */
  @Workflow
  static String choosesBesideAConflict(Flow flow, Text unused) {
    var choice = flow.fork(Orders::buyUnlessWithdrawn);
    flow.call(MAIL, flow.read(PRICES));
    return choice.join();
  }

  @Workflow
  static String insuresIfDear(Flow flow, Text how) {
    var insurance = "unasked";
    if (isDear(flow)) {
      flow.call(MAIL.question(), new Text("insurance?"));
      insurance = reply(flow, how, PATIENCE);
    }
    flow.call(MAIL.question(), new Text("confirm?"));
    return hold(flow, insurance + " " + complainOf(flow, reply(flow, how, PATIENCE)));
  }

  @Workflow
  static String awaitsAPayment(Flow flow, Text unused) {
    isDear(flow);
    var payment = flow.fork(branch -> branch.receive(BUYER).body());
    var phase = flow.await(payment.ended(), PATIENCE).isPresent() ? "early" : "overdue";
    flow.label("phase", phase);
    payment.join();
    return hold(flow, phase);
  }

  @Workflow
  static String asksApproversAlike(Flow flow, Text how) {
    var got = new ArrayList<String>();
    for (var approver : List.of("director", "clerk", "manager").subList(isDear(flow) ? 0 : 1, 3)) {
      flow.label("approver", approver);
      flow.call(MAIL, new Text("next, please"));
      got.add(approver + ": " + reply(flow, how, PATIENCE));
    }
    return hold(flow, got.toString());
  }

  @Workflow
  static String pollsLongerIfDear(Flow flow, Text how) {
    int polls = isDear(flow) ? 30 : 1;
    var news = flow.privateChannel(Text.class);
    var _ =
        flow.spawn(
            branch -> {
              var got = NONE;
              for (int poll = 0; poll < polls && got.equals(NONE); poll++) {
                got = reply(branch, how, PATIENCE);
              }
              branch.put(news, new Text(got));
            });
    var got = flow.take(news).text();
    if (got.equals(NONE) && how.text().equals("aborts")) {
      throw flow.abort("no-reply");
    }
    return hold(flow, complainOf(flow, got));
  }

  /** The root learns that the price has been read only from a channel's becoming empty. */
  @Workflow
  static String coolsOffAfterAJob(Flow flow, Text unused) {
    var jobs = flow.privateChannel(Text.class);
    flow.put(jobs, new Text("pricing"));
    var pricing =
        flow.fork(
            branch -> {
              var price = branch.read(PRICES);
              branch.take(jobs);
              return price.text();
            });
    while (flow.tryRead(jobs).isPresent()) {
      flow.sleep(Duration.ofSeconds(1));
    }
    flow.sleep(PATIENCE);
    return hold(flow, pricing.join());
  }

  @Workflow
  static String shipsUnlessCancelled(Flow flow, Text how) {
    isDear(flow);
    var cancel = reply(flow, how, PATIENCE);
    if (cancel.equals(NONE)) {
      flow.call(MAIL, new Text("ship " + flow.count(OFFERS.at(""))));
    }
    return cancel;
  }

  @Workflow
  static String getsAQuoteFirst(Flow flow, Text how) {
    var price = flow.read(PRICES);
    if (how.text().equals("get")) {
      flow.call(LOOK_UP, new Search(price.text()));
    } else {
      flow.call(MAIL.question(), price);
    }
    flow.call(MAIL, new Text("confirm?"));
    return hold(flow, reply(flow, how, PATIENCE));
  }

  @Workflow
  static String needsAnApprovalIfDear(Flow flow, Text how) {
    var price = flow.call(MAIL.question(), flow.read(PRICES));
    return hold(flow, price.text().equals("dear") ? reply(flow, how, PATIENCE) : "unasked");
  }

  @Workflow
  static String hasAFirmDeadline(Flow flow, Text how) {
    var due = flow.now().plus(PATIENCE);
    isDear(flow);
    var left = Duration.between(flow.now(), due);
    var reply = reply(flow, how, left.isNegative() ? Duration.ZERO : left);
    if (reply.equals(NONE)) {
      throw flow.abort("expired");
    }
    return hold(flow, reply);
  }

  @Workflow
  static String takesTheLastOffer(Flow flow, Text how) {
    if (flow.tryTake(OFFERS.at("")).isEmpty()) {
      throw flow.abort("sold-out");
    }
    return hold(flow, reply(flow, how, PATIENCE));
  }

  @Workflow
  static String collectsInAnyOrder(Flow flow, Text unused) {
    var either = REPLIES.at(flow.id()).take().or(OFFERS.at(flow.id()).take());
    flow.await(either);
    flow.await(either);
    return "both";
  }

  /** Both deadlines are fixed before the price is read. */
  @Workflow
  static String hasTwoFirmDeadlines(Flow flow, Text how) {
    var due = flow.now().plus(PATIENCE);
    isDear(flow);
    var quote = flow.spawn(branch -> branch.call(MAIL, new Text("quote")));
    var timely = flow.await(quote.ended(), Duration.between(flow.now(), due)).isPresent();
    if (how.text().equals("quote")) {
      return hold(flow, "" + timely);
    }
    var first = reply(flow, how, Duration.between(flow.now(), due));
    flow.call(MAIL, new Text("confirm?"));
    return hold(flow, timely + " " + first + " " + reply(flow, how, PATIENCE));
  }

  @Workflow
  static String takesItsOwnOffer(Flow flow, Text how) {
    var offer = flow.take(OFFERS.at(flow.id())).text();
    flow.call(MAIL, new Text("confirm?"));
    return hold(flow, offer + " " + reply(flow, how, PATIENCE));
  }

  @Workflow
  static String asksByALabel(Flow flow, Text how) {
    flow.label("approver", isDear(flow) ? "director" : "clerk");
    hold(flow, "");
    flow.call(MAIL, new Text("offers: " + flow.count(OFFERS.at(""))));
    return reply(flow, how, PATIENCE);
  }

  @Workflow
  static String asksInAnotherOrderIfDear(Flow flow, Text how) {
    var questions = List.of("express?", "insurance?");
    for (var question : isDear(flow) ? questions.reversed() : questions) {
      flow.call(MAIL.question(), new Text(question));
    }
    flow.call(MAIL, new Text("log"));
    return hold(flow, reply(flow, how, PATIENCE));
  }

  @Workflow
  static String readsThePriceLast(Flow flow, Text how) {
    var reply = reply(flow, how, PATIENCE);
    flow.call(MAIL.question(), flow.read(PRICES));
    return hold(flow, reply);
  }

  @Workflow
  static String racesBesideAConflict(Flow flow, Text unused) {
    var racers =
        flow.forkEach(
            List.of("bought", "withdrawn"),
            (branch, outcome) -> {
              branch.await(outcome.equals("bought") ? OFFERS.at(flow.id()).take() : BUYER.next());
              return outcome;
            });
    flow.call(MAIL, flow.read(PRICES));
    return racers.first(1).getFirst();
  }

  private static String buyUnlessWithdrawn(Flow flow) {
    var offer = OFFERS.at(flow.id()).take();
    return flow.await(BUYER.next().or(offer)).has(offer) ? "bought" : "withdrawn";
  }

  private static boolean isDear(Flow flow) {
    return flow.read(PRICES).text().equals("dear");
  }

  private static String reply(Flow flow, Text how, Duration time) {
    return how.text().equals("message")
        ? flow.receive(BUYER, time).map(it -> it.body().text()).orElse(NONE)
        : flow.take(REPLIES.at(flow.id()), time).map(Text::text).orElse(NONE);
  }

  private static String complainOf(Flow flow, String reply) {
    if (reply.equals(NONE)) {
      flow.call(MAIL, new Text("you never replied"));
    }
    return reply;
  }

  private static String hold(Flow flow, String result) {
    flow.call(HOLD, new Text(""));
    return result;
  }
}
