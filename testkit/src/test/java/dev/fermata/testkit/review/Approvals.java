package dev.fermata.testkit.review;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.time.Instant;

/** Approvals as a newcomer writes them. None peeks, and no channel is declared as stock. */
final class Approvals {
  record Unit() {}

  record Text(String text) {}

  record Policy(String name, String approver) {}

  record Amount(long cents) {}

  record Approved(String by, Instant at) {}

  static final Duration DAY = Duration.ofDays(1);

  static final Channel<Policy> POLICY = Channels.named("policies", Policy.class).at("it");
  static final Channel<Amount> PRICE = Channels.named("prices", Amount.class).at("chair");
  static final Channel<Amount> BUDGET = Channels.named("budgets", Amount.class).at("it");
  static final Channel<Text> SEATS = Channels.named("seats", Text.class).at("hall");
  static final Channel<Unit> STOCK = Channels.named("stock", Unit.class).asStock().at("chair");
  static final Channel<Text> REPLIES = Channels.named("replies", Text.class).at("desk");
  static final Mailbox<Text, Text> DECIDE = Mailbox.of("decide", Text.class, Text.class);

  static final Operation<Text, Text> MAIL = Operation.of("mail", "send", Text.class).keyed();
  static final Operation<Text, Text> APPROVE = Operation.of("boss", "sign", Text.class).keyed();
  static final Operation<Text, Text> PACK = Operation.of("store", "pack", Text.class).question();
  static final Operation<Text, Text> PAY =
      Operation.of("bank", "pay", Text.class).keyed().question();

  private Approvals() {}

  /** Reminds its approver every day, and records when she said yes. */
  @Workflow
  static Approved reminds(Flow flow, Text matches) {
    var approver = flow.read(POLICY).approver();
    for (int i = Integer.parseInt(matches.text()); i > 0; i--) {
      var _ = flow.tryRead(STOCK);
    }
    for (int day = 0; ; day++) {
      flow.call(MAIL, new Text("day " + day));
      if (flow.receive(DECIDE, DAY).isPresent()) {
        var approved = new Approved(approver, flow.now());
        flow.call(PACK, matches);
        return approved;
      }
    }
  }

  /** No call or report names the price. */
  @Workflow
  static long buys(Flow flow, Text how) {
    var price = flow.read(PRICE);
    approve(flow, how);
    return price.cents();
  }

  @Workflow
  static long mailsThePrice(Flow flow, Text unused) {
    var price = flow.read(PRICE);
    flow.label("price", "" + price.cents());
    flow.reply(flow.receive(DECIDE), new Text("thanks"));
    return price.cents();
  }

  @Workflow
  static long mailsThePriceLater(Flow flow, Text unused) {
    var price = flow.read(PRICE);
    flow.call(PACK, new Text("first"));
    var _ = flow.count(STOCK);
    flow.call(PACK, new Text("second"));
    flow.call(MAIL, new Text("" + price.cents()));
    return price.cents();
  }

  @Workflow
  static long limitsThePrice(Flow flow, Text how) {
    var price = flow.read(PRICE);
    approve(flow, how);
    if (price.cents() > 1_000) {
      throw flow.abort("too-dear");
    }
    return price.cents();
  }

  /** A branch reminds, and the root waits for a message or for that branch's end. */
  @Workflow
  static long remindsInABranch(Flow flow, Text unused) {
    var price = flow.read(PRICE);
    var asking =
        flow.spawn(
            branch -> {
              for (int reminder = 0; reminder < 3; reminder++) {
                branch.call(MAIL, new Text("reminder " + reminder));
                branch.sleep(DAY);
              }
            });
    if (!flow.await(DECIDE.next().or(asking.ended())).has(DECIDE.next())) {
      throw flow.abort("expired");
    }
    asking.cancel();
    flow.call(PACK, unused);
    return price.cents();
  }

  /**
   * Asks about insurance only if the price is high. A blocked watcher has it notice each change.
   */
  @Workflow
  static String insuresIfDear(Flow flow, Text unused) {
    var watcher = flow.spawn(branch -> branch.read(SEATS.where(Text::text, "never")));
    var insurance = flow.read(PRICE).cents() > 1_000 ? ask(flow, "insurance?") : "unasked";
    var confirmation = ask(flow, "confirm?");
    flow.call(PACK, unused);
    watcher.cancel();
    return insurance + " " + confirmation;
  }

  /** Its first wait has asked nobody. */
  @Workflow
  static String listensFirst(Flow flow, Text unused) {
    var _ = flow.read(PRICE);
    var early = flow.take(REPLIES, DAY).map(Text::text).orElse("none");
    return early + " " + ask(flow, "confirm?");
  }

  @Workflow
  static String takesASeat(Flow flow, Text how) {
    var seat = flow.tryTake(SEATS).orElseThrow(() -> flow.abort("sold-out"));
    approve(flow, how);
    return seat.text();
  }

  @Workflow
  static void takesStock(Flow flow, Text how) {
    flow.take(STOCK, 2);
    approve(flow, how);
  }

  @Workflow
  static String debitsAfterwards(Flow flow, Text how) {
    var approver = flow.read(POLICY).approver();
    ask(flow, how);
    flow.put(BUDGET, new Amount(flow.take(BUDGET).cents() - 100));
    flow.call(PACK, how);
    return approver;
  }

  @Workflow
  static long counts(Flow flow, Text unused) {
    long next = flow.take(BUDGET).cents() + 1;
    flow.put(BUDGET, new Amount(next));
    flow.call(PACK, new Text("" + next));
    return next;
  }

  @Workflow
  static long countsAlike(Flow flow, Text question) {
    long next = flow.take(BUDGET).cents() + 1;
    flow.put(BUDGET, new Amount(next));
    flow.call(PACK, question);
    return next;
  }

  @Workflow
  static String worksOnAJob(Flow flow, Text unused) {
    var job = flow.take(SEATS);
    flow.call(PACK, job);
    return flow.call(APPROVE, new Text(job.text() + flow.count(STOCK))).text();
  }

  @Workflow
  static Instant watchesAHeartbeat(Flow flow, Text how) {
    var _ = flow.read(BUDGET);
    if (how.text().equals("sleeps")) {
      flow.sleep(DAY);
    } else {
      var _ = flow.receive(DECIDE, DAY);
    }
    return flow.now();
  }

  /** A retry by hand goes back to before the price, since the payment had failed by then. */
  @Workflow(pauseOnFailure = true)
  static long paysFirst(Flow flow, Text how) {
    var fee = flow.fork(branch -> branch.call(PAY, new Text("fee")));
    flow.await(fee.ended());
    var price = flow.read(PRICE);
    ask(flow, how);
    fee.join();
    return price.cents();
  }

  private static void approve(Flow flow, Text how) {
    ask(flow, how);
    flow.call(PACK, how);
  }

  private static void ask(Flow flow, Text how) {
    if (how.text().equals("call")) {
      flow.call(APPROVE, how);
      return;
    }
    flow.call(MAIL, how);
    if (how.text().equals("tuple")) {
      flow.take(REPLIES);
    } else {
      flow.reply(flow.receive(DECIDE), new Text("thanks"));
    }
  }

  private static String ask(Flow flow, String question) {
    flow.call(MAIL.question(), new Text(question));
    return flow.take(REPLIES, DAY).map(Text::text).orElse("none");
  }
}
