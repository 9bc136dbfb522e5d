package dev.fermata.cli.workflows;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.WorkflowText;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "show",
    description =
        "Shows a workflow: what each branch waits for and where, what it has staged, and its journal.",
    footer = {"%nExample:", "  fermata show po-17"})
public final class ShowCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ID", showDefaultValue = Visibility.NEVER, description = "The workflow.")
  private String id = "";

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      output.print(client.inspect(id), WorkflowText::inspection);
    }
    return 0;
  }
}
