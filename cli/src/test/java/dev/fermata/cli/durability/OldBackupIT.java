package dev.fermata.cli.durability;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.cli.backup.Backup;
import dev.fermata.cli.backup.BackupFile;
import dev.fermata.cli.backup.Restore;
import dev.fermata.client.Client;
import dev.fermata.client.Filter;
import dev.fermata.client.Query;
import dev.fermata.client.Transaction;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Member;
import dev.fermata.node.local.Plan;
import dev.fermata.verification.driver.Await;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A backup from commit d5e6845 restores, and its workflows go on. Its folder says what it holds.
 */
class OldBackupIT {
  private static final Path FOLDER = Path.of("src/test/resources/releases/d5e6845-busy");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path scratch;

  private static Services services;
  private static LocalCluster cluster;
  private static Client client;

  @BeforeAll
  static void restore() throws IOException {
    services =
        new Services(
            _ ->
                "{'ref': 'new', 'ok': true, 'approved': true, 'amount': 200, 'terms': '', 'text': ''}");
    var restore = Restore.of(FOLDER.resolve("cluster.backup"));
    cluster = LocalCluster.up(Plan.of(scratch.resolve("new")).port(0), it -> found(restore, it));
    client = Client.of(cluster.urls());
    restore.load(client, true, _ -> {});
    var names = restore.manifest().getServicesMap().keySet();
    restore.finish(client, names.stream().collect(toMap(name -> name, services::url)));
  }

  @AfterAll
  static void stop() {
    try (var _ = services;
        var _ = cluster;
        var _ = client) {
      System.out.println(services.calls.size() + " calls were sent after the restore");
    }
  }

  @Test
  void finishedWorkflowsKeepTheirOutcomesAndHistories() {
    assertThat(client.status("committed").result().path("amount").asInt()).isEqualTo(200);
    assertThat(client.status("rejected").reason()).isEqualTo("rejected");
    assertThat(client.status("huge").result().asLong()).isEqualTo(20_000_000);
    assertThat(client.inspect("committed").toString()).contains("old-credit");
    var input = Map.of("calls", 20, "bytes", 1_000_000, "park", false);
    assertThat(client.start("huge", "gather", input).committed()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"parked, 2", "wide, 40", "checkpointed, 2"})
  void aParkedPurchaseGoesOnWithItsRecordedAnswers(String id, int quotes) throws IOException {
    var tokens = new Properties();
    try (var in = Files.newInputStream(FOLDER.resolve("tokens.properties"))) {
      tokens.load(in);
    }
    client.reply(tokens.getProperty(id), Map.of("ref", "late", "approved", true));

    var order = client.await(id).result();
    assertThat(order.path("approval").asText()).isEqualTo("late");
    assertThat(order.path("quotes")).hasSize(quotes).allMatch(it -> it.asText().startsWith("old"));
    assertThat(services.calls).noneMatch(call -> call.startsWith(id + " "));
  }

  @Test
  void aCallThatWasInFlightIsSentAgain() {
    assertThat(client.await("calling").result().path("credit").asText()).isEqualTo("new");
  }

  @Test
  void workflowsThatWaitForTuplesAndTimersWake() {
    assertThat(client.await("dozing").committed()).isTrue();
    signal("blocked");
    assertThat(client.await("blocked").result().asLong()).isEqualTo(3_000_000);
    assertThat(services.calls).doesNotContain("blocked /docs/fetch");
  }

  /** That release wrote its 10.50 as 10.5, so today's rules derive another key for its call. */
  @Test
  void oneWhoseRequestWouldChangeIsPausedAndSendsNothing() {
    signal("priced");

    Await.require("its pause", () -> client.status("priced").paused() != null);
    assertThat(client.status("priced").paused().reason()).isEqualTo("upgrade");
    assertThat(client.status("priced").paused().detail()).contains("event 0", "call(quote)");
    assertThat(services.calls).noneMatch(call -> call.startsWith("priced "));
  }

  @Test
  void thePurchasesThatWereUnderWayEndAndTheBooksBalance() {
    var running = new Filter("running", null, "busy");
    Await.require("the purchases", () -> client.list(running, null).path("workflows").isEmpty());

    var books = client.read(Query.of("stock"), Query.of("escrow"), Query.of("orders"));
    var orders = books.results().get(2);
    assertThat(orders).hasSizeGreaterThan(10).allMatch(order -> order.count() == 1);
    assertThat(books.count(0)).isEqualTo(10_000L - orders.size());
    assertThat(books.count(1)).isEqualTo(10_000_000L - 200L * orders.size());
  }

  @Test
  void theLargeRecordIsStoredInPartsFromThenOn() throws IOException {
    var second = scratch.resolve("second.backup");
    var largestPiece = new LongAccumulator(Math::max, 0);
    Backup.take(client, second, largestPiece::accumulate);
    BackupFile.verify(second);
    assertThat(largestPiece.get()).isLessThan(2 << 20);
  }

  private static void signal(String id) {
    client.transact("signal-" + id, new Transaction().put("signals", id, Map.of("name", id), 1));
  }

  private static String found(Restore restore, LocalCluster nodes) {
    try (var admin = Client.of(nodes.urls())) {
      return restore.bootstrap(admin, nodes.members().stream().map(Member::peer).toList(), 3);
    }
  }
}
