import dev.fermata.api.CallFailed;
import dev.fermata.api.Flow;
import dev.fermata.api.Http;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The workflows of the conformance cases. */
public final class Cases {
  public record Value(long whole, BigDecimal exact, String text) {}

  public record Job(String service, String operation, boolean once, Value value) {}

  public record Refund(
      String order,
      @Http.Query long cents,
      @Http.Header("X-Dry-Run") boolean dryRun,
      String reason) {}

  public record Tagged(@Http.Header("X-Dry-Run") boolean dryRun) {}

  public record Letter(@Http.Body String text) {}

  public record Sample(
      long whole,
      BigInteger huge,
      BigDecimal exact,
      double real,
      String text,
      Instant time,
      Optional<String> maybe,
      Map<String, List<BigDecimal>> nested) {}

  public record Samples(String service, List<Sample> samples) {}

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

  /** Prepares at once, and commits when it gets a message. */
  @Workflow
  public static void hold(Flow flow, Job job) {
    Operation<Value, Value> operation = Operation.of(job.service(), job.operation(), Value.class);
    flow.call(operation.prepares(), job.value());
    flow.receive(INBOX);
  }

  /** Returns the text of the answer, or aborts with the status of the failure. */
  @Workflow
  public static Letter http(Flow flow, Job job) {
    var text = job.value().text();
    Operation<Record, Letter> operation = Operation.of(job.service(), job.operation(), Letter.class);
    Record request =
        switch (job.operation()) {
          case "letter" -> new Letter(text);
          case "echo" -> new Tagged(true);
          default -> new Refund(text, job.value().whole(), false, "late");
        };
    try {
      return flow.call(operation, request);
    } catch (CallFailed failed) {
      throw flow.abort("status-" + failed.status());
    }
  }

  @Workflow
  public static void afterCommit(Flow flow, Job job) {
    Operation<Value, Value> operation = Operation.of(job.service(), job.operation(), Value.class);
    flow.callAfterCommit(operation.within(Duration.ofSeconds(2)), job.value());
  }

  /** Sends the samples through a service, and aborts if Java can tell one from what comes back. */
  @Workflow
  public static Samples relay(Flow flow, Samples sent) {
    Operation<Samples, Samples> echo = Operation.of(sent.service(), "echo", Samples.class);
    var back = flow.call(echo, sent);
    for (int i = 0; i < sent.samples().size(); i++) {
      if (!sent.samples().get(i).equals(back.samples().get(i))) {
        throw flow.abort("changed-" + i);
      }
    }
    return back;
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
