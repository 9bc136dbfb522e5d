package dev.fermata.cli.workflows;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.WorkflowText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "start",
    description = "Starts a workflow, and returns once it is durable.",
    footer = {"%nExample:", "  fermata start nap '{\"millis\": 5000}' --id nap-1 --wait"})
public final class StartCommand implements Callable<Integer> {
  @Parameters(
      index = "0",
      paramLabel = "TYPE",
      showDefaultValue = Visibility.NEVER,
      description = "A deployed workflow.")
  private String type = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "INPUT",
      description = "Its input, as JSON.")
  private JsonNode input = JsonNodeFactory.instance.objectNode();

  @Option(names = "--input-file", paramLabel = "FILE", description = "Reads the input from a file.")
  private @Nullable Path inputFile;

  @Mixin private WorkflowId id = new WorkflowId();

  @Option(names = "--wait", description = "Waits for its end, and fails if it aborts.")
  private boolean await;

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException {
    var json = inputFile == null ? input : Output.read(inputFile);
    try (var client = cluster.connect()) {
      var status = id.begin(chosen -> client.start(chosen, type, json));
      if (await && status.running()) {
        Output.tell("Waiting for %s. Ctrl-C leaves it running.", status.id());
        status = client.await(status.id());
      }
      output.print(status, WorkflowText::outcome);
      return status.running() || status.committed() ? 0 : 1;
    }
  }
}
