package dev.fermata.cli.durability;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import dev.fermata.client.Client;
import dev.fermata.client.Query;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Traffic;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The example keeps PostgreSQL in step with live purchases, while everything is killed in turn. */
class PostgresMirrorIT {
  private static final Path JAR = Path.of("../examples/postgres-mirror/target/postgres-mirror.jar");
  private static final Traffic PURCHASES = new Traffic(50, 0.99, 0.8, 3, 3, 0, 2, 0.2, 5, 5, 16, 0);

  /** A change that is lost or applied twice leaves a wrong count in either, for ever. */
  private static final List<String> CHANNELS = List.of("stock", "orders");

  private static final ObjectMapper JSON = new ObjectMapper();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path scratch;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path database;

  private final List<Process> mirrors = new ArrayList<>();
  private volatile String namespace = "north";

  @AfterEach
  void killMirrors() {
    mirrors.forEach(mirror -> mirror.destroyForcibly().onExit().join());
    mirrors.clear();
  }

  @Test
  void everyChangeIsAppliedExactlyOnce() throws IOException, SQLException {
    try (var postgres = new Postgres(database);
        var shop = new Shop(scratch, PURCHASES);
        var client = Client.of(shop.rig.processes().cluster().urls())) {
      var nodes = shop.rig.processes();
      var urls = nodes.cluster().urls();
      shop.tradeSome();
      startMirrors(postgres, urls);
      awaitMirrors(postgres, client);

      for (var node : nodes.ids()) {
        killMirrors();
        startMirrors(postgres, urls);
        nodes.kill(node);
        awaitMirrors(postgres, client);
        nodes.restart(node);
        postgres.crashAndRestart();
        awaitMirrors(postgres, client);
        Await.require(
            node + " to be ready",
            () -> RollingRestartIT.isReady(nodes.cluster().member(node).http()));
      }

      // They read across a split both live and from behind it, and two follow each channel at once.
      Await.require("five shards", () -> client.admin().reshard(5) == 5);
      killMirrors();
      shop.tradeSome();
      Await.require("six shards", () -> client.admin().reshard(6) == 6);
      startMirrors(postgres, urls);
      startMirrors(postgres, urls);
      awaitMirrors(postgres, client);
      shop.tradeSome();
      shop.end();
      for (var channel : CHANNELS) {
        compare(postgres, client, channel);
      }
      assertThat(mirrors).allMatch(Process::isAlive);
      // A second snapshot would have hidden any mistake before it.
      assertThat(Files.readAllLines(log())).filteredOn(it -> it.startsWith("Loaded")).hasSize(2);
    }
  }

