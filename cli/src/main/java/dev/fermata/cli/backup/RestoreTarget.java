package dev.fermata.cli.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.client.Client;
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
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say where to restore, and the cluster that they name. */
final class RestoreTarget {

  /** The file in which a local cluster keeps the origin of its backup, until it serves. */
  private static final String RESTORED_FROM = "restored-from";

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
      names = "--service",
      paramLabel = "NAME=BASE_URL",
      showDefaultValue = Visibility.NEVER,
      description = "Another address for a service than the backup has.")
  Map<String, String> services = new LinkedHashMap<>();

  @Mixin private ClusterUrls cluster = new ClusterUrls();

  private List<String> localUrls = List.of();

  boolean namesNodes() {
    return !peers.isEmpty() || dir != null;
  }

  void requireOnePlace() {
    if (peers.isEmpty() == (dir == null)) {
      throw new IllegalArgumentException("Say where to restore, with either --peers or --dir.");
    }
  }

  Client connect() {
    return cluster.connect();
  }

  /** Founds the cluster, unless an earlier run has, and connects to it. */
  Client found(Restore restore) throws IOException {
    requireOnePlace();
    // One replica is only for a single node.
    int least = dir == null && peers.size() == 1 ? 1 : 3;
    int copies = replicas == null ? Math.max(least, restore.manifest().getReplicas()) : replicas;
    var local = dir == null ? null : up(dir, restore, copies);
    var client = local == null ? cluster.connect() : cluster.connectTo(local.urls());
    try {
      restore.bootstrap(client, local == null ? peers : peersOf(local), copies);
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
    localUrls = local == null ? List.of() : local.urls();
    return client;
  }

  void finish(Restore restore, Client client) throws IOException {
    restore.finish(client, services);
    if (dir != null) {
      Files.deleteIfExists(dir.resolve(RESTORED_FROM));
    }
  }

  /** A line that says where the nodes are that it has started, or nothing. */
  String place() {
    return localUrls.isEmpty() ? "" : "It is at " + String.join(",", localUrls) + "\n";
  }

  private LocalCluster up(Path folder, Restore restore, int copies) throws IOException {
    var origin = restore.name();
    var mark = folder.resolve(RESTORED_FROM);
    // Starting another cluster's nodes would let its workflows call their services.
    if (LocalCluster.isFoundedIn(folder)
        && !(Files.exists(mark) && Files.readString(mark).equals(origin))) {
      throw new IllegalArgumentException(
          folder + " holds another cluster. A restore needs an empty folder.");
    }
    var plan = Plan.of(folder).port(port).nodes(copies);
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

  private static List<String> peersOf(LocalCluster local) {
    return local.members().stream().map(Member::peer).toList();
  }
}
