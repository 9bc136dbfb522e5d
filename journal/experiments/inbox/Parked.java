import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** The workflows that {@link Inbox} parks and times. */
public final class Parked {
  public record Number(int n) {}

  public record Stage(String now, int quotes, int of) {}

  public record Done() {}

  static final Operation<Number, Done> ASK = Operation.of("office", "ask", Done.class).keyed();
  static final Operation<Number, Done> PAY =
      Operation.of("office", "pay", Done.class).keyed().retrying(Retry.upTo(2));

  @Workflow
  public static void park(Flow flow, Number number) {
    int n = number.n();
    flow.label("buyer", "b" + n % 9_973);
    flow.label("region", "r" + n % 2);
    flow.label("size", "s" + n % 3);
    flow.label("currency", "c" + n % 2);
    flow.publish(new Stage("approval", 8, 8));
    flow.spawn(
        branch -> {
          branch.label("approver", "a" + n % 101);
          branch.sleep(Duration.ofDays(30));
        });
  }

  @Workflow(pauseOnFailure = true, onEnd = "office/ended")
  public static void probe(Flow flow, Number number) {
    flow.label("probe", flow.id());
    flow.call(ASK, number);
    flow.publish(new Stage("payment", 8, 8));
    flow.call(PAY, number);
    flow.startAfterCommit("child-" + flow.id(), "child", number);
  }

  @Workflow(onEnd = "office/ended")
  public static void child(Flow flow, Number number) {}
}
