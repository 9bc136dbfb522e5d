package dev.fermata.examples.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.client.Client;
import dev.fermata.client.Transaction;
import dev.fermata.examples.ledger.Sales.Sale;
import dev.fermata.examples.ledger.Site.Part;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The space and a real PostgreSQL come to one outcome, whatever is killed and when. */
class LedgerIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path scratch;

  @AutoClose private static Site site;
  @AutoClose private static Wire wire;
  @AutoClose private static Client client;

  @BeforeAll
  static void start() throws Exception {
    site = new Site(scratch);
    for (var part : Part.values()) {
      site.start(part);
    }
    wire = new Wire(site);
    site.deploy(wire.url());
    client = Client.of(site.nodes());
  }

  @ParameterizedTest
  @EnumSource
  void aKillAtEachStepLeavesOneOutcome(Part victim) throws Exception {
    var item = victim.name();
    var paid =
        named(item, "before-debit", "after-debit", "before-confirm", "after-confirm", "within");
    var unpaid = named(item, "before-release", "after-release");
    var cancelled = named(item, "cancelled-before-debit", "cancelled-after-debit");
    var all = Stream.of(paid, unpaid, cancelled).flatMap(List::stream).toList();
    stock(item, all.size());
    all.forEach(id -> open(id, unpaid.contains(id) ? 9 : 100));
    wire.held.clear();
    wire.gate = new CountDownLatch(1);
    try (var rival = site.db.getDataSource().getConnection();
        var lock = rival.prepareStatement("select from accounts where name = ? for update")) {
      rival.setAutoCommit(false);
      lock.setString(1, item + "-within");
      lock.execute();
      all.forEach(id -> client.start(id, "sell", new Sale(item, id, 10)));
      site.await("each to reach its step", () -> wire.held.size() == all.size() - 1);
      cancelled.forEach(client::cancel);
      site.await(
          "the method to run",
          () -> !hasEnded(item + "-within") && site.count("pg_locks where not granted") > 0);
      assertThat(sales(item + "-%")).containsExactly(item + "-after-confirm");
      site.kill(victim);
    }
    wire.gate.countDown();
    site.start(victim);

    assertThat(paid.stream().map(LedgerIT::outcome)).containsOnly("committed");
    assertThat(unpaid.stream().map(LedgerIT::outcome)).containsOnly("vetoed");
    assertThat(cancelled.stream().map(LedgerIT::outcome)).containsOnly("cancelled");
    assertThat(sales(item + "-%")).containsExactlyInAnyOrderElementsOf(paid);
    assertThat(site.count("accounts where cents = 90 and name like ?", item + "-%"))
        .isEqualTo(paid.size());
    assertThat(inStock(item)).isEqualTo(all.size() - paid.size());
    assertThat(site.count("pg_prepared_xacts")).isZero();
  }

  /**
   * They are more than the pool has connections, and each waits for the confirm of the one before.
   */
  @Test
  void aCrowdOnOneAccountGetsJustWhatItHas() throws Exception {
    var all = IntStream.range(0, 60).mapToObj(i -> "crowd-" + i).toList();
    stock("crowd", 60);
    open("crowd", 400);
    all.forEach(id -> client.start(id, "sell", new Sale("crowd", "crowd", 10)));

    var sold = all.stream().filter(id -> outcome(id).equals("committed")).toList();
    assertThat(sales("crowd")).hasSize(40).containsExactlyInAnyOrderElementsOf(sold);
    assertThat(inStock("crowd")).isEqualTo(20);
    assertThat(client.inspect(sold.get(0)).path("calls").findValuesAsText("kind"))
        .contains("confirm");
    assertThat(site.metrics()).containsPattern("fermata_prepares_ended_total.*confirmed");
  }

  @Test
  void eachStepCanBeRepeatedAndNoneReversed() {
    assertThat(
            site.steps(
                "yes",
                "enter",
                "enter",
                "enter/confirm",
                "enter/confirm",
                "enter",
                "enter/release"))
        .containsExactly(200, 200, 200, 200, 200, 409);
    assertThat(
            site.steps("no", "enter", "enter/release", "enter/release", "enter", "enter/confirm"))
        .containsExactly(200, 200, 200, 410, 409);
    assertThat(site.steps("overtaken", "enter/confirm", "enter/release", "enter"))
        .containsExactly(409, 200, 410);
    assertThat(site.steps("it's", "enter", "enter/release")).containsExactly(400, 400);
    assertThat(Stream.of("yes", "no", "overtaken").map(it -> sales(it).size()))
        .containsExactly(1, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"swallow", "commit", "commitInSql"})
  void aMethodThatSpoilsItsTransactionDoesNotSayYes(String mistake) throws Exception {
    assertThat(site.step(mistake, mistake).statusCode()).isEqualTo(500);
    assertThat(sales(mistake)).isEmpty();
  }

  @Test
  void theRecipeShowsThisCode() throws Exception {
    var folder = Path.of("src/main/java/dev/fermata/examples/ledger");
    var source =
        Files.readString(folder.resolve("Sales.java"))
            + Files.readString(folder.resolve("Ledger.java"));
    var page = Files.readString(Path.of("../../docs/participants.md"));
    var recipe = page.substring(page.indexOf("## Recipe: a ledger"));
    assertThat(Pattern.compile("(?s)```java\n(.*?)```").matcher(recipe).results())
        .hasSize(2)
        .allSatisfy(code -> assertThat(source).containsIgnoringWhitespaces(code.group(1)));
  }

  private static String outcome(String id) {
    site.await("the end of " + id, () -> hasEnded(id));
    var status = client.status(id);
    return status.committed() ? "committed" : status.reason();
  }

  private static boolean hasEnded(String id) {
    var status = client.status(id);
    return !status.running() && status.afterCommit() == null;
  }

  private static List<String> named(String item, String... steps) {
    return Stream.of(steps).map(step -> item + "-" + step).toList();
  }

  private static void stock(String item, int units) {
    client.transact(item, new Transaction().put(Sales.STOCK.at(item), new Sales.Unit(), units));
  }

  private static long inStock(String item) {
    return client.read(Sales.STOCK.at(item)).get(0).count();
  }

  private static void open(String account, int cents) {
    site.db.update("insert into accounts values (?, ?)", account, cents);
  }

  private static List<String> sales(String accounts) {
    return site.db.queryForList(
        "select sale from entries where account like ?", String.class, accounts);
  }
}
