package dev.fermata.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;

/**
 * Which node leads each workflow's home shard, as of one answer to {@code GET /v1/map}. Asking that
 * node saves the hop from another node and back. Any node answers any request, so a map that is out
 * of date costs only that hop. {@link Client} keeps such a map by itself; this class is public for
 * programs that bring their own HTTP client.
 */
public final class Homes {
  /** The map that knows no home. */
  public static final Homes UNKNOWN = new Homes(0, List.of());

  /** A reply token begins with this many bytes of the call's key. The workflow's id follows. */
  private static final int TOKEN_KEY_BYTES = 16;

  /** A namespace may stand before that id, and ends with this. It has no say in the home. */
  private static final char END_OF_NAMESPACE = 0x0f;

  private record Shard(Optional<String> leaderUrl, List<String> urls) {}

  private final int initialShards;
  private final List<Shard> shards;

  private Homes(int initialShards, List<Shard> shards) {
    this.initialShards = initialShards;
    this.shards = shards;
  }

  /** Reads the answer to {@code GET /v1/map}. Any other JSON gives {@link #UNKNOWN}. */
  public static Homes of(JsonNode cluster) {
    var urls = new HashMap<String, String>();
    cluster.path("nodes").forEach(n -> urls.put(n.path("id").asText(), n.path("http").asText()));
    var shards = new ArrayList<Shard>();
    for (var shard : cluster.path("shards")) {
      var leader = Optional.ofNullable(urls.get(shard.path("leader").textValue()));
      var replicas = new LinkedHashSet<String>();
      leader.ifPresent(replicas::add);
      shard
          .path("replicas")
          .forEach(id -> Optional.ofNullable(urls.get(id.asText())).ifPresent(replicas::add));
      shards.add(new Shard(leader, List.copyOf(replicas)));
    }
    int initial = cluster.path("initialShards").asInt(shards.size());
    return initial < 1 || initial > shards.size() ? UNKNOWN : new Homes(initial, shards);
  }

  /** The URL that the leader of this workflow's home advertises, unless no leader is known. */
  public Optional<String> leaderUrl(String workflow) {
    return shards.isEmpty() ? Optional.empty() : shards.get(shardOf(workflow)).leaderUrl();
  }

  /**
   * The URLs of the replicas of this workflow's home, its leader's first. When the leader fails,
   * one of the others is elected, so they are better to ask than any other node.
   */
  public List<String> replicaUrls(String workflow) {
    return shards.isEmpty() ? List.of() : shards.get(shardOf(workflow)).urls();
  }

  /** Linear hashing, as on the nodes: each shard beyond the initial ones has half of a parent. */
  private int shardOf(String workflow) {
    long hash = 0xcbf29ce484222325L;
    for (byte b : workflow.getBytes(UTF_8)) {
      hash = (hash ^ (b & 0xff)) * 0x100000001b3L;
    }
    hash = (hash ^ (hash >>> 32)) * 0x9e3779b97f4a7c15L;
    int modulus = initialShards * Integer.highestOneBit(shards.size() / initialShards);
    int shard = (int) Long.remainderUnsigned(hash ^ (hash >>> 29), 2L * modulus);
    return shard < shards.size() ? shard : shard - modulus;
  }

  /**
   * The id of the workflow that a reply token names. Only a node can tell whether it is genuine.
   */
  public static Optional<String> workflowOf(String token) {
    try {
      var bytes = Base64.getUrlDecoder().decode(token);
      int length = bytes.length - TOKEN_KEY_BYTES;
      return length > 0
          ? Optional.of(new String(bytes, TOKEN_KEY_BYTES, length, UTF_8))
              .map(id -> id.substring(id.indexOf(END_OF_NAMESPACE) + 1))
          : Optional.empty();
    } catch (IllegalArgumentException notBase64) {
      return Optional.empty();
    }
  }
}
