import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Workflow;

/** Replies to each amount with the sum so far. */
public final class Adder {
  public record Amount(int amount) {}

  static final Mailbox<Amount, Amount> ADD = Mailbox.of("add", Amount.class, Amount.class);

  @Workflow
  public static void add(Flow flow, Amount first) {
    for (int sum = first.amount(); ; ) {
      var next = flow.receive(ADD);
      sum += next.body().amount();
      flow.reply(next, new Amount(sum));
    }
  }
}
