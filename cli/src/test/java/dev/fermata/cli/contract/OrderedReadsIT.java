package dev.fermata.cli.contract;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channels;
import dev.fermata.api.Copies;
import dev.fermata.api.Is;
import dev.fermata.client.Client;
import dev.fermata.client.Query;
import dev.fermata.client.Transaction;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.ExtendWith;

/** Ranges, orders and look-ups through HTTP, the client and the command. */
@ExtendWith(Rig.Shared.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OrderedReadsIT {
  record Order(int number, Instant placed, String ref) {}

  record Band(int atLeast, int atMost) {}

  record Rule(Band band) {}

  private static final Channels<Order> ORDERS = Channels.named("ordered", Order.class);
  private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");
  private static final int COUNT = 4_000;

  private final Rig rig;
  @AutoClose private final Client client;

  OrderedReadsIT(Rig rig) {
    this.rig = rig;
    this.client = Client.of(rig.cluster.urls());
  }

  @BeforeAll
  void fill() {
    var puts = new Transaction();
    for (int n = 0; n < COUNT; n++) {
      var order = new Order(n, NOON.plusMillis(250L * n), "r" + n);
      puts = puts.put(ORDERS.at(n % 2 == 0 ? "large" : "b" + n % 50), order, 1);
    }
    client.transact("ordered", puts);
  }

  @Test
  void pagesGoOnInTheirSnapshot() {
    var newest =
        Query.of(ORDERS).where("placed", Is.below(NOON.plusSeconds(500))).descending("placed");
    var first = client.read(newest, 50, null);
    var late = new Order(-1, NOON.plusMillis(250L * 1_940 + 1), "late");
    client.transact("ordered-late", new Transaction().put(ORDERS.at("late"), late, 1));
    var second = client.read(newest, 50, first.next());
    client.transact("ordered-gone", new Transaction().take(ORDERS.at("late"), late, 1));

    assertThat(numbers(first.tuples(Order.class))).isEqualTo(downFrom(1_999, 50));
    assertThat(numbers(second.tuples(Order.class))).isEqualTo(downFrom(1_949, 50));
    assertThat(numbers(client.read(newest).tuples(0, Order.class)))
        .isEqualTo(downFrom(1_999, 2_000));
  }

  @Test
  void aTupleIsFoundWithoutItsKey() {
    for (int n = 0; n < COUNT; n += 333) {
      var found = client.read(Query.of(ORDERS).where("ref", "r" + n));
      assertThat(numbers(found.tuples(0, Order.class))).containsExactly(n);
    }
  }

  @Test
  void theContractsNamesWorkBesideOtherQueries() {
    var answer =
        rig.http.post(
            "/v1/reads",
            """
            {'queries': [
              {'channel': 'ordered', 'key': 'large', 'where': {'number': {'atLeast': 4, 'below': 9}}, 'order': '-placed'},
              {'channel': 'ordered', 'where': {'number': {'between': [10, 12]}}, 'order': 'number'},
              {'channel': 'ordered', 'match': {'ref': 'r7'}}]}""");

    assertThat(answer.is(200).findValuesAsText("number"))
        .containsExactly("8", "6", "4", "10", "11", "12", "7");
  }

  @Test
  void whatIsNotUnderstoodGets400() {
    for (var part :
        List.of(
            "'match': {'number': {'below': 5}}",
            "'where': {'number': {'lessThan': 5}}",
            "'order': ['number']")) {
      rig.http
          .post("/v1/reads", "{'queries': [{'channel': 'ordered', " + part + "}]}")
          .isProblem(400);
    }
    rig.http.get("/v1/workflows?order=due").isProblem(400);
    rig.http.get("/v1/workflows?order=label.due&after=po-17").isProblem(400);
  }

  @Test
  void aRecordMayHaveFieldsThatAreNamedLikeTests() {
    var rule = new Rule(new Band(1, 5));
    var rules = Channels.named("ordered-rules", Rule.class).at("");
    client.transact("ordered-rule", new Transaction().put(rules, rule, 1));

    assertThat(client.read(Query.of(rules).matching(rule)).count(0)).isOne();
  }

  @Test
  void aCursorMayHoldTheLongestValue() {
    var notes = Channels.named("ordered-notes", Order.class).at("");
    for (int n = 0; n < 3; n++) {
      var note = new Order(n, NOON, "x".repeat(1_000_000) + n);
      client.transact("ordered-note-" + n, new Transaction().put(notes, note, 1));
    }
    var query = Query.of(notes).descending("ref");
    var first = client.read(query, 1, null);

    assertThat(numbers(first.tuples(Order.class))).containsExactly(2);
    assertThat(numbers(client.read(query, 1, first.next()).tuples(Order.class))).containsExactly(1);
  }

  @Test
  void aTransactionMatchesATimeAsAReadDoes() {
    var slots = Channels.named("ordered-slots", Order.class).at("");
    client.transact("ordered-slot", new Transaction().put(slots, new Order(1, NOON, ""), 1));
    var slot =
        """
        {"channel": "ordered-slots", "key": "", "match": {"placed": "2027-01-05T12:00:00.000Z"}}""";

    rig.http.put("/v1/transactions/ordered-take", "{\"take\": [" + slot + "]}");

    assertThat(client.read(Query.of(slots)).count(0)).isZero();
  }

  @Test
  void theCommandShowsOnePage() {
    var shown =
        Cli.fermata(
                "read",
                "ordered",
                "large",
                "--where",
                "number<100",
                "--order",
                "-placed",
                "--limit",
                "2",
                "--cluster",
                rig.url())
            .succeeds();

    assertThat(shown.lines().skip(1)).hasSize(2);
    assertThat(shown).containsSubsequence("\"r98\"", "\"r96\"");
  }

  private static List<Integer> numbers(List<Copies<Order>> orders) {
    return orders.stream().map(it -> it.tuple().number()).toList();
  }

  private static List<Integer> downFrom(int first, int count) {
    return IntStream.range(0, count).mapToObj(n -> first - n).toList();
  }
}
