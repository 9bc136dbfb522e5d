package dev.fermata.cli.workflows;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.WorkflowText;
import dev.fermata.client.Filter;
import java.util.ArrayList;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "list",
    description = "Lists workflows, in the order of their ids.",
    footer = {"%nExample:", "  fermata list --state running --type purchase"})
public final class ListCommand implements Callable<Integer> {
  @Option(names = "--state", description = "running, committed or aborted.")
  private @Nullable String state;

  @Option(names = "--type", description = "Only those of this type.")
  private @Nullable String type;

  @Option(names = "--prefix", description = "Only those whose id begins like this.")
  private @Nullable String prefix;

  @Option(names = "--limit", description = "How many at most.")
  private int limit = 100;

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      var workflows = new Listing(client, new Filter(state, type, prefix));
      var found = new ArrayList<JsonNode>();
      while (workflows.hasMore() && found.size() <= limit) {
        found.addAll(workflows.nextPage());
      }
      var shown = found.stream().limit(limit).toList();
      output.print(shown, _ -> WorkflowText.list(shown));
      if (shown.size() < found.size()) {
        Output.tell("There are more. Raise --limit, or give a --prefix.");
      }
      workflows.requireComplete();
    }
    return 0;
  }
}
