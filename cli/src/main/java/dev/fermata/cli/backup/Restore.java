package dev.fermata.cli.backup;

import dev.fermata.client.Client;
import dev.fermata.core.backup.Backups;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Founds a cluster, loads it, and lets it serve. Each step can be repeated after a failure. */
public record Restore(Path file, Manifest manifest) {
  /** Checks the whole file first. */
  public static Restore of(Path file) throws IOException {
    return new Restore(file, Archive.verify(file));
  }

  /** With a name misspelt, a drill would call the real service. */
  void requireKnown(Set<String> services) {
    for (var name : services) {
      if (!manifest.containsServices(name)) {
        throw new IllegalArgumentException(
            "The backup has no service '%s'. It has %s. Nothing was restored."
                .formatted(name, new TreeSet<>(manifest.getServicesMap().keySet())));
      }
    }
  }

  /** Returns the new cluster's id, or refuses if the nodes are in one that has another origin. */
  public String found(Client client, List<String> peers, int replicas) {
    var origin = Backups.text(manifest.getOrigin());
    return client.admin().foundFrom(origin, peers, manifest.getShards(), replicas);
  }

  /** Each shard has one piece on its way at a time. */
  public void load(Client client, LongConsumer progress) throws IOException {
    int format = client.cluster().path("format").asInt();
    if (format < manifest.getFormat()) {
      throw new IOException(
          "The backup needs format %d, and these nodes read only up to format %d. Upgrade them, and run this again."
              .formatted(manifest.getFormat(), format));
    }
    var steps = new Steps(client);
    var loading = new HashMap<Integer, CompletableFuture<?>>();
    var splitter = new PieceSplitter();
    var read =
        Archive.read(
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
                          loading.put(
                              shard, Steps.begin(() -> steps.take(Steps.on(shard).setLoad(piece))));
                          progress.accept(piece.getSerializedSize());
                        }));
    loading.values().forEach(Steps::await);
    if (!read.equals(manifest)) {
      throw new IOException(file + " was replaced meanwhile. Begin again, with blank nodes.");
    }
  }

  /** From here on its workflows run, and call their services: those of the backup, or these. */
  public void finish(Client client, Map<String, String> services) {
    var deployed = manifest.toBuilder().putAllServices(services);
    new Steps(client).take(BackupRequest.newBuilder().setFinish(deployed));
  }
}
