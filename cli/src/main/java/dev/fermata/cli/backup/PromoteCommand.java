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
  /**
   * @param complete whether it is sure to have all that the old cluster has confirmed
   */
  record Result(String cluster, String position, boolean complete) {}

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

  @Option(
      names = "--accept-loss",
      description =
          "Goes on even if the old cluster is known to have taken writes long after the last cut.")
  private boolean acceptLoss;

  @Mixin private RestoreTarget target = new RestoreTarget();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var restore = new ArchiveRestore(url);
    restore.requireSound(target.services);
    if (!acceptLoss) {
      restore.requireCurrent();
    }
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
      var word = new Promotion.Word(neverForced, original);
      var foreseen = restore.beginFence(heir, word);
      long fencedAtNanos = System.nanoTime();
      Output.tell(
          "The archive is at %s. Waiting %d s for the old cluster's last cut, and for its lease to run out...",
          restore.point(), Promotion.WAIT.toSeconds());
      if (!foreseen.doubt().isEmpty()) {
        Output.tell(
            "%s If you know better, interrupt this, and see 'fermata promote --help'.",
            foreseen.doubt());
      }
      restore.follow(client, _ -> {});
      Thread.sleep(Promotion.WAIT.minusNanos(System.nanoTime() - fencedAtNanos));
      var promotion = restore.fenceFor(heir, word);
      if (promotion.stopsTheOldCluster()) {
        Output.tell("The old cluster is fenced.");
      }
      restore.load(client, promotion);
      target.finish(restore, client);
      var position = SerialOrder.text(restore.manifest().getOrigin().getPosition());
      var result = new Result(heir, position, promotion.losesNothing());
      var loss =
          result.complete
              ? "It has all that the old one confirmed, up to " + position
              : "The old one has added no last cut, so whatever it committed above "
                  + position
                  + " is lost";
      output.print(
          result,
          _ -> "Cluster %s serves. %s.%n%s".formatted(result.cluster, loss, target.place()));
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
    if (!promotion.stopsTheOldCluster()) {
      Output.tell(
          "The old cluster's release has no lease. It serves reads, and takes writes until it reaches the store: make sure that it is stopped.");
    }
    if (promotion.last().getCallsOut() > 0) {
      Output.tell(
          "Calls that had no response by the old cluster's last cut: %d. Here a once call of those is lost, and a keyed one is sent again.",
          promotion.last().getCallsOut());
    }
    var waived = promotion.last().getWaivedList().stream().map(Namespace.DEFAULT::label).toList();
    if (!waived.isEmpty()) {
      Output.tell("For the services %s only: %s", waived, RestoreCommand.PAUSES);
    }
  }
}