  /** The node is a stand-in, since a real snapshot takes long to expire. */
  @Test
  void aSnapshotThatExpiresIsLoadedAgain() throws IOException, SQLException {
    var reads = new AtomicInteger();
    var node = standInForANode();
    node.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          var path = exchange.getRequestURI().getPath();
          boolean expired = path.equals("/v1/reads") && reads.incrementAndGet() <= CHANNELS.size();
          var body = "{\"position\": \"b\", \"results\": [[]]}".getBytes(UTF_8);
          exchange.sendResponseHeaders(
              expired ? 410 : path.equals("/v1/changes") ? 503 : 200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    node.start();
    try (var postgres = new Postgres(database)) {
      startMirrors(postgres, List.of("http://127.0.0.1:" + node.getAddress().getPort()));
      CHANNELS.forEach(channel -> awaitPosition(postgres, channel, "a"));
    } finally {
      node.stop(0);
    }
  }

  /** A lock stands in for a machine that has lost its power: either way, nothing comes back. */
  @Test
  void aStatementThatGetsNoAnswerIsGivenUp() throws IOException, SQLException {
    try (var postgres = new Postgres(database);
        var connection = DriverManager.getConnection(postgres.url());
        var statement = connection.createStatement()) {
      statement.execute("SELECT pg_advisory_lock(hashtext('fermata_tuples'))");
      startMirrors(postgres, List.of("http://127.0.0.1:1"));

      Await.require(
          "the mirror to give its statement up",
          () -> contentOf(log().toFile()).contains("PostgreSQL does not answer"));
      assertThat(mirrors).allMatch(Process::isAlive);
    }
  }

  /** A lock holds the first mirrors inside their transactions until they have been frozen. */
  @Test
  void aMirrorThatFreezesInATransactionIsOvertaken() throws Exception {
    var serving = new AtomicBoolean();
    var node = standInForANode();
    node.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          boolean answers = serving.get() && exchange.getRequestURI().getPath().equals("/v1/reads");
          var body = "{\"position\": \"b\", \"results\": [[]]}".getBytes(UTF_8);
          exchange.sendResponseHeaders(answers ? 200 : 503, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    node.start();
    var urls = List.of("http://127.0.0.1:" + node.getAddress().getPort());
    try (var postgres = new Postgres(database);
        var connection = DriverManager.getConnection(postgres.url());
        var statement = connection.createStatement()) {
      startMirrors(postgres, urls);
      awaitRowForEachChannel(postgres, "SELECT channel FROM fermata_positions");
      connection.setAutoCommit(false);
      statement.execute("LOCK TABLE fermata_tuples");
      serving.set(true);
      awaitRowForEachChannel(postgres, "SELECT pid FROM pg_locks WHERE NOT granted");
      for (var mirror : mirrors) {
        var freeze = new ProcessBuilder("sh", "-c", "kill -STOP " + mirror.pid());
        assertThat(freeze.start().waitFor()).isZero();
      }
      connection.commit();

      startMirrors(postgres, urls);
      CHANNELS.forEach(channel -> awaitPosition(postgres, channel, "a"));
      killMirrors();
    } finally {
      node.stop(0);
    }
  }

  /** A database that takes no writes stands in for a standby that is promoted later. */
  @Test
  void aDatabaseThatIsReadOnlyForAWhileIsWaitedFor() throws IOException, SQLException {
    try (var postgres = new Postgres(database);
        var connection = DriverManager.getConnection(postgres.url());
        var statement = connection.createStatement()) {
      statement.execute("ALTER DATABASE postgres SET default_transaction_read_only = on");
      startMirrors(postgres, List.of("http://127.0.0.1:1"));
      Await.require("a mirror to be refused", () -> !contentOf(log().toFile()).isEmpty());
      statement.execute("ALTER DATABASE postgres RESET default_transaction_read_only");

      awaitRowForEachChannel(postgres, "SELECT channel FROM fermata_positions");
      assertThat(mirrors).allMatch(Process::isAlive);
    }
  }

  /** Each mirror gets 120 MB, and has a heap of 64. */
  @Test
  void aSnapshotMayBeLargerThanTheHeap() throws IOException, SQLException {
    var node = standInForANode();
    node.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(503, -1);
          exchange.close();
        });
    node.createContext(
        "/v1/reads",
        exchange -> {
          int number = JSON.readTree(exchange.getRequestBody()).path("after").asInt();
          var page = JSON.createObjectNode().put("position", "b");
          page.put("next", number == 119 ? null : "" + (number + 1));
          var rows = page.putArray("results").addArray();
          for (int i = 0; i < 50; i++) {
            var row = rows.addObject().put("key", number + "-" + i).put("count", 1);
            row.putObject("tuple").put("text", "x".repeat(20_000));
          }
          exchange.sendResponseHeaders(200, 0);
          JSON.writeValue(exchange.getResponseBody(), page);
        });
    node.start();
    try (var postgres = new Postgres(database)) {
      startMirrors(postgres, List.of("http://127.0.0.1:" + node.getAddress().getPort()));

      CHANNELS.forEach(channel -> awaitPosition(postgres, channel, "a"));
      assertThat(postgres.query("SELECT count(*) FROM fermata_tuples")).containsExactly("12000");
    } finally {
      node.stop(0);
    }
  }

  @Test
  void aTableThatWasDroppedIsMadeAgain() throws IOException, SQLException {
    try (var postgres = new Postgres(database);
        var connection = DriverManager.getConnection(postgres.url());
        var statement = connection.createStatement()) {
      startMirrors(postgres, List.of("http://127.0.0.1:1"));
      awaitRowForEachChannel(postgres, "SELECT channel FROM fermata_positions");
      killMirrors();
      statement.execute("DROP TABLE fermata_positions");

      startMirrors(postgres, List.of("http://127.0.0.1:1"));
      awaitRowForEachChannel(postgres, "SELECT channel FROM fermata_positions");
    }
  }

