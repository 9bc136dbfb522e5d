package audit;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** The workflows of the scenes about keys, 409, replies, timed-out waits and restores. */
public final class News {
  public record Job(String key, String mode) {}

  public record Ask(String what, String text) {}

  public record Told(String text) {}

  static final Channels<Told> REPLIES = Channels.named("replies", Told.class);
  static final Operation<Ask, Told> KEYED =
      Operation.of("desk", "keyed", Told.class).keyed().retrying(Retry.upTo(3).backoff(Duration.ofMillis(50), Duration.ofMillis(200)));
  static final Operation<Ask, Told> BUSINESS = Operation.of("desk", "business", Told.class).<Ask>keyedBy(Ask::text);
  static final Operation<Ask, Told> BRIEF = Operation.of("desk", "brief", Told.class).keyed().keyLifetime(Duration.ofSeconds(3)).retrying(Retry.upTo(1000));

  @Workflow
  public static String sends(Flow flow, Job job) {
    var operation = job.mode().equals("business") ? BUSINESS : job.mode().equals("down") ? BRIEF : KEYED;
    try {
      return flow.call(operation, new Ask(job.mode(), job.key())).text();
    } catch (CallFailed failure) {
      return failure.kind() + " " + failure.status() + " " + failure.mayHaveActed();
    }
  }

  @Workflow
  public static int reminds(Flow flow, Job job) {
    int reminders = 0;
    while (flow.take(REPLIES.at(job.key()), Duration.ofSeconds(1)).isEmpty()) {
      flow.call(KEYED, new Ask("remind", "" + ++reminders));
    }
    flow.call(KEYED, new Ask("thank", "" + reminders));
    return reminders;
  }

  @Workflow
  public static String givesUp(Flow flow, Job job) {
    var reply = flow.take(REPLIES.at(job.key()), Duration.ofSeconds(1));
    flow.call(KEYED.question(), new Ask("gate", ""));
    return reply.map(Told::text).orElse("none");
  }

  @Workflow
  public static void paysAndFails(Flow flow, Job job) {
    flow.call(KEYED, new Ask("attempt", job.key()));
    throw flow.abort("no");
  }

  @Workflow
  public static String paysLater(Flow flow, Job job) {
    flow.call(KEYED.question(), new Ask("gate", ""));
    flow.call(KEYED.question(), new Ask("price", ""));
    return flow.call(KEYED, new Ask("pay", job.key())).text();
  }
}
