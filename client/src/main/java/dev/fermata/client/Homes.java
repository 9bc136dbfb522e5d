package dev.fermata.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;

/**
 * Which node leads each workflow's home shard, as of one answer to {@code GET /v1/cluster}. Asking
 * that node saves the hop from another node and back. Any node answers any request, so a map that
 * is out of date costs only that hop. {@link Client} keeps such a map by itself; this class is
 * public for programs that bring their own HTTP client.
 */
public final class Homes {
  /** The map that knows no home. */
  public static final Homes UNKNOWN = new Homes(0, List.of());

  /** A reply token begins with this many bytes of the call's key. The workflow's id follows. */
  private static final int TOKEN_KEY_BYTES = 16;

  private final int initialShards;
  private final List<Optional<String>> leaderUrls;

  private Homes(int initialShards, List<Optional<String>> leaderUrls) {
    this.initialShards = initialShards;
    this.leaderUrls = leaderUrls;
  }

  /** Reads the answer to {@code GET /v1/cluster}. Any other JSON gives {@link #UNKNOWN}. */
  public static Homes of(JsonNode cluster) {
    var urls = new HashMap<String, String>();
    cluster.path("nodes").forEach(n -> urls.put(n.path("id").asText(), n.path("http").asText()));
    var leaders = new ArrayList<Optional<String>>();
    for (var shard : cluster.path("shards")) {
      leaders.add(Optional.ofNullable(urls.get(shard.path("leader").textValue())));
    }
    int initial = cluster.path("initialShards").asInt(leaders.size());
    return initial < 1 || initial > leaders.size() ? UNKNOWN : new Homes(initial, leaders);
  }

  /** The URL that the leader of this workflow's home advertises, unless no leader is known. */
  public Optional<String> leaderUrl(String workflow) {
    return leaderUrls.isEmpty() ? Optional.empty() : leaderUrls.get(shardOf(workflow));
  }

  /** Linear hashing, as on the nodes: each shard beyond the initial ones has half of a parent. */
  private int shardOf(String workflow) {
    long hash = 0xcbf29ce484222325L;
    for (byte b : workflow.getBytes(UTF_8)) {
      hash = (hash ^ (b & 0xff)) * 0x100000001b3L;
    }
    hash = (hash ^ (hash >>> 32)) * 0x9e3779b97f4a7c15L;
    int modulus = initialShards * Integer.highestOneBit(leaderUrls.size() / initialShards);
    int shard = (int) Long.remainderUnsigned(hash ^ (hash >>> 29), 2L * modulus);
    return shard < leaderUrls.size() ? shard : shard - modulus;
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
          : Optional.empty();
    } catch (IllegalArgumentException notBase64) {
      return Optional.empty();
    }
  }
}
