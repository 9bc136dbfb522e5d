package dev.fermata.testkit;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Approvals that use a price in different ways. */
final class SignOffs {
  record Nothing() {}

  record Price(long cents) {}

  static final Duration PATIENCE = Duration.ofDays(3);
  static final Channels<Price> PRICES = Channels.named("prices", Price.class);
  static final Channel<Price> PRICE = PRICES.at("lamp");
  static final Channel<Nothing> NODS = Channels.named("nods", Nothing.class).at("");
  static final Mailbox<Nothing, Nothing> YES = Mailbox.of("yes", Nothing.class, Nothing.class);
  static final Operation<Nothing, Nothing> MAIL = Operation.of("mail", "send", Nothing.class);
  static final Operation<Nothing, Nothing> ASK = Operation.of("boss", "ask", Nothing.class).keyed();

  private SignOffs() {}

  private static void approve(Flow flow, Duration patience) {
    flow.call(MAIL, new Nothing());
    if (flow.receive(YES, patience).isEmpty()) {
      throw flow.abort("expired");
    }
  }

  @Workflow
  static Price commitsWhatItRead(Flow flow, Nothing input) {
    var price = flow.read(PRICE);
    approve(flow, PATIENCE);
    return price;
  }

  @Workflow
  static Price commitsAfterATuple(Flow flow, Nothing input) {
    var price = flow.read(PRICE);
    flow.call(MAIL, input);
    flow.take(NODS);
    return price;
  }

  @Workflow
  static Price commitsAfterAPost(Flow flow, Nothing input) {
    var price = flow.read(PRICE);
    flow.call(ASK, input);
    return price;
  }

  @Workflow
  static void ignoresWhatItRead(Flow flow, Nothing input) {
    flow.read(PRICE);
    approve(flow, PATIENCE);
  }

  @Workflow
  static void racesASleep(Flow flow, Nothing input) {
    flow.read(PRICE);
    var timer = flow.spawn(branch -> branch.sleep(PATIENCE));
    if (flow.await(YES.next().or(timer.ended())).has(timer.ended())) {
      throw flow.abort("expired");
    }
    timer.cancel();
  }

  @Workflow
  static Price peeks(Flow flow, Nothing input) {
    var price = flow.peek(PRICE).orElseThrow();
    approve(flow, PATIENCE);
    return price;
  }

  @Workflow
  static void fixesItsDeadlineFirst(Flow flow, Nothing input) {
    var due = flow.now().plus(PATIENCE);
    flow.read(PRICE);
    approve(flow, Duration.between(flow.now(), due));
  }

  @Workflow
  static Price readsAfterTheReply(Flow flow, Nothing input) {
    approve(flow, PATIENCE);
    return flow.read(PRICE);
  }

  @Workflow
  static void takesWithoutUsing(Flow flow, Nothing input) {
    flow.take(PRICE);
    approve(flow, PATIENCE);
  }

  @Workflow
  static void onlySleeps(Flow flow, Nothing input) {
    flow.read(PRICE);
    flow.sleep(PATIENCE);
    throw flow.abort("expired");
  }
}
