package dev.fermata.cli.workflows;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.client.Status;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "resume",
    description = {
      "Lets paused workflows run again, on the program that they have. One whose trouble is still"
          + " there is paused again. To give it a fix, use 'fermata migrate'.",
      "It fails if one that was named has ended."
    },
    footer = {"%nExamples:", "  fermata resume po-17", "  fermata resume --all --reason runaway"})
public final class ResumeCommand implements Callable<Integer> {
  private static final int AT_ONCE = 32;

  @ArgGroup(multiplicity = "1")
  private Selection selection = new Selection();

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  private long running;
  private long ended;

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      selection
          .ids(client, true)
          .gather(Gatherers.mapConcurrent(AT_ONCE, client.admin()::resume))
          .forEachOrdered(this::count);
      var rest = ended == 0 ? "" : " %,d had ended.".formatted(ended);
      output.print(
          Map.of("resumed", running, "ended", ended),
          _ -> "Resumed %,d.%s%n".formatted(running, rest));
      selection.requireComplete();
      return ended == 0 || selection.isBulk() ? 0 : 1;
    }
  }

  private void count(Status status) {
    running += status.running() ? 1 : 0;
    ended += status.running() ? 0 : 1;
  }
}
