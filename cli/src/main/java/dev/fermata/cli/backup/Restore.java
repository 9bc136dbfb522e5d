package dev.fermata.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.client.Client;
import dev.fermata.core.backup.Backups;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.Manifest;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.node.calls.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** Bootstraps a cluster, loads a backup, and starts serving. Each step can be retried. */
public abstract sealed class Restore permits FileRestore, ArchiveRestore {
  /** Verifies the whole file, and prepares a restore of it. */
  public static Restore of(Path file) throws IOException {
    return new FileRestore(file, BackupFile.verify(file));
  }

  public abstract Manifest manifest();

  /** The same for each run of the command that may go on with another's work. */
  String name() {
    return Backups.text(manifest().getOrigin());
  }

  /**
   * Refuses bad URLs, and names that are unknown or ambiguous. With those, a drill would call a
   * real service.
   */
  void requireSound(Map<String, String> services) {
    for (var name : services.keySet()) {
      Target.checkAddress(services.get(name));
      if (!manifest().containsServices(storedName(name))) {
        throw new IllegalArgumentException(
            "The backup has no service '%s'. It has %s. Nothing was restored."
                .formatted(
                    name,
                    manifest().getServicesMap().keySet().stream()
                        .map(Namespace.DEFAULT::label)
                        .sorted()
                        .toList()));
      }
    }
    var named = services.keySet().stream().map(this::storedName).toList();
    var namesakes =
        manifest().getServicesMap().keySet().stream()
            .filter(it -> services.containsKey(Namespace.localName(it)) && !named.contains(it))
            .map(Namespace.DEFAULT::label)
            .sorted()
            .toList();
    if (!namesakes.isEmpty()) {
      throw new IllegalArgumentException(
          ("Other namespaces have services of those names, which would still be called at their own addresses: %s."
                  + " Give each a --service too, with a new address or its present one. Nothing was restored.")
              .formatted(namesakes));
    }
  }

  /** An operator names a service outside the default namespace as {@code NAMESPACE/NAME}. */
  private String storedName(String service) {
    return Namespace.DEFAULT.labelled(service, manifest().getServicesMap().keySet());
  }

  /** Bootstraps the cluster and returns its id. Fails if the nodes are in one of another origin. */
  public String bootstrap(Client client, List<String> peers, int replicas) {
    var origin = Backups.text(manifest().getOrigin());
    return client.admin().foundFrom(origin, peers, manifest().getShards(), replicas);
  }

  /**
   * Loads every shard.
   *
   * @param lastState whether the old cluster did nothing after the backup
   */
  public abstract void load(Client client, boolean lastState, LongConsumer progress)
      throws IOException;

  void requireFormat(JsonNode cluster) throws IOException {
    int format = cluster.path("format").asInt();
    if (format < manifest().getFormat()) {
      throw new IOException(
          "The backup needs format %d, and these nodes read only up to format %d. Upgrade them, and run this again."
              .formatted(manifest().getFormat(), format));
    }
  }

  /** Starts serving. Workflows then call the backup's services, or the given replacements. */
  public void finish(Client client, Map<String, String> services) {
    var deployed = manifest().toBuilder();
    services.forEach((name, url) -> deployed.putServices(storedName(name), url));
    new Steps(client).take(BackupRequest.newBuilder().setFinish(deployed));
  }
}
