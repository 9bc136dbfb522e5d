package dev.fermata.cli.durability;

import static dev.fermata.cli.contract.Cli.fermata;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.fermata.cli.backup.Restore;
import dev.fermata.client.Client;
import dev.fermata.client.Credentials;
import dev.fermata.client.Filter;
import dev.fermata.client.Query;
import dev.fermata.client.Status;
import dev.fermata.client.Transaction;
import dev.fermata.core.port.Formats;
import dev.fermata.core.schema.NodeRecord;
import dev.fermata.core.workflow.Conflicts;
import dev.fermata.core.workflow.Program;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Member;
import dev.fermata.node.local.Plan;
import dev.fermata.node.storage.Storage;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Commands;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What each release really stored opens whole, and its workflows go on with no call repeated. The
 * README beside the fixtures says what they hold.
 */
class OldReleasesIT {
  private static final Path FIXTURES = Path.of("src/test/resources/releases");
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final int SHOP_PORT = 15110;
  private static final Set<String> WITH_NAMESPACES = Set.of("5ddb48be", "804cb734", "3235b326");

  private record Call(String workflow, String operation, String key) {}

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path dir;

  private final List<Call> calls = new CopyOnWriteArrayList<>();
  private JsonNode facts;
  private HttpServer shop;
  private LocalCluster cluster;
  private Client client;

