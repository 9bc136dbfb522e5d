import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** The workflows of check.py. */
public final class Cases {
  public record Case(int n, boolean shaky, String child, int load) {}

  public record Step(int n) {}

  public record Tag(String name, String value) {}

  static final Mailbox<Step, Step> SIGN = Mailbox.of("sign", Step.class, Step.class);
  static final Operation<Case, Step> PAY =
      Operation.of("docs", "pay", Step.class).keyed().retrying(Retry.upTo(2));
  static final Channels<Tag> DONE = Channels.named("done", Tag.class);

  @Workflow(pauseOnFailure = true, onEnd = "docs/ended")
  public static Step order(Flow flow, Case order) {
    flow.label("buyer", "b" + order.n() % 5);
    for (int i = 0; i < 2; i++) {
      var step = new Step(i);
      flow.publish(step);
      flow.label("step", "" + i);
      var signature =
          flow.fork(
              branch -> {
                branch.label("approver", "a" + step.n());
                return branch.receive(SIGN);
              });
      var message = signature.join();
      flow.label("step", "signed " + i);
      flow.reply(message, step);
    }
    flow.publish(new Step(2));
    var paid = flow.call(PAY, order);
    flow.put(DONE.at("orders"), new Tag(flow.id(), ""));
    flow.startAfterCommit(order.child(), "ship", new Step(order.load()));
    return paid;
  }

  @Workflow(onEnd = "docs/ended")
  public static Step ship(Flow flow, Step load) {
    flow.put(DONE.at("ships"), new Tag(flow.id(), "" + load.n()));
    return load;
  }

  @Workflow(onEnd = "docs/ended")
  public static void tag(Flow flow, Tag tag) {
    flow.label(tag.name(), tag.value());
    flow.publish(tag);
    flow.sleep(Duration.ofDays(1));
  }
}
