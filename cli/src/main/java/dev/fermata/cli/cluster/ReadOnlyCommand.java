package dev.fermata.cli.cluster;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "read-only",
    description = {
      "Stops all writes, and returns after the last commit. Reads go on.",
      "A backup that is taken then lacks nothing, so the cluster can be replaced by its restore."
    },
    footer = {"%nExample:", "  fermata read-only && fermata backup last.backup"})
public final class ReadOnlyCommand implements Callable<Integer> {
  record Result(boolean readOnly) {}

  @Option(names = "--undo", description = "Lets the cluster take writes again.")
  private boolean undo;

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      client.admin().setReadOnly(!undo);
    }
    var text = undo ? "The cluster takes writes.%n" : "The cluster is read-only.%n";
    output.print(new Result(!undo), _ -> text.formatted());
    return 0;
  }
}
