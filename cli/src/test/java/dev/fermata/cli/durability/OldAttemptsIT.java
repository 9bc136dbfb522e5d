package dev.fermata.cli.durability;

import static dev.fermata.cli.contract.Cli.fermata;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.fermata.client.Client;
import dev.fermata.client.Filter;
import dev.fermata.client.Query;
import dev.fermata.client.Status;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Plan;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Commands;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Triggers that a release has really stored amid their attempts go on, and know of their deeds. */
class OldAttemptsIT {
  private static final Path FIXTURE = Path.of("src/test/resources/releases/5ddb48be-attempts");
  private static final String HOST = "127.77.9.2";
  private static final String URL = "http://" + HOST + ":15100";
  private static final ObjectMapper JSON = new ObjectMapper();

  private record Payment(String job, String key) {}

  private final List<Payment> payments = new CopyOnWriteArrayList<>();

  @Test
  void theyGoOnAfterAnUpgradeInPlace(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws IOException {
    Commands.run("tar", "-xzf", FIXTURE + "/folders.tar.gz", "-C", dir.toString());
    var file = dir.resolve("cluster.json");
    Files.writeString(file, Files.readString(file).replace("/cluster/", dir + "/"));
    var shop = HttpServer.create(new InetSocketAddress(HOST, 15110), 0);
    shop.createContext("/", this::sayYes);
    shop.start();
    try (var cluster = LocalCluster.up(Plan.of(dir));
        var client = Client.of(cluster.urls())) {
      expectThemToGoOn(client, JSON.readTree(FIXTURE.resolve("facts.json").toFile()));
    } finally {
      shop.stop(0);
    }
  }

  private void expectThemToGoOn(Client client, JsonNode facts) {
    facts.get("tokens").forEach(token -> client.reply(token.asText(), Map.of("yes", true)));
    Await.require(
        "all that is safe", () -> jobs(client).size() == 4 && withheld(client).size() == 3);

    assertThat(jobs(client))
        .containsExactlyInAnyOrder("failed-keyed", "failed-once", "before-once", "paused");
    assertThat(payments).isEmpty();

    // That release did not store whether it had withdrawn this key.
    var keyed = facts.at("/keys/failed-keyed").asText();
    client.admin().resume(withholding(client, keyed));
    client.admin().resume(facts.at("/workflows/paused").asText());
    for (var job : List.of("failed-once", "before-once")) {
      var key = facts.get("keys").get(job).asText();
      var id = withholding(client, key);
      fermata("answer", id, "{\"yes\": true}", "--call", key, "--cluster", URL).succeeds();
      client.admin().resume(id);
    }
    Await.require("each job, once", () -> committed(client, "jobs") == 6);
    Await.require("later times", () -> committed(client, "often") > 1);

    assertThat(jobs(client)).isEmpty();
    assertThat(payments).containsExactly(new Payment("failed-keyed", keyed));
    assertThat(client.status(facts.at("/workflows/scheduled").asText()).committed()).isTrue();
  }

  private static List<String> jobs(Client client) {
    return client.read(Query.of("jobs")).results().getFirst().stream().map(it -> it.key()).toList();
  }

  private static List<Status> withheld(Client client) {
    return client.workflows(Filter.running(), 100, null).workflows().stream()
        .map(it -> client.status(it.id()))
        .filter(it -> it.paused() != null && it.paused().reason().equals("already-sent"))
        .toList();
  }

  private static String withholding(Client client, String key) {
    var run =
        withheld(client).stream().filter(it -> it.paused().detail().contains(key)).findFirst();
    return run.orElseThrow().id();
  }

  private static long committed(Client client, String trigger) {
    return client
        .admin()
        .triggers()
        .valueStream()
        .filter(it -> it.get("name").asText().equals(trigger))
        .mapToLong(it -> it.get("committed").asLong())
        .sum();
  }

  private void sayYes(HttpExchange exchange) throws IOException {
    try (exchange) {
      var job = JSON.readTree(exchange.getRequestBody()).get("name").asText();
      if (exchange.getRequestURI().getPath().equals("/pay")) {
        payments.add(new Payment(job, exchange.getRequestHeaders().getFirst("Idempotency-Key")));
      }
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write("{\"yes\": true}".getBytes(UTF_8));
    }
  }
}
