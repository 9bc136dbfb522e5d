package dev.fermata.cli.backup;

import dev.fermata.cli.cluster.ReshardCommand;
import dev.fermata.cli.options.Output;
import dev.fermata.client.Client;
import dev.fermata.core.backup.Backups;
import dev.fermata.core.inspect.LaterPrepares;
import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.tuple.Namespace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Creates a cluster from a backup or an archive, on blank nodes or on this machine.",
      "The cluster serves only once all is loaded. If the command is interrupted, run it again.",
      "Then its workflows go on, and each pauses as 'restored' before its next call with side effects.",
      "Their other calls ARE SENT, so for a drill name other services with --service."
    },
    footer = {
      "%nExamples:",
      "  fermata restore monday.backup --dir /tmp/drill --service bank=http://127.0.0.1:9000",
      "  fermata restore file:/mnt/far/archive --dir /tmp/past --at 2027-01-08T14:30:00Z",
      "  fermata restore monday.backup --cluster http://10.0.0.1:7100 \\",
      "      --peers 10.0.0.1:7101,10.0.0.2:7101,10.0.0.3:7101"
    })
public final class RestoreCommand implements Callable<Integer> {
  static final String PAUSES =
      "Its workflows pause before their next call with side effects, which the old cluster may have made. See them"
          + " with 'fermata list --reason restored', and let them go on with"
          + " 'fermata resume --all --reason restored'. So do the new runs of each schedule and consumer, until"
          + " 'fermata triggers --resume NAME --reason restored'.";

  @Parameters(
      paramLabel = "FILE_OR_URL",
      showDefaultValue = Visibility.NEVER,
      description = "The backup, or the archive.")
  private String source = "";

  @Mixin private RestoreTarget target = new RestoreTarget();

  @Option(
      names = "--shards",
      description = "The number of shards to raise it to. Default: as it was.")
  private @Nullable Integer shards;

  @Option(
      names = "--at",
      paramLabel = "POSITION_OR_TIME",
      description =
          "For an archive: its last recovery point up to here, such as 2027-01-08T14:30:00Z.")
  private @Nullable String at;

  @Option(
      names = "--follow",
      description = "For an archive: keeps loading it, as a standby, until 'fermata promote'.")
  private boolean follow;

  @Option(
      names = "--last-state",
      description = "The old cluster did nothing after this backup, so no workflow needs to pause.")
  private boolean lastState;

  @Override
  public Integer call() throws IOException, InterruptedException {
    target.requireOnePlace();
    if (follow && (at != null || shards != null || lastState || !target.services.isEmpty())) {
      throw new IllegalArgumentException(
          "--follow goes with none of --at, --shards, --last-state and --service.");
    }
    var restore = open();
    restore.requireSound(target.services);
    if (shards != null && shards < restore.manifest().getShards()) {
      throw new IllegalArgumentException(
          "This backup has %d shards, and their number can only be raised."
              .formatted(restore.manifest().getShards()));
    }
    try (var client = target.found(restore)) {
      if (follow && restore instanceof ArchiveRestore archive) {
        System.out.print(target.place());
        new Standby(archive, client).follow();
      } else {
        run(restore, client);
      }
    }
    return 0;
  }

  private Restore open() throws IOException {
    if (ArchiveRestore.isUrl(source)) {
      var restore = new ArchiveRestore(source);
      if (at != null) {
        restore.goBackTo(at);
      }
      Output.tell("Loading the archive up to %s...", restore.point());
      return restore;
    }
    if (at != null || follow) {
      throw new IllegalArgumentException("--at and --follow need an archive's URL, and no file.");
    }
    Output.tell("Checking %s...", source);
    return Restore.of(Path.of(source));
  }

  private void run(Restore restore, Client client) throws IOException, InterruptedException {
    var meter = new Meter();
    restore.load(client, lastState, meter);
    Output.tell("Loaded %s.", meter);
    target.finish(restore, client);
    if (shards != null) {
      ReshardCommand.reshard(client, shards);
    }
    var origin = Backups.text(restore.manifest().getOrigin());
    var id = client.cluster().path("id").asText();
    System.out.printf(
        "Cluster %s is restored from %s, and serves.%n%s", id, origin, target.place());
    if (!lastState) {
      Output.tell(PAUSES);
    }
    if (at != null && restore instanceof ArchiveRestore archive) {
      tellOfLaterPrepares(archive);
    }
  }

  private static void tellOfLaterPrepares(ArchiveRestore archive) {
    Output.tell(
        "Reading the rest of the archive, for prepares that this cluster will never end...");
    LaterPrepares later;
    try {
      later = archive.laterPrepares();
    } catch (ObjectStore.Unavailable | ObjectStore.Damaged e) {
      Output.tell("The restore is complete, but they cannot be listed. %s", e.getMessage());
      return;
    }
    Output.tell(
        later.open().isEmpty()
            ? "It shows none."
            : "Once the old cluster is gone for good, confirm or release these at their services:");
    for (var prepare : later.open()) {
      System.out.printf(
          "Open prepare: %s/%s with the key %s, of the workflow %s%n",
          Namespace.DEFAULT.label(prepare.service()),
          prepare.operation(),
          prepare.idempotencyKey(),
          Namespace.DEFAULT.label(prepare.workflow()));
    }
    if (!later.isComplete()) {
      Output.tell("The archive lacks a part of the later log, so there may be others.");
    }
  }
}
