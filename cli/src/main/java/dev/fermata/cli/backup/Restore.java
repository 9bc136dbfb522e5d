package dev.fermata.cli.backup;

import dev.fermata.client.Client;
import dev.fermata.core.backup.Backups;
import dev.fermata.core.backup.PieceSplitter;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.Manifest;
import dev.fermata.node.calls.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;

/** Bootstraps a cluster, loads a backup, and starts serving. Each step can be retried. */
public record Restore(Path file, Manifest manifest) {
  /** Verifies the whole file, and prepares a restore of it. */
  public static Restore of(Path file) throws IOException {
    return new Restore(file, BackupFile.verify(file));
  }

  /**
   * Refuses bad URLs, and unknown service names. With a misspelt override, a drill would call the
   * real service.
   */
  void requireSound(Map<String, String> services) {
    for (var name : services.keySet()) {
      var _ = Target.parse(services.get(name));
      if (!manifest.containsServices(name)) {
        throw new IllegalArgumentException(
            "The backup has no service '%s'. It has %s. Nothing was restored."
                .formatted(name, new TreeSet<>(manifest.getServicesMap().keySet())));
      }
    }
  }

  /** Bootstraps the cluster and returns its id. Fails if the nodes are in one of another origin. */
  public String bootstrap(Client client, List<String> peers, int replicas) {
    var origin = Backups.text(manifest.getOrigin());
    return client.admin().foundFrom(origin, peers, manifest.getShards(), replicas);
  }

  /**
   * Loads the pieces, a few at a time, and at most one of each shard.
   *
   * @param lastState whether the old cluster did nothing after the backup
   */
  public void load(Client client, boolean lastState, LongConsumer progress) throws IOException {
    int format = client.cluster().path("format").asInt();
    if (format < manifest.getFormat()) {
      throw new IOException(
          "The backup needs format %d, and these nodes read only up to format %d. Upgrade them, and run this again."
              .formatted(manifest.getFormat(), format));
    }
    var steps = new Steps(client);
    var loading = new HashMap<Integer, CompletableFuture<?>>();
    var permits = new Semaphore(Steps.PIECES_AT_ONCE);
    var splitter = new PieceSplitter();
    var read =
        BackupFile.read(
            file,
            whole ->
                splitter
                    .split(whole)
                    .forEach(
                        piece -> {
                          int shard = piece.getShard();
                          Steps.await(
                              loading.getOrDefault(
                                  shard, CompletableFuture.completedFuture(shard)));
                          permits.acquireUninterruptibly();
                          var load = piece.toBuilder().setLastState(lastState && piece.getLast());
                          var step = Steps.begin(() -> steps.take(Steps.on(shard).setLoad(load)));
                          loading.put(shard, step.whenComplete((_, _) -> permits.release()));
                          progress.accept(piece.getSerializedSize());
                        }));
    loading.values().forEach(Steps::await);
    if (!read.equals(manifest)) {
      throw new IOException(file + " was replaced meanwhile. Begin again, with blank nodes.");
    }
  }

  /** Starts serving. Workflows then call the backup's services, or the given replacements. */
  public void finish(Client client, Map<String, String> services) {
    var deployed = manifest.toBuilder().putAllServices(services);
    new Steps(client).take(BackupRequest.newBuilder().setFinish(deployed));
  }
}
