package dev.fermata.cli.triggers;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.TriggerText;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "triggers",
    description =
        "Lists schedules, consumers and expiries, after pausing, resuming or deleting one.",
    footer = {"%nExamples:", "  fermata triggers", "  fermata triggers --pause nightly"})
public final class TriggersCommand implements Callable<Integer> {
  @Option(names = "--pause", paramLabel = "NAME", description = "Pauses a trigger.")
  private @Nullable String pause;

  @Option(
      names = "--resume",
      paramLabel = "NAME",
      description = "Resumes a trigger. A schedule continues from now.")
  private @Nullable String resume;

  @Option(
      names = "--reason",
      paramLabel = "restored",
      description =
          "With --resume: ends no pause, but lets the new runs of a trigger from a backup make calls with side effects. First take the tuples that the old cluster has consumed.")
  private @Nullable String reason;

  @Option(
      names = "--delete",
      paramLabel = "NAME",
      description = "Deletes a trigger. Workflows that it has started keep running.")
  private @Nullable String delete;

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() {
    if (reason != null && (resume == null || !reason.equals("restored"))) {
      throw new IllegalArgumentException(
          "The only use of --reason is --resume NAME --reason restored.");
    }
    try (var client = cluster.connect()) {
      if (pause != null) {
        client.admin().setTriggerPaused(pause, true);
      }
      if (resume != null && reason != null) {
        client.admin().resumeRestoredTrigger(resume);
      } else if (resume != null) {
        client.admin().setTriggerPaused(resume, false);
      }
      if (delete != null && !client.admin().deleteTrigger(delete)) {
        Output.tell("There was no trigger '%s'.", delete);
      }
      output.print(client.admin().triggers(), TriggerText::list);
    }
    return 0;
  }
}