  @AfterEach
  void stop() {
    try (var _ = cluster;
        var _ = client) {
      shop.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"d5e6845", "ed741bd2", "c80dc072", "5ddb48be", "804cb734", "3235b326"})
  void aBackupIsRestored(String release) throws IOException {
    openShop(release);
    var restore = Restore.of(FIXTURES.resolve(release).resolve("cluster.backup"));
    cluster = LocalCluster.up(Plan.of(dir).port(0), nodes -> found(restore, nodes));
    client = Client.of(cluster.urls());
    restore.load(client, true, _ -> {});
    restore.finish(client, Map.of());

    expectEverything(release);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ed741bd2", "c80dc072", "5ddb48be", "804cb734", "3235b326"})
  void itsFoldersOpenInPlace(String release) throws IOException {
    unpack(release);

    openInPlace(release);
  }

  /** A state is durable only once it is flushed, so a stop can leave any part of a log to apply. */
  @ParameterizedTest
  @ValueSource(strings = {"ed741bd2", "c80dc072", "5ddb48be", "804cb734", "3235b326"})
  void soDoItsLogsAlone(String release) throws IOException {
    unpack(release);
    List.of("n1", "n2", "n3").forEach(it -> Commands.run("rm", "-r", dir + "/" + it + "/state"));

    openInPlace(release);
  }

  /** Its images are of empty shards, so this build applies all that the release had logged. */
  @ParameterizedTest
  @ValueSource(strings = {"5ddb48be", "804cb734", "3235b326"})
  void itsArchiveIsRestored(String release) throws IOException {
    openShop(release);
    var archive = Files.createDirectory(dir.resolve("archive")).toString();
    Commands.run("tar", "-xzf", FIXTURES + "/" + release + "/archive.tar.gz", "-C", archive);
    var nodes = dir.resolve("nodes");
    assertThat(
            fermata("promote", "file:" + archive, "--never-forced", "--original", "--dir", nodes)
                .fails())
        .contains("an earlier release wrote it");
    var restore =
        fermata("restore", "file:" + archive, "--last-state", "--dir", nodes, "--port", 0);
    cluster = LocalCluster.up(Plan.of(nodes));
    client = Client.of(cluster.urls());
    restore.succeeds();

    expectEverything(release);
  }

  private void unpack(String release) throws IOException {
    openShop(release);
    Commands.run("tar", "-xzf", FIXTURES + "/" + release + "/folders.tar.gz", "-C", dir.toString());
    var file = dir.resolve("cluster.json");
    Files.writeString(file, Files.readString(file).replace("/cluster/", dir + "/"));
  }

  private void openInPlace(String release) throws IOException {
    cluster = LocalCluster.open(dir);
    // Unpacked folders have no marks, like those of rebooted machines. Before 3235b326 they have no
    // token store either, so theirs is new.
    if (!release.equals("3235b326")) {
      assertThatThrownBy(() -> LocalCluster.up(Plan.of(dir)))
          .hasMessageContaining("Run 'fermata unsafe-trust-disk'");
      for (var node : cluster.members()) {
        fermata("unsafe-trust-disk", node.id(), "--yes", "--cluster", node.http()).succeeds();
      }
    }
    cluster = LocalCluster.up(Plan.of(dir));
    client = Client.of(cluster.urls());
    for (var node : cluster.members()) {
      var view = NodeRecord.parseFrom(Storage.peek(Path.of(node.data()), "node")).getView();
      assertThat(Formats.whyTooOld(Formats.OLDEST - 1, view))
          .as("an old build's refusal")
          .isPresent();
    }
    assertThat(client.read(Query.of("late")).count(0)).isEqualTo(100);

    expectEverything(release);
    assertThat(result("dozing")).isEqualTo("awake");
  }

  private void expectEverything(String release) throws IOException {
    assertThat(client.cluster().path("format").asInt()).isEqualTo(Formats.NEWEST);
    expectWhatClientsSaw();
    expectATimerToKeepItsDeadline();
    expectParkedWorkflowsToGoOn();
    expectRewindsToRepeatNothing(release);
    expectAnOwedDeedToPause();
    expectOtherBytesToPause(release);
    if (WITH_NAMESPACES.contains(release)) {
      expectAnExpiredKeyToWaitForAnOperator();
    }
    expectAfterCommitCallsToBeDelivered();
    if (facts.has("changes")) {
      expectTheFeed();
      expectTriggersToGoOn();
    }
    if (WITH_NAMESPACES.contains(release)) {
      expectTheBookingToGoOn();
    }
    if (Set.of("804cb734", "3235b326").contains(release)) {
      expectNoConversationToBuyAtAnotherPrice();
    }
    assertThat(calls).extracting(Call::operation).doesNotContain("quote", "pay");
  }

  private void expectWhatClientsSaw() throws IOException {
    for (var channel : facts.get("tuples").properties()) {
      var rows = client.read(Query.of(channel.getKey())).results().getFirst();
      assertSameJson(rows, channel.getValue());
    }
    for (var old : facts.get("statuses")) {
      var status = client.status(old.get("id").asText());
      assertThat(status.state()).as(status.id()).isEqualTo(old.get("state").asText());
      assertThat(status.position()).isEqualTo(old.path("position").textValue());
      assertThat(status.reason()).isEqualTo(old.path("reason").textValue());
      assertThat(status.rewinds()).isEqualTo(old.get("rewinds").asInt());
      assertThat(status.events()).isEqualTo(old.get("events").asLong());
    }
    assertThat(result("bought")).isEqualTo("old-quote 0 old-pay old-yes at 1");
    assertThat(client.inspect("bought").toString()).contains("old-yes");
  }

  /** The pause and the resume make a worker load the workflow, which then waits as before. */
  private void expectATimerToKeepItsDeadline() {
    var before = deadlineOf("listening");
    client.admin().pause("listening");
    client.admin().resume("listening");
    Await.require("its load", () -> client.status("listening").resumes() > 0);

    var after = deadlineOf("listening");
    assertThat(after).isCloseTo(before, within(Duration.ofSeconds(1)));
  }

  private Instant deadlineOf(String id) {
    return Instant.parse(client.inspect(id).findValue("deadline").asText());
  }

  private void expectParkedWorkflowsToGoOn() {
    List.of("parked", "checkpointed", "held").forEach(this::approve);
    if (facts.at("/statuses/held").has("paused")) {
      assertThat(client.status("held").paused().reason()).isEqualTo("operator");
      client.admin().resume("held");
    }
    client.transact("signal", new Transaction().put("signals", "listening", said("go"), 1));

    assertThat(result("parked")).isEqualTo("old-quote 0 old-pay yes at 1");
    assertThat(result("held")).isEqualTo("old-quote 0 old-pay yes at 1");
    assertThat(result("checkpointed")).isEqualTo("old-quote 3123750 old-pay yes at 1");
    assertThat(result("listening")).isEqualTo("old-quote go");
    assertThat(calls).extracting(Call::operation).doesNotContain("approve");
  }

  /** Some were rewound by the release, and the others are rewound now. */
  private void expectRewindsToRepeatNothing(String release) {
    for (var id : List.of("stale", "stale-checkpointed")) {
      var raise = new Transaction().take("prices", id, Map.of(), 1);
      client.transact("raise-" + id, raise.put("prices", id, Map.of("amount", 2), 1));
    }
    List.of("rewound", "rewound-checkpointed", "stale", "stale-checkpointed")
        .forEach(this::approve);
    // The earlier releases gave a rewound run the replies of the run before it. Under 3235b326 an
    // operator has allowed that, so a further pause is safe but not needed.
    for (var id : List.of("rewound", "rewound-checkpointed")) {
      if (!release.equals("3235b326") || settled(id).running()) {
        waive(id, Conflicts.OVER_A_REPLY);
      }
    }
    waive("stale", Conflicts.OVER_A_CHANGE);
    waive("stale-checkpointed", Conflicts.OVER_A_CHANGE);

    assertThat(result("rewound")).isEqualTo("old-quote 0 old-pay old-yes yes at 2");
    assertThat(result("rewound-checkpointed"))
        .isEqualTo("old-quote 3123750 old-pay old-yes yes at 2");
    assertThat(result("stale")).isEqualTo("old-quote 0 old-pay yes new at 2");
    assertThat(result("stale-checkpointed")).isEqualTo("old-quote 3123750 old-pay yes new at 2");
    assertThat(calls)
        .filteredOn(call -> call.operation.equals("approve"))
        .extracting(Call::workflow)
        .containsExactlyInAnyOrder("stale", "stale-checkpointed");
  }

  private void expectAnOwedDeedToPause() {
    if (facts.at("/statuses/owing").has("paused")) {
      // That release had paused it before its second payment.
      client.admin().resume("owing");
      assertThat(settled("owing").paused().reason()).isEqualTo("conflict");
      return;
    }
    approve("owing");
    assertThat(settled("owing").paused().reason()).isEqualTo("conflict");

    // One waiver each for the changed match, the posted approval and the owed payment, at most.
    for (int waivers = 0; waivers < 3 && settled("owing").running(); waivers++) {
      waive("owing", "Nothing was committed");
    }
    assertThat(result("owing")).isEqualTo("yes");
  }

  private void waive(String id, String why) {
    var status = settled(id);
    assertThat(status.paused()).as("%s", status).isNotNull();
    assertThat(status.paused().reason()).isEqualTo("conflict");
    assertThat(status.paused().detail()).contains(why);
    client.admin().waive(id, status.paused().id());
  }

  /** It keeps the answer that woke it, and goes on under code that makes the old bytes. */
  private void expectOtherBytesToPause(String release) {
    approve("misquoted");
    if (Set.of("d5e6845", "ed741bd2").contains(release)) {
      assertThat(settled("misquoted").paused().reason()).isEqualTo("upgrade");
      client.admin().resume("misquoted");
      assertThat(settled("misquoted").paused().reason()).isEqualTo("upgrade");

      var jar = Program.pack(List.of(Requoted.class)).toByteArray();
      client.admin().deploy(jar, Map.of(), Map.of(), Set.of(), Set.of("misquote"));
      assertThat(client.admin().migrate(List.of("misquoted"), false, false))
          .singleElement()
          .satisfies(it -> assertThat(it.outcome()).as(it.detail()).isEqualTo("migrated"));
    }
    assertThat(result("misquoted")).isEqualTo("yes");
    assertThat(calls).extracting(Call::workflow).doesNotContain("misquoted", "owing");
  }

  private void expectAnExpiredKeyToWaitForAnOperator() {
    Await.require(
        "the parcel to fail, like the letter",
        () -> client.inspect("shipped").at("/afterCommit/failed").asInt() == 2);
    assertThat(calls).extracting(Call::operation).doesNotContain("ship");
  }

  private void expectAfterCommitCallsToBeDelivered() {
    if (facts.at("/statuses/shipped/afterCommit/failed").asInt() > 0) {
      assertThat(calls).extracting(Call::operation).doesNotContain("mail");
      client.admin().resendCalls("shipped", null);
    }
    var ship = new Call("shipped", "ship", facts.get("shipKey").asText());
    Await.require("the parcel, under its old key", () -> calls.contains(ship));
    Await.require("the letter", () -> calls.stream().anyMatch(it -> it.operation.equals("mail")));
  }

  private void expectTheFeed() throws IOException {
    var old = client.changes("stock", null, Duration.ZERO);
    assertSameJson(old.changes(), facts.get("changes"));

    client.transact("restock", new Transaction().put("stock", "i7", Map.of(), 1));
    var last = old.changes().getLast().position();
    assertThat(client.changes("stock", last, PATIENCE).changes())
        .extracting(change -> change.workflow())
        .containsExactly("restock");
  }

  private void expectTriggersToGoOn() {
    assertThat(client.admin().triggers().toString()).contains("yearly", "jobs", "lapse");
    var job =
        facts
            .get("tokens")
            .propertyStream()
            .map(Map.Entry::getKey)
            .filter(id -> id.startsWith("jobs"));
    job.forEach(this::approve);
    var more = new Transaction().put("jobs", "all", Map.of("rounds", 2), 1);
    client.transact("more", more.put("offers", "o", Map.of("until", "2020-01-01T00:00:00Z"), 1));

    Await.require("both jobs", () -> client.read(Query.of("jobs")).count(0) == 0);
    Await.require("the expiry", () -> client.read(Query.of("lapsed")).count(0) == 1);
    assertThat(calls).filteredOn(call -> call.workflow.startsWith("jobs")).hasSize(1);
  }

  private void expectTheBookingToGoOn() {
    try (var buying = Client.of(cluster.urls(), new Credentials(null, null, "buying"))) {
      var inbox = buying.workflows(Filter.running().withLabel("guest", "ann"), 10, null);
      assertThat(inbox.workflows()).extracting(Status::id).containsExactly("booking");
      var rival = buying.transact("rival", new Transaction().take("seats", "show", Map.of(), 1));
      assertThat(rival.reason()).isEqualTo("reserved");

      var repeated = buying.ask("booking", "amend", "first", said("aisle"), PATIENCE);
      assertThat(repeated.orElseThrow().get("text").asText()).isEqualTo("a1 old-authorize aisle");
      buying.ask("booking", "amend", "second", said("vegan"), PATIENCE);
      assertThat(buying.result("booking", String.class)).isEqualTo("a1 old-authorize aisle vegan");
    }
    Await.require("its ending", () -> calls.stream().anyMatch(it -> it.workflow.equals("booking")));
    assertThat(calls)
        .filteredOn(call -> call.workflow.equals("booking"))
        .extracting(Call::operation)
        .containsOnly("capture");
  }

  /** Each was shown a price of 900. The release left two of them in the middle of a rewind. */
  private void expectNoConversationToBuyAtAnotherPrice() {
    try (var talking = Client.of(cluster.urls(), new Credentials(null, null, "talking"))) {
      var prices =
          new Transaction()
              .take("prices", "agreeing-stale", Map.of(), 1)
              .put("prices", "agreeing-stale", Map.of("amount", 90_000), 1)
              .put("prices", "rewinding", Map.of("amount", 900), 1)
              .put("prices", "rewinding-stale", Map.of("amount", 90_000), 1);
      assertThat(talking.transact("prices", prices).committed()).isTrue();
      for (var id : List.of("agreeing", "agreeing-stale")) {
        talking.ask(id, "decide", "too", said("too"), Duration.ZERO);
      }
      talking.admin().resume("conflicting");

      assertThat(talking.result("agreeing", String.class)).isEqualTo("yes too at 900");
      for (var id : List.of("agreeing-stale", "rewinding-stale", "conflicting")) {
        var status = settled(talking, id);
        assertThat(status.paused()).as("%s", status).isNotNull();
        assertThat(status.paused().reason()).as(id).isEqualTo("conflict");
      }
      // Its price is back. A pause is safe too, since its earlier run cannot be replayed.
      var rewinding = settled(talking, "rewinding");
      assertThat(rewinding.running() ? rewinding.paused().reason() : rewinding.result().asText())
          .isIn("yes too at 900", "conflict");
    }
  }

  private void approve(String id) {
    client.reply(facts.get("tokens").get(id).asText(), said("yes"));
  }

  private String result(String id) {
    var status = settled(id);
    assertThat(status.committed()).as("%s", status).isTrue();
    return status.result().asText();
  }

  private Status settled(String id) {
    return settled(client, id);
  }

  private static Status settled(Client client, String id) {
    Await.require(
        id + " to end or pause",
        () -> {
          var status = client.await(id, Duration.ofMillis(200));
          return !status.running() || status.paused() != null;
        });
    return client.status(id);
  }

  private void openShop(String release) throws IOException {
    facts = JSON.readTree(FIXTURES.resolve(release).resolve("facts.json").toFile());
    shop = HttpServer.create(new InetSocketAddress(facts.get("host").asText(), SHOP_PORT), 0);
    shop.createContext("/shop/", this::serve);
    shop.start();
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      var headers = exchange.getRequestHeaders();
      var operation = exchange.getRequestURI().getPath().substring("/shop/".length());
      calls.add(
          new Call(
              headers.getFirst("Fermata-Workflow"),
              operation,
              headers.getFirst("Idempotency-Key")));
      var answer = "{\"text\": \"new\"}".getBytes(UTF_8);
      exchange.sendResponseHeaders(200, answer.length);
      exchange.getResponseBody().write(answer);
    }
  }

  private static Map<String, String> said(String text) {
    return Map.of("text", text);
  }

  private static void assertSameJson(Object value, JsonNode expected) throws IOException {
    assertThat(JSON.readTree(JSON.writeValueAsString(value))).isEqualTo(expected);
  }

  private static String found(Restore restore, LocalCluster nodes) {
    try (var admin = Client.of(nodes.urls())) {
      return restore.bootstrap(admin, nodes.members().stream().map(Member::peer).toList(), 3);
    }
  }
}
