package dev.fermata.examples.recipes;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * A purchase whose approvers see the price and the remaining budget. Both may change while they
 * think, and the purchase never needs an operator for that. {@code docs/rewinds.md} explains it.
 */
public final class Procurement {
  public record Request(String costCentre, String item, int quantity) {}

  public record Policy(String name, List<String> approvers) {}

  public record Price(long cents) {}

  public record Budget(long cents) {}

  public record Unit() {}

  public record Question(String approver, long cents, long budgetLeft) {}

  public record Decision(String approver, long cents, boolean approves) {}

  public record Approval(String approver, Instant at) {}

  public record Order(String item, int quantity, long cents, List<Approval> approvals) {}

  static final Channels<Policy> POLICIES = Channels.named("policies", Policy.class);
  static final Channels<Price> PRICES = Channels.named("prices", Price.class);
  static final Channels<Budget> BUDGETS = Channels.named("budgets", Budget.class);
  static final Channels<Unit> STOCK = Channels.named("stock", Unit.class).asStock();
  static final Channels<Order> ORDERS = Channels.named("orders", Order.class);
  static final Mailbox<Decision, Unit> DECIDE = Mailbox.of("decide", Decision.class, Unit.class);
  static final Operation<Question, Unit> MAIL = Operation.of("mail", "ask", Unit.class).keyed();

  @Workflow
  public static Order procure(Flow flow, Request request) {
    var prices = PRICES.at(request.item());
    var budgets = BUDGETS.at(request.costCentre());
    var policy = peekAt(flow, POLICIES.at(request.costCentre()));
    var stock = STOCK.at(request.item());
    if (!flow.reserve(stock, request.quantity(), Duration.ofDays(30)).isGranted()) {
      throw flow.abort("no-stock");
    }

    while (true) {
      var price = peekAt(flow, prices);
      long cents = price.cents() * request.quantity();
      var approvals = new ArrayList<Approval>();
      for (var approver : policy.approvers()) {
        approvals.add(ask(flow, new Question(approver, cents, peekAt(flow, budgets).cents())));
      }

      // The last reply has come. From here on, the workflow binds itself to what it needs.
      var approved = prices.exactly(price);
      if (flow.peek(approved).isEmpty() || flow.tryRead(approved).isEmpty()) {
        continue; // The price has changed, so ask again.
      }
      var budget = flow.take(budgets);
      if (budget.cents() < cents) {
        throw flow.abort("over-budget");
      }
      flow.put(budgets, new Budget(budget.cents() - cents));
      var order = new Order(request.item(), request.quantity(), cents, approvals);
      flow.put(ORDERS.at(request.costCentre()), order);
      return order;
    }
  }

  private static <T extends Record> T peekAt(Flow flow, Channel<T> channel) {
    return flow.peek(channel).orElseThrow(() -> flow.abort("nothing-in-" + channel.name()));
  }

  private static Approval ask(Flow flow, Question question) {
    flow.publish(question);
    flow.call(MAIL, question);
    while (true) {
      var message = flow.receive(DECIDE, Duration.ofDays(1)).orElse(null);
      if (message == null) {
        flow.call(MAIL, question); // A reminder.
        continue;
      }
      var decision = message.body();
      if (!decision.approver().equals(question.approver())
          || decision.cents() != question.cents()) {
        flow.refuse(message, "That is not the open question.");
        continue;
      }
      flow.reply(message, new Unit());
      if (!decision.approves()) {
        throw flow.abort("rejected");
      }
      return new Approval(decision.approver(), message.receivedAt());
    }
  }

  private Procurement() {}
}
