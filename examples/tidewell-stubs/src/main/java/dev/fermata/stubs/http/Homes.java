package dev.fermata.stubs.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.OptionalInt;

/**
 * A client's guess at which node leads each workflow's home. Asking that node saves the hop from a
 * gateway and back. Any node answers any request, so a guess that is out of date costs only that.
 */
public final class Homes {
  static final Homes UNKNOWN = new Homes(new int[0]);

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int NOBODY = -1;

  /** By shard, the leader's place in the client's list of nodes. */
  private final int[] leaders;

  private Homes(int[] leaders) {
    this.leaders = leaders;
  }

  /**
   * Reads the answer to {@code GET /v1/cluster}. A leader that is not among the nodes is unknown.
   */
  public static Homes of(Response layout, List<URI> nodes) {
    JsonNode cluster;
    try {
      cluster = JSON.readTree(layout.body());
    } catch (JsonProcessingException notALayout) {
      return UNKNOWN;
    }
    var places = new HashMap<String, Integer>();
    for (var node : cluster.path("nodes")) {
      places.put(node.path("id").asText(), nodes.indexOf(URI.create(node.path("http").asText())));
    }
    return new Homes(
        cluster
            .path("shards")
            .valueStream()
            .mapToInt(shard -> places.getOrDefault(shard.path("leader").asText(), NOBODY))
            .toArray());
  }

  public OptionalInt nodeFor(String workflow) {
    int node = leaders.length == 0 ? NOBODY : leaders[shardOf(workflow, leaders.length)];
    return node == NOBODY ? OptionalInt.empty() : OptionalInt.of(node);
  }

  /** What {@code GET /v1/placement} would say. */
  private static int shardOf(String workflow, int shards) {
    long hash = 0xcbf29ce484222325L;
    for (byte b : workflow.getBytes(UTF_8)) {
      hash = (hash ^ (b & 0xff)) * 0x100000001b3L;
    }
    hash = (hash ^ (hash >>> 32)) * 0x9e3779b97f4a7c15L;
    return (int) Long.remainderUnsigned(hash ^ (hash >>> 29), shards);
  }
}
