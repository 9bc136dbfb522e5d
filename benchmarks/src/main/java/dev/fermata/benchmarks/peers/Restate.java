package dev.fermata.benchmarks.peers;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.stubs.http.ApiPaths;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.history.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Three Restate nodes, and the Node processes that serve their handlers. */
final class Restate implements Peer {
  private static final int NODES = 3;
  private static final int WORKERS = 6;
  private static final String SERVER =
      "node_modules/@restatedev/restate-server-linux-x64/bin/restate-server";
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(30);

  /**
   * Restate asks for its latest version at start, even without telemetry. This proxy address stops
   * that request.
   */
  private static final String NO_WAY_OUT = "HTTPS_PROXY=http://127.0.0.1:1";

  private final List<URI> ingress;
  private final List<URI> admin;
  private final List<URI> fabric;
  private final URI service;

  Restate(int port) throws IOException {
    Servers.requireFree(port, 3 * NODES + 1);
    this.ingress = Servers.urls(port, NODES);
    this.admin = Servers.urls(port + NODES, NODES);
    this.fabric = Servers.urls(port + 2 * NODES, NODES);
    this.service = Servers.urls(port + 3 * NODES, 1).getFirst();
  }

  @Override
  public List<URI> urls() {
    return ingress;
  }

  @Override
  public ApiPaths apiPaths() {
    return new RestatePaths();
  }

  @Override
  public void start(Servers servers, URI stubs) throws IOException {
    PeerFiles.install("node");
    for (int node = 0; node < NODES; node++) {
      var file = servers.folder().resolve("n" + node + ".toml");
      Files.writeString(
          file, Files.readString(PeerFiles.file("restate/node.toml")) + settingsOf(node));
      servers.start(
          "n" + node,
          List.of(
              "env",
              NO_WAY_OUT,
              PeerFiles.file(SERVER).toString(),
              "--no-logo",
              "-c",
              file.toString()));
    }
    servers.start(
        "service",
        PeerFiles.node(
            "restate/service.js",
            "RESTATE_LOGGING=WARN",
            "OPENING_BALANCE=" + Market.PLENTY,
            "WORKERS=" + WORKERS,
            "PORT=" + service.getPort(),
            "STUBS=" + stubs));
    servers.await("Restate", () -> post("/deployments", Map.of("uri", service)).has("id"));
    servers.await("Restate's partitions", () -> query("select count(*) from state").size() == 1);
    ingress.forEach(servers::awaitListening);
  }

  @Override
  public Optional<Map<String, Long>> balances() throws IOException {
    return Optional.of(
        query("select service_key, value_utf8 from state where key = 'balance'")
            .valueStream()
            .collect(
                toMap(
                    row -> row.path("service_key").asText(),
                    row -> row.path("value_utf8").asLong())));
  }

  private String settingsOf(int node) {
    return """
    node-name = "n%s"
    auto-provision = %s
    bind-port = %s
    ingress.bind-address = "%s"
    admin.bind-address = "%s"
    metadata-client.addresses = %s
    """
        .formatted(
            node,
            node == 0,
            fabric.get(node).getPort(),
            ingress.get(node).getAuthority(),
            admin.get(node).getAuthority(),
            Json.write(fabric));
  }

  private JsonNode query(String sql) throws IOException {
    return post("/query", Map.of("query", sql)).path("rows");
  }

  private JsonNode post(String path, Object body) throws IOException {
    var request =
        HttpRequest.newBuilder(admin.getFirst().resolve(path))
            .version(HttpClient.Version.HTTP_1_1)
            .timeout(ADMIN_TIMEOUT)
            .headers("content-type", "application/json", "accept", "application/json")
            .POST(BodyPublishers.ofString(Json.write(body)))
            .build();
    try (var http = HttpClient.newHttpClient()) {
      var response = http.send(request, BodyHandlers.ofString());
      if (response.statusCode() / 100 != 2) {
        throw new IOException("Restate answered %s with %s".formatted(path, response.body()));
      }
      return Json.parse(response.body());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("Interrupted while waiting for Restate.", e);
    }
  }
}