  /** The tables are those of a release that stored no namespace, and so may have mixed two. */
  @Test
  void aChannelsRowsBelongToOneNamespace() throws IOException, SQLException {
    var node = standInForANode();
    serve(node, "/v1/reads", () -> "{\"position\": \"c\", \"results\": [[]]}");
    serve(node, "/v1/changes", () -> "{\"changes\": [], \"next\": \"d\"}");
    node.start();
    var urls = List.of("http://127.0.0.1:" + node.getAddress().getPort());
    try (var postgres = new Postgres(database);
        var connection = DriverManager.getConnection(postgres.url());
        var statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE TABLE fermata_positions (channel text PRIMARY KEY, position text NOT NULL);
          CREATE TABLE fermata_tuples (channel text, key text, tuple jsonb, count bigint);
          CREATE INDEX fermata_tuples_by_key ON fermata_tuples (channel, key, jsonb_hash(tuple));
          INSERT INTO fermata_positions VALUES ('orders', 'b');
          INSERT INTO fermata_tuples VALUES ('orders', 'of another team', '{}', 1)
          """);
      startMirrors(postgres, urls);
      CHANNELS.forEach(channel -> awaitPosition(postgres, channel, "c"));
      assertThat(postgres.query("SELECT key FROM fermata_tuples")).isEmpty();
      killMirrors();

      namespace = "south";
      startMirrors(postgres, urls);

      Await.require("their refusal", () -> mirrors.stream().noneMatch(Process::isAlive));
      assertThat(contentOf(log().toFile())).contains("another namespace than 'south'");
    } finally {
      node.stop(0);
    }
  }

  @Test
  void aLockThatTimesOutIsTriedAgain() throws IOException, SQLException {
    try (var postgres = new Postgres(database);
        var connection = DriverManager.getConnection(postgres.url());
        var statement = connection.createStatement()) {
      statement.execute("ALTER DATABASE postgres SET lock_timeout = 100");
      statement.execute("SELECT pg_advisory_lock(hashtext('fermata_tuples'))");
      startMirrors(postgres, List.of("http://127.0.0.1:1"));
      Await.require("a timeout", () -> contentOf(log().toFile()).contains("lock timeout"));
      statement.execute("SELECT pg_advisory_unlock_all()");

      awaitRowForEachChannel(postgres, "SELECT channel FROM fermata_positions");
      assertThat(mirrors).allMatch(Process::isAlive);
    }
  }

  private HttpServer standInForANode() throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    serve(node, "/v1/namespace", () -> "{\"name\": \"" + namespace + "\"}");
    return node;
  }

  private static void serve(HttpServer node, String path, Supplier<String> json) {
    node.createContext(
        path,
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(json.get().getBytes(UTF_8));
          exchange.close();
        });
  }

  private static void awaitRowForEachChannel(Postgres postgres, String sql) {
    Await.require(
        "the rows of " + sql,
        () -> {
          try {
            return postgres.query(sql).size() == CHANNELS.size();
          } catch (SQLException _) {
            return false; // The table is not there yet.
          }
        });
  }

  private void compare(Postgres postgres, Client client, String channel)
      throws IOException, SQLException {
    // A poll that finds nothing ends after 20 s, so it waits for the last change and not for now.
    var last = "";
    String after = null;
    for (boolean more = true; more; ) {
      var page = client.changes(channel, after, Duration.ZERO);
      more = !page.changes().isEmpty();
      last = more ? page.changes().getLast().position() : last;
      after = page.next();
    }
    awaitPosition(postgres, channel, last);
    var mirrored = new ArrayList<JsonNode>();
    var sql =
        "SELECT to_jsonb(t) - 'channel' FROM fermata_tuples t WHERE channel = '" + channel + "'";
    for (var row : postgres.query(sql)) {
      mirrored.add(JSON.readTree(row));
    }
    var committed = new ArrayList<JsonNode>();
    for (var row : client.read(Query.of(channel)).results().getFirst()) {
      committed.add(JSON.readTree(JSON.writeValueAsString(row)));
    }
    assertThat(mirrored).hasSizeGreaterThan(10).containsExactlyInAnyOrderElementsOf(committed);
  }

  /** Purchases go on, so each mirror soon gets a page that ends after this moment. */
  private static void awaitMirrors(Postgres postgres, Client client) {
    var now = client.read().position();
    CHANNELS.forEach(channel -> awaitPosition(postgres, channel, now));
  }

  private static void awaitPosition(Postgres postgres, String channel, String position) {
    Await.require(
        "the mirror of " + channel + " to pass " + position,
        () -> {
          try {
            return postgres
                .query("SELECT position FROM fermata_positions WHERE channel = '" + channel + "'")
                .stream()
                .anyMatch(reached -> reached.compareTo(position) > 0);
          } catch (SQLException _) {
            return false; // The table is not there yet.
          }
        });
  }

  private void startMirrors(Postgres postgres, List<String> urls) throws IOException {
    var java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    for (var channel : CHANNELS) {
      var command = new ArrayList<>(List.of(java, "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
      command.addAll(List.of("-Xmx64m", "-jar", JAR.toString(), channel, postgres.url()));
      command.addAll(urls);
      mirrors.add(
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()))
              .start());
    }
  }

  private Path log() {
    return scratch.resolve("mirrors.log");
  }
}
