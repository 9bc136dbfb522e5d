package dev.fermata.core.workflow;

import static dev.fermata.core.workflow.SharedTypes.A;
import static dev.fermata.core.workflow.SharedTypes.B;
import static dev.fermata.core.workflow.SharedTypes.ECHO;

import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Workflow;
import dev.fermata.core.workflow.SharedTypes.Item;
import java.time.Duration;

/** Takes a price, asks without naming it, and sleeps before it waits for the reply. */
final class LateListeners {
  private static final Mailbox<Item, Item> REPLIES = Mailbox.of("replies", Item.class, Item.class);

  private LateListeners() {}

  @Workflow
  static int byTuple(Flow flow, Item question) {
    int price = ask(flow, question);
    var _ = flow.take(B);
    return price;
  }

  @Workflow
  static int byMessage(Flow flow, Item question) {
    int price = ask(flow, question);
    var _ = flow.receive(REPLIES);
    return price;
  }

  private static int ask(Flow flow, Item question) {
    int price = flow.take(A).n();
    flow.call(ECHO, question);
    flow.sleep(Duration.ofMinutes(1));
    return price;
  }
}
