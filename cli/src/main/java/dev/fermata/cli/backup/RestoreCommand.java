package dev.fermata.cli.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import dev.fermata.cli.cluster.ReshardCommand;
import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.client.Client;
import dev.fermata.core.backup.Backups;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Member;
import dev.fermata.node.local.Plan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
      "Creates a cluster from a backup, on running nodes with empty disks or on this machine.",
      "The cluster serves only once all is loaded. If the command is interrupted, run it again.",
      "Then its workflows go on, and each pauses as 'restored' before its next deed.",
      "Their other calls ARE SENT, so for a drill name other services with --service."
    },
    footer = {
      "%nExamples:",
      "  fermata restore monday.backup --dir /tmp/drill --service bank=http://127.0.0.1:9000",
      "  fermata restore monday.backup --cluster http://10.0.0.1:7100 \\",
      "      --peers 10.0.0.1:7101,10.0.0.2:7101,10.0.0.3:7101"
    })
public final class RestoreCommand implements Callable<Integer> {
  private static final int MIN_LOCAL_NODES = 3;

  /** The file in which a local cluster keeps the origin of its backup, until it serves. */
  private static final String RESTORED_FROM = "restored-from";

  @Parameters(paramLabel = "FILE", showDefaultValue = Visibility.NEVER, description = "The backup.")
  private Path file = Path.of("");

  @Option(
      names = "--peers",
      split = ",",
      paramLabel = "HOST:PORT",
      showDefaultValue = Visibility.NEVER,
      description = "The peer addresses of the empty nodes, as for 'init'.")
  private List<String> peers = new ArrayList<>();

  @Option(names = "--dir", description = "In place of --peers: starts nodes here, as 'up' does.")
  private @Nullable Path dir;

  @Option(names = "--port", description = "With --dir: the first of two a node; 0 finds free ones.")
  private int port = 7100;

  @Option(
      names = "--replicas",
      description = "1, 3 or 5. Default: as it was, but at least 3 on several nodes.")
  private @Nullable Integer replicas;

  @Option(
      names = "--shards",
      description = "The number of shards to raise it to. Default: as it was.")
  private @Nullable Integer shards;

  @Option(
      names = "--service",
      paramLabel = "NAME=BASE_URL",
      showDefaultValue = Visibility.NEVER,
      description = "Another address for a service than the backup has.")
  private Map<String, String> services = new LinkedHashMap<>();

  @Option(
      names = "--last-state",
      description = "The old cluster did nothing after this backup, so no workflow needs to pause.")
  private boolean lastState;

  @Mixin private ClusterUrls cluster = new ClusterUrls();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (peers.isEmpty() == (dir == null)) {
      throw new IllegalArgumentException("Say where to restore, with either --peers or --dir.");
    }
    Output.tell("Checking %s...", file);
    var restore = Restore.of(file);
    restore.requireSound(services);
    if (shards != null && shards < restore.manifest().getShards()) {
      throw new IllegalArgumentException(
          "This backup has %d shards, and their number can only be raised."
              .formatted(restore.manifest().getShards()));
    }
    // Only an operator may choose a single copy for a cluster that could keep more.
    int least = dir == null && peers.size() == 1 ? 1 : 3;
    int copies = replicas == null ? Math.max(least, restore.manifest().getReplicas()) : replicas;
    if (dir == null) {
      try (var client = cluster.connect()) {
        run(restore, client, peers, copies);
      }
    } else {
      var local = up(dir, restore, copies);
      try (var client = cluster.connectTo(local.urls())) {
        run(restore, client, peersOf(local), copies);
      }
      Files.deleteIfExists(dir.resolve(RESTORED_FROM));
      System.out.println("It is at " + String.join(",", local.urls()));
    }
    return 0;
  }

  private LocalCluster up(Path folder, Restore restore, int copies) throws IOException {
    var origin = Backups.text(restore.manifest().getOrigin());
    var mark = folder.resolve(RESTORED_FROM);
    // Starting another cluster's nodes would let its workflows call their services.
    if (LocalCluster.isFoundedIn(folder)
        && !(Files.exists(mark) && Files.readString(mark).equals(origin))) {
      throw new IllegalArgumentException(
          folder + " holds another cluster. A restore needs an empty folder.");
    }
    var plan = Plan.of(folder).port(port).nodes(Math.max(MIN_LOCAL_NODES, copies));
    return LocalCluster.up(
        plan.shards(restore.manifest().getShards()).replicas(copies),
        blank -> {
          try (var client = cluster.connectTo(blank.urls())) {
            Files.writeString(mark, origin, CREATE, TRUNCATE_EXISTING, SYNC);
            return restore.bootstrap(client, peersOf(blank), copies);
          } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + mark + ": " + e.getMessage(), e);
          }
        });
  }

  private void run(Restore restore, Client client, List<String> nodes, int copies)
      throws IOException, InterruptedException {
    var id = restore.bootstrap(client, nodes, copies);
    var meter = new Meter();
    restore.load(client, lastState, meter);
    Output.tell("Loaded %s.", meter);
    restore.finish(client, services);
    if (shards != null) {
      ReshardCommand.reshard(client, shards);
    }
    var origin = Backups.text(restore.manifest().getOrigin());
    System.out.printf("Cluster %s is restored from %s, and serves.%n", id, origin);
    if (!lastState) {
      Output.tell(
          "Its workflows pause before their next deed, which the old cluster may have made. See them"
              + " with 'fermata list --reason restored', and let them go on with"
              + " 'fermata resume --all --reason restored'.");
    }
  }

  private static List<String> peersOf(LocalCluster local) {
    return local.members().stream().map(Member::peer).toList();
  }
}
