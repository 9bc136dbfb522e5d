package dev.fermata.cli.backup;

import dev.fermata.cli.options.Output;
import dev.fermata.core.archive.CutLease;
import dev.fermata.core.tuple.SerialOrder;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "promote",
    description = {
      "Makes a standby serve, in place of the cluster that writes its archive. This cannot be undone.",
      "It fences that cluster through the archive, so that it sends no new deed.",
      "With --peers or --dir it needs no standby, and first restores the archive there."
    },
    footer = {
      "%nExample:",
      "  fermata promote 's3://tidewell/archive?region=eu-west-1' --cluster http://10.1.0.1:7100"
    })
public final class PromoteCommand implements Callable<Integer> {
  record Result(String cluster, String position) {}

  @Parameters(paramLabel = "URL", showDefaultValue = Visibility.NEVER, description = "The archive.")
  private String url = "";

  @Option(
      names = "--never-forced",
      description =
          "Your word that nobody has stopped this archive with --force. Without it, workflows"
              + " pause as after a restore if the last cut is over 10 minutes old.")
  private boolean neverForced;

  @Mixin private RestoreTarget target = new RestoreTarget();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException {
    var restore = new ArchiveRestore(url);
    restore.requireSound(target.services);
    try (var client = target.namesNodes() ? target.found(restore) : target.connect()) {
      var cluster = client.cluster();
      if (!cluster.path("origin").asText().startsWith(restore.name())
          || !cluster.path("restoring").asBoolean()) {
        throw new IllegalArgumentException(
            "That cluster is no standby of this archive, or serves already. Nothing was changed.");
      }
      restore.follow(client, new Meter());
      restore.fenceFor(cluster.path("id").asText(), neverForced);
      Output.tell(
          restore.hasAllDeeds() ? "The old cluster is fenced at %s." : "The archive ends at %s.",
          restore.point());
      restore.load(client, false, _ -> {});
      target.finish(restore, client);
      var position = SerialOrder.text(restore.manifest().getOrigin().getPosition());
      var result = new Result(cluster.path("id").asText(), position);
      output.print(
          result,
          _ ->
              "Cluster %s serves. What the old one committed above %s is lost.%n%s"
                  .formatted(result.cluster, position, target.place()));
    }
    if (!restore.hasAllDeeds()) {
      Output.tell(
          "The archive was stopped, was promoted before, or had no cut in the last %d minutes. %s",
          CutLease.LENGTH.toMinutes(), RestoreCommand.PAUSES);
    } else if (!restore.waived().isEmpty()) {
      Output.tell("For the services %s only: %s", restore.waived(), RestoreCommand.PAUSES);
    }
    return 0;
  }
}
