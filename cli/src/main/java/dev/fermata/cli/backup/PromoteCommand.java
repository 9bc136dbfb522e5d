package dev.fermata.cli.backup;

import dev.fermata.cli.options.Output;
import dev.fermata.core.archive.Promotion;
import dev.fermata.core.tuple.Namespace;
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
      "It fences that cluster through the archive, and waits until that can no longer act.",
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

  @Option(
      names = "--original",
      description =
          "Your word that this is the very store that the old cluster wrote to, under another address."
              + " Without it, workflows pause as after a restore if it may be a copy.")
  private boolean original;

  @Mixin private RestoreTarget target = new RestoreTarget();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var restore = new ArchiveRestore(url);
    restore.requireSound(target.services);
    try (var client = target.namesNodes() ? target.found(restore) : target.connect()) {
      var cluster = client.cluster();
      if (!cluster.path("origin").asText().startsWith(restore.name())
          || !cluster.path("restoring").asBoolean()) {
        throw new IllegalArgumentException(
            "That cluster is no standby of this archive, or serves already. Nothing was changed.");
      }
      var heir = cluster.path("id").asText();
      restore.requirePromotable(client, heir);
      restore.follow(client, new Meter());
      var promotion = restore.fenceFor(heir, new Promotion.Word(neverForced, original));
      long fencedAtNanos = System.nanoTime();
      Output.tell(
          "The archive ends at %s. Waiting %d s for the old cluster's lease to run out...",
          restore.point(), Promotion.WAIT.toSeconds());
      if (!promotion.doubt().isEmpty()) {
        Output.tell(
            "%s If you know better, interrupt this, and see 'fermata promote --help'.",
            promotion.doubt());
      }
      restore.follow(client, _ -> {});
      Thread.sleep(Promotion.WAIT.minusNanos(System.nanoTime() - fencedAtNanos));
      if (promotion.doubt().isEmpty()) {
        Output.tell("The old cluster is fenced.");
      }
      restore.load(client, promotion);
      target.finish(restore, client);
      var position = SerialOrder.text(restore.manifest().getOrigin().getPosition());
      var result = new Result(heir, position);
      output.print(
          result,
          _ ->
              "Cluster %s serves. What the old one committed above %s is lost.%n%s"
                  .formatted(result.cluster, position, target.place()));
      tellWhatIsKnown(promotion);
    }
    return 0;
  }

  private static void tellWhatIsKnown(Promotion promotion) {
    if (!promotion.doubt().isEmpty()) {
      Output.tell(
          "%s So the old cluster may still serve: make sure that it is stopped. As for the new one: %s",
          promotion.doubt(), RestoreCommand.PAUSES);
      return;
    }
    var waived = promotion.last().getWaivedList().stream().map(Namespace.DEFAULT::label).toList();
    if (!waived.isEmpty()) {
      Output.tell("For the services %s only: %s", waived, RestoreCommand.PAUSES);
    }
  }
}
