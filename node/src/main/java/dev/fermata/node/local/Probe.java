package dev.fermata.node.local;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.fermata.node.security.Authority;
import dev.fermata.node.security.Role;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** The HTTP requests that a local cluster sends to its nodes while they start. */
final class Probe {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int GET_MILLIS = 3_000;
  private static final int BOOTSTRAP_MILLIS = 60_000;

  private record Response(int status, JsonNode body) {}

  private final Optional<Authority> authority;

  /** One factory is reused, since the JDK keeps connections alive per factory. */
  private final Optional<SSLSocketFactory> tls;

  Probe(Optional<Authority> authority) {
    this.authority = authority;
    this.tls = authority.map(own -> own.trust().getSocketFactory());
  }

  Optional<String> whyNotLive(Member member) {
    var response = ask(member, "/health/live", null);
    return response.status() == 200 ? Optional.empty() : Optional.of(detail(member, response));
  }

  /** Returns why this member does not see a leader for every shard, or empty if it does. */
  Optional<String> whyNoLeader(Member member) {
    var response = ask(member, "/v1/cluster", null);
    var cluster = response.body();
    if (response.status() != 200) {
      return Optional.of(detail(member, response));
    }
    if (cluster.path("shards").isEmpty()) {
      return Optional.of(member.id() + " has not found its cluster");
    }
    return whyNoLeader("the control group", cluster.path("sequencer"))
        .or(
            () ->
                cluster
                    .path("shards")
                    .valueStream()
                    .flatMap(shard -> whyNoLeader("shard " + shard.path("id"), shard).stream())
                    .findFirst());
  }

  private static Optional<String> whyNoLeader(String name, JsonNode group) {
    return group.hasNonNull("leader")
        ? Optional.empty()
        : Optional.of(name + " has no leader; its replicas wait for " + group.path("waiting"));
  }

  /** Bootstraps the cluster, unless an interrupted attempt already has, and returns its id. */
  String bootstrap(ClusterFile clusterFile) {
    var first = clusterFile.nodes().getFirst();
    var known = ask(first, "/v1/cluster", null).body();
    if (known.hasNonNull("id")) {
      return known.path("id").asText();
    }
    var peers = clusterFile.nodes().stream().map(Member::peer).toList();
    var order =
        new HashMap<>(Map.<String, Object>of("peers", peers, "replicas", clusterFile.replicas()));
    order.computeIfAbsent("shards", _ -> clusterFile.shards());
    var response = ask(first, "/v1/admin/founding", order);
    if (response.status() != 200) {
      throw new IllegalStateException("Cannot bootstrap the cluster. " + detail(first, response));
    }
    return response.body().path("id").asText();
  }

  private static String detail(Member member, Response response) {
    return member.id() + ": " + response.body().path("detail").asText();
  }

  /** Sends a request. The JDK's {@code HttpClient} would add 0.3 s to every {@code fermata up}. */
  private Response ask(Member member, String path, @Nullable Object posted) {
    try {
      var url = URI.create(member.http() + path).toURL();
      var http = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
      if (http instanceof HttpsURLConnection https) {
        https.setSSLSocketFactory(tls.orElseThrow());
        var token = authority.orElseThrow().token(Role.ADMIN, "up", Duration.ofMinutes(5));
        https.setRequestProperty("Authorization", "Bearer " + token);
      }
      http.setConnectTimeout(GET_MILLIS);
      http.setReadTimeout(posted == null ? GET_MILLIS : BOOTSTRAP_MILLIS);
      if (posted != null) {
        http.setDoOutput(true);
        http.setRequestProperty("Content-Type", "application/json");
        JSON.writeValue(http.getOutputStream(), posted);
      }
      int status = http.getResponseCode();
      try (var body = status < 400 ? http.getInputStream() : http.getErrorStream()) {
        return new Response(status, body == null ? JSON.missingNode() : JSON.readTree(body));
      }
    } catch (IOException e) {
      return new Response(0, JSON.createObjectNode().put("detail", e.getMessage()));
    }
  }
}
