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

  /**
   * Marks the place at this URL as a token store, unless it is marked already.
   *
   * @param missedNoMove whether it has a record of every move that its cluster has made
   */
  public static void mark(String url, boolean missedNoMove) {
    try {
      var store = StoreClients.open(url);
      var id = UUID.randomUUID().toString();
      if (missedNoMove) {
        TokenStoreMark.write(store, id);
      } else {
        TokenStoreMark.writeAdded(store, id);
      }
    } catch (ObjectStore.Unavailable e) {
      throw new IllegalStateException("Cannot mark the token store: " + e.getMessage(), e);
    }
  }

  /**
   * Gives a local cluster a marked store in its folder, beside the nodes' data. A single node needs
   * none, and nodes that name their own keep that. Nothing has moved in a cluster that is new, or
   * in which every node has every replica.
   */
  static ClusterFile provide(ClusterFile cluster, Path dir, boolean isNew) {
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
    mark(url, isNew || nodes.size() == cluster.replicas());
    var members = nodes.stream().map(node -> node.withOption(OPTION, url)).toList();
    return new ClusterFile(
        cluster.format(), cluster.id(), cluster.shards(), cluster.replicas(), members);
  }

  private static boolean namesOne(List<String> command) {
    return command.stream().anyMatch(word -> word.equals(OPTION) || word.startsWith(OPTION + "="));
  }
}
