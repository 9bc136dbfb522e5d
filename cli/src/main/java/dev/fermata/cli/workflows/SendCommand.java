package dev.fermata.cli.workflows;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.Table;
import dev.fermata.client.RefusedException;
import dev.fermata.node.process.Durations;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "send",
    description =
        "Sends a running workflow a message, and prints its reply. Fails if it is refused.",
    footer = {"%nExample:", "  fermata send req-1 amend '{\"quantity\": 3}' --id change-1"})
public final class SendCommand implements Callable<Integer> {
  private record Sent(String id, @Nullable JsonNode reply) {}

  @Parameters(
      index = "0",
      paramLabel = "WORKFLOW",
      showDefaultValue = Visibility.NEVER,
      description = "The id of a running workflow.")
  private String workflow = "";

  @Parameters(
      index = "1",
      paramLabel = "MAILBOX",
      showDefaultValue = Visibility.NEVER,
      description = "One of its program's mailboxes.")
  private String mailbox = "";

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "BODY",
      description = "The message, as JSON.")
  private JsonNode body = JsonNodeFactory.instance.objectNode();

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      converter = Durations.class,
      description = "How long to wait for the reply, up to a minute.")
  private Duration wait = Duration.ofSeconds(5);

  @Mixin private WorkflowId id = new WorkflowId();
  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      var sent =
          id.begin(it -> new Sent(it, client.ask(workflow, mailbox, it, body, wait).orElse(null)));
      output.print(sent, SendCommand::text);
      return 0;
    } catch (RefusedException refusal) {
      if (refusal.status() != RefusedException.BY_THE_WORKFLOW) {
        throw refusal;
      }
      Output.tell("%s refuses it: %s", workflow, Table.text(String.valueOf(refusal.getMessage())));
      return 1;
    }
  }

  private static String text(JsonNode sent) {
    return sent.hasNonNull("reply")
        ? sent.path("reply") + "\n"
        : "It is recorded, and has no reply yet. To ask again, repeat this with --id %s\n"
            .formatted(Table.text(sent.path("id")));
  }
}
