package dev.fermata.cli.backup;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.client.RefusedException;
import dev.fermata.core.schema.Manifest;
import dev.fermata.core.tuple.SerialOrder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = {
      "Saves the whole cluster as it is at one position, while it goes on working.",
      "The file holds all data and can answer open calls, so guard it like an admin's token."
    },
    footer = {"%nExample:", "  fermata backup monday.backup"})
public final class BackupCommand implements Callable<Integer> {
  private static final int TRIES = 3;
  private static final int CONFLICT = 409;

  record Result(String file, String cluster, String position, int shards) {}

  @Parameters(
      paramLabel = "FILE",
      showDefaultValue = Visibility.NEVER,
      description = "The backup's file. An existing one is replaced only by a complete backup.")
  private Path file = Path.of("");

  @Option(names = "--verify", description = "Only checks a file that is there already.")
  private boolean verify;

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException {
    var manifest = verify ? BackupFile.verify(file) : take();
    var origin = manifest.getOrigin();
    var position = SerialOrder.text(origin.getPosition());
    output.print(
        new Result(file.toString(), origin.getCluster(), position, manifest.getShards()),
        _ -> "%s holds cluster %s at %s.%n".formatted(file, origin.getCluster(), position));
    return 0;
  }

  private Manifest take() throws IOException {
    try (var client = cluster.connect()) {
      for (int tries = 1; ; tries++) {
        try {
          var meter = new Meter();
          var manifest = Backup.take(client, file, meter);
          Output.tell("Read %s.", meter);
          return manifest;
        } catch (Backup.Resharded _) {
          tries = 0; // The same split may have spoilt the try before.
          Output.tell("A shard was split just then. Starting again.");
        } catch (RefusedException e) {
          if (e.status() != CONFLICT || tries == TRIES) {
            throw e;
          }
          Output.tell("%s Starting again.", String.valueOf(e.getMessage()));
        }
      }
    }
  }
}
