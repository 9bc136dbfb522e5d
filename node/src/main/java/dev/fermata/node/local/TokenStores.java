package dev.fermata.node.local;

import dev.fermata.core.port.ObjectStore;
import dev.fermata.node.objects.StoreClients;
import dev.fermata.node.security.PrivateFolders;
import dev.fermata.replication.host.TokenStoreMark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** Sets up token stores from the command line. */
public final class TokenStores {
  private static final String OPTION = "--token-store";

  private TokenStores() {}

  /** Marks the place at this URL as a token store, unless it is marked already. */
  public static void mark(String url) {
    try {
      TokenStoreMark.write(StoreClients.open(url), UUID.randomUUID().toString());
    } catch (ObjectStore.Unavailable e) {
      throw new IllegalStateException("Cannot mark the token store: " + e.getMessage(), e);
    }
  }

  /**
   * Gives a local cluster a marked store in its folder, beside the nodes' data. A single node needs
   * none, and nodes that name their own keep that.
   */
  static ClusterFile provide(ClusterFile cluster, Path dir) {
    var nodes = cluster.nodes();
    if (cluster.replicas() == 1 || namesOne(nodes.getFirst().command())) {
      return cluster;
    }
    var folder = dir.toAbsolutePath().normalize().resolve("tokens");
    try {
      PrivateFolders.create(folder);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot make the folder " + folder + ": " + e, e);
    }
    var url = folder.toUri().toString();
    mark(url);
    var members = nodes.stream().map(node -> node.withOption(OPTION, url)).toList();
    return new ClusterFile(
        cluster.format(), cluster.id(), cluster.shards(), cluster.replicas(), members);
  }

  private static boolean namesOne(List<String> command) {
    return command.stream().anyMatch(word -> word.equals(OPTION) || word.startsWith(OPTION + "="));
  }
}
