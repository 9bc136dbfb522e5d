package dev.fermata.node.local;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster to create in a folder that has none. Begin with {@link #of}.
 *
 * @param port the first port, with two for each node; 0 picks free ones
 * @param hosts assigned to the nodes round-robin, as are the zones
 * @param prefix goes before each node's command, such as {@code taskset -c 0-3}
 * @param tls whether the cluster is secured, by a certificate authority in the folder
 */
public record Plan(
    Path dir,
    int nodes,
    @Nullable Integer shards,
    int replicas,
    int port,
    List<String> hosts,
    List<String> zones,
    List<String> prefix,
    List<String> jvmFlags,
    List<String> nodeFlags,
    boolean tls) {

  public static Plan of(Path dir) {
    List<String> none = List.of();
    return new Plan(dir, 3, 8, 3, 7100, List.of("127.0.0.1"), none, none, none, none, false);
  }

  public Plan nodes(int nodes) {
    return new Plan(
        dir, nodes, shards, replicas, port, hosts, zones, prefix, jvmFlags, nodeFlags, tls);
  }

  public Plan shards(int shards) {
    return new Plan(
        dir, nodes, shards, replicas, port, hosts, zones, prefix, jvmFlags, nodeFlags, tls);
  }

  public Plan replicas(int replicas) {
    return new Plan(
        dir, nodes, shards, replicas, port, hosts, zones, prefix, jvmFlags, nodeFlags, tls);
  }

  public Plan port(int port) {
    return new Plan(
        dir, nodes, shards, replicas, port, hosts, zones, prefix, jvmFlags, nodeFlags, tls);
  }

  public Plan hosts(List<String> hosts) {
    return new Plan(
        dir, nodes, shards, replicas, port, hosts, zones, prefix, jvmFlags, nodeFlags, tls);
  }

  public Plan zones(List<String> zones) {
    return new Plan(
        dir, nodes, shards, replicas, port, hosts, zones, prefix, jvmFlags, nodeFlags, tls);
  }

  public Plan prefix(List<String> prefix) {
    return new Plan(
        dir, nodes, shards, replicas, port, hosts, zones, prefix, jvmFlags, nodeFlags, tls);
  }

  public Plan jvmFlags(List<String> jvmFlags) {
    return new Plan(
        dir, nodes, shards, replicas, port, hosts, zones, prefix, jvmFlags, nodeFlags, tls);
  }

  public Plan nodeFlags(List<String> nodeFlags) {
    return new Plan(
        dir, nodes, shards, replicas, port, hosts, zones, prefix, jvmFlags, nodeFlags, tls);
  }

  public Plan tls(boolean tls) {
    return new Plan(
        dir, nodes, shards, replicas, port, hosts, zones, prefix, jvmFlags, nodeFlags, tls);
  }

  void check() {
    require(
        nodes >= 1 && (shards == null || shards >= 1),
        "A cluster needs at least one node and one shard.");
    require(List.of(1, 3, 5).contains(replicas), "A shard has 1, 3 or 5 replicas.");
    require(
        replicas <= nodes,
        "%d replicas need as many nodes, but there are %d. Use one node, or at least as many nodes as replicas."
            .formatted(replicas, nodes));
    require(
        replicas > 1 || nodes == 1,
        "One replica is for a cluster of one node. Use three replicas on three or more nodes.");
    require(port >= 0 && port + 2L * nodes <= 65_536, "Each node needs two ports below 65536.");
    require(!hosts.isEmpty(), "A cluster needs at least one host.");
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
