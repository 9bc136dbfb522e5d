package dev.fermata.examples.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.client.Client;
import dev.fermata.client.Transaction;
import dev.fermata.examples.ledger.Sales.Sale;
import dev.fermata.examples.ledger.Site.Part;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Nothing that the application has said is lost when a synchronous standby takes over. */
class StandbyIT {
  private static final int ACCOUNTS = 4;
  private static final int CENTS = 300;
  private static final int STOCK = 1_000;
  private static final String WAITING = "pg_stat_activity where wait_event = 'SyncRep'";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path scratch;

  @AutoClose private Site site;

  private final List<String> sales = new ArrayList<>();

  @BeforeEach
  void start() throws Exception {
    site = new Site(scratch);
    site.start(Part.APPLICATION);
    site.addStandby();
  }

  @Test
  void noStepSucceedsOnWhatOnlyThePrimaryHas() throws Exception {
    for (var call : List.of("kept", "dropped")) {
      assertThat(site.steps(call, "enter")).containsExactly(200);
    }
    site.cutStandbyOff();
    for (int attempt = 0; attempt < 3; attempt++) {
      if (attempt == 2) {
        restart(Part.DATABASE);
        restart(Part.APPLICATION);
      }
      assertThat(impatiently("enter", "new")).isIn(500, 503);
      assertThat(impatiently("hasty", "hasty")).isIn(500, 503);
      assertThat(impatiently("enter/confirm", "kept")).isIn(500, 503);
      assertThat(impatiently("enter/release", "dropped")).isIn(500, 503);
      assertThat(impatiently("enter/release", "unseen")).isIn(500, 503);
    }
    site.failOver();

    assertThat(site.steps("new", "enter", "enter/confirm")).containsExactly(200, 200);
    assertThat(site.steps("kept", "enter/confirm")).containsExactly(200);
    assertThat(site.steps("dropped", "enter/release")).containsExactly(200);
    assertThat(site.db.queryForList("select account from entries", String.class))
        .containsExactlyInAnyOrder("new", "kept");
    assertThat(site.count("pg_prepared_xacts")).isZero();
  }

  @Test
  void theBooksAgreeAfterCutsFailoversAndRestarts() throws Exception {
    site.start(Part.NODES);
    site.deploy(site.applicationUrl() + "/fermata/ledger");
    site.db.update("insert into accounts select 'a' || generate_series(1, ?), ?", ACCOUNTS, CENTS);
    try (var client = Client.of(site.nodes())) {
      var stock = Sales.STOCK.at("item");
      client.transact("delivery", new Transaction().put(stock, new Sales.Unit(), STOCK));
      for (var victim : Part.values()) {
        int before = debited().size();
        trade(client);
        site.await("a sale", () -> debited().size() > before);
        site.cutStandbyOff();
        trade(client);
        site.await("a wait for the standby", () -> site.count(WAITING) > 0);
        restart(victim);
        Thread.sleep(3_000); // Steps are repeated meanwhile.
        site.failOver();
        site.addStandby();
        site.await("all sales", () -> sales.stream().allMatch(id -> isSettled(client, id)));
      }

      var sold = sales.stream().filter(id -> client.status(id).committed()).toList();
      assertThat(debited()).containsExactlyInAnyOrderElementsOf(sold);
      assertThat(client.read(stock).get(0).count()).isEqualTo(STOCK - sold.size());
      var balanced =
          "accounts a where cents + (select coalesce(sum(cents), 0) from entries where account = a.name) = ?";
      assertThat(site.count(balanced, CENTS)).isEqualTo(ACCOUNTS);
      assertThat(site.count("entries where sale = 'deposit'")).isPositive();
      assertThat(site.count("pg_prepared_xacts")).isZero();
    }
  }

  /** Each fifth sale is dearer than any account can pay. A deposit may fail with its database. */
  private void trade(Client client) {
    for (int i = 0; i < 30; i++) {
      var account = "a" + (1 + i % ACCOUNTS);
      var id = "sale-" + sales.size();
      sales.add(id);
      client.start(id, "sell", new Sale("item", account, i % 5 == 0 ? 10 * CENTS : 2));
      var unused = Counter.depositAt(site, account);
    }
  }

  /** An outage that outlasts a vote pauses its sale, which must then have left nothing either. */
  private static boolean isSettled(Client client, String id) {
    var status = client.status(id);
    return (!status.running() || status.paused() != null) && status.afterCommit() == null;
  }

  private List<String> debited() {
    return site.db.queryForList("select sale from entries where sale <> 'deposit'", String.class);
  }

  private void restart(Part part) throws Exception {
    site.kill(part);
    site.start(part);
  }

  /** Cancels each wait for the standby, as a timeout would. PostgreSQL then reports success. */
  private int impatiently(String operation, String call) throws Exception {
    var response = new FutureTask<>(() -> site.step(operation, call));
    new Thread(response).start();
    site.await(
        operation,
        () -> {
          site.db.execute("select pg_cancel_backend(pid) from " + WAITING);
          return response.isDone();
        });
    return response.get().statusCode();
  }
}
