package dev.fermata.cli.backup;

import dev.fermata.cli.options.Output;
import dev.fermata.core.archive.Promotion;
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
      "It loses nothing that anybody has seen, and refuses an archive that cannot prove that.",
      "It fences that cluster through the archive, and waits until that can no longer act.",
      "With --peers or --dir it needs no standby, and first restores the archive there."
    },
    footer = {
      "%nExample:",
      "  fermata promote 's3://tidewell/archive?region=eu-west-1' --cluster http://10.1.0.1:7100"
    })
public final class PromoteCommand implements Callable<Integer> {
  /**
   * @param complete whether the old cluster came to rest and handed over a last cut
   */
  record Result(String cluster, String position, boolean complete) {}

  @Parameters(paramLabel = "URL", showDefaultValue = Visibility.NEVER, description = "The archive.")
  private String url = "";

  @Option(
      names = "--never-forced",
      description =
          "Your word that nobody has stopped this archive with --force. It is needed"
              + " if the last recovery point is over 10 minutes old.")
  private boolean neverForced;

  @Option(
      names = "--original",
      description =
          "Your word that this is the very store that the old cluster wrote to, under another address."
              + "  It is needed if the store may be a copy.")
  private boolean original;

  @Mixin private RestoreTarget target = new RestoreTarget();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var restore = new ArchiveRestore(url);
    restore.requireSound(target.services);
    var word = new Promotion.Word(neverForced, original);
    restore.requireLossless(word);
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
      restore.beginFence(heir, word);
      long fencedAtNanos = System.nanoTime();
      Output.tell(
          "The archive is at %s. Waiting %d s for the old cluster's last recovery point, and for its lease to run out...",
          restore.point(), Promotion.WAIT.toSeconds());
      restore.follow(client, _ -> {});
      Thread.sleep(Promotion.WAIT.minusNanos(System.nanoTime() - fencedAtNanos));
      var promotion = restore.fenceFor(heir, word);
      Output.tell("The old cluster is fenced.");
      restore.loadForPromotion(client);
      target.finish(restore, client);
      var position = SerialOrder.text(restore.manifest().getOrigin().getPosition());
      output.print(
          new Result(heir, position, promotion.last().getComplete()),
          _ ->
              "Cluster %s serves. It has all that the old one confirmed, up to %s.%n%s"
                  .formatted(heir, position, target.place()));
      if (promotion.last().getCallsOut() > 0) {
        Output.tell(
            "Calls that had no response by the old cluster's last recovery point: %d. Of those, the at-most-once calls are lost, and the idempotent ones are sent again.",
            promotion.last().getCallsOut());
      }
    }
    return 0;
  }
}
