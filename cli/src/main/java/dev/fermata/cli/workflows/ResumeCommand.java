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
      "One that is paused as possible-repeat then makes that call. So --all leaves those out,"
          + " unless that is the --reason.",
      "It fails if one that was named has ended."
    },
    footer = {"%nExamples:", "  fermata resume po-17", "  fermata resume --all --reason runaway"})
public final class ResumeCommand implements Callable<Integer> {
  private static final int AT_ONCE = 32;
  private static final String POSSIBLE_REPEAT = "possible-repeat";

  @ArgGroup(multiplicity = "1")
  private Selection selection = new Selection();

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  private long running;
  private long ended;
  private long held;

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      selection
          .ids(client, true, this::staysPaused)
          .gather(Gatherers.mapConcurrent(AT_ONCE, client.admin()::resume))
          .forEachOrdered(this::count);
      var rest = ended == 0 ? "" : " %,d had ended.".formatted(ended);
      var left =
          held == 0
              ? ""
              : " %,d left paused as %s. Name them, or that --reason."
                  .formatted(held, POSSIBLE_REPEAT);
      output.print(
          Map.of("resumed", running, "ended", ended, "possibleRepeats", held),
          _ -> "Resumed %,d.%s%s%n".formatted(running, rest, left));
      selection.requireComplete();
      return ended == 0 || selection.isBulk() ? 0 : 1;
    }
  }

  private boolean staysPaused(String reason) {
    boolean stays = reason.equals(POSSIBLE_REPEAT);
    held += stays ? 1 : 0;
    return stays;
  }

  private void count(Status status) {
    running += status.running() ? 1 : 0;
    ended += status.running() ? 0 : 1;
  }
}
