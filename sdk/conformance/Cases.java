import dev.fermata.api.CallFailed;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.math.BigDecimal;

/** The workflows of the conformance cases. */
public final class Cases {
  public record Value(long whole, BigDecimal exact, String text) {}

  public record Job(String service, String operation, boolean once, Value value) {}

  private static final Mailbox<Value, Value> INBOX = Mailbox.of("inbox", Value.class, Value.class);

  private Cases() {}

  @Workflow
  public static Value echo(Flow flow, Value value) {
    return value;
  }

  /** Returns the answer, or aborts with the status of the failure. */
  @Workflow
  public static Value call(Flow flow, Job job) {
    Operation<Value, Value> once = Operation.of(job.service(), job.operation(), Value.class);
    try {
      return flow.call(job.once() ? once : once.keyed(), job.value());
    } catch (CallFailed failed) {
      throw flow.abort("status-" + failed.status());
    }
  }

  @Workflow
  public static void vote(Flow flow, Job job) {
    flow.atCommit(
        Operation.of(job.service(), job.operation(), Value.class).prepares(), job.value());
  }

  /** Echoes messages for ever, and refuses those whose text is "no". */
  @Workflow
  public static void listen(Flow flow, Value value) {
    flow.label("group", value.text());
    while (true) {
      var message = flow.receive(INBOX);
      if (message.body().text().equals("no")) {
        flow.refuse(message, "not that");
      } else {
        flow.reply(message, message.body());
      }
    }
  }
}
