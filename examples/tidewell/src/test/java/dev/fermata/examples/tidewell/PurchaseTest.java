package dev.fermata.examples.tidewell;

import static dev.fermata.examples.tidewell.Books.ESCROW;
import static dev.fermata.examples.tidewell.Books.ORDERS;
import static dev.fermata.examples.tidewell.Books.RESERVATIONS;
import static dev.fermata.examples.tidewell.Books.STOCK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.api.Copies;
import dev.fermata.core.cluster.Settings;
import dev.fermata.examples.tidewell.Books.Order;
import dev.fermata.examples.tidewell.Books.Reservation;
import dev.fermata.examples.tidewell.Books.Unit;
import dev.fermata.examples.tidewell.Partners.Enquiry;
import dev.fermata.examples.tidewell.Partners.Noted;
import dev.fermata.examples.tidewell.Partners.Quote;
import dev.fermata.examples.tidewell.Partners.Rating;
import dev.fermata.examples.tidewell.Partners.Report;
import dev.fermata.examples.tidewell.Partners.Summary;
import dev.fermata.examples.tidewell.Partners.Verdict;
import dev.fermata.examples.tidewell.Request.Supplier;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "resuming at every wait: {0}")
@ValueSource(booleans = {false, true})
class PurchaseTest {
  private static final List<Line> LINES = List.of(new Line("i7", 2, 1250), new Line("i9", 1, 500));
  private static final List<Supplier> SUPPLIERS =
      List.of(new Supplier("s1", true), new Supplier("s2", false), new Supplier("s3", true));
  private static final long DAY = Duration.ofDays(1).toMillis();

  private final TestCluster cluster;
  private final Stub<Enquiry, Quote> suppliers;
  private final Stub<Summary, Rating> bureau;
  private final Stub<Summary, Verdict> approver;
  private final Stub<Report, Noted> auditor;

  PurchaseTest(boolean resuming) {
    cluster =
        resuming
            ? TestCluster.resumingAtEveryWait(Purchase.class)
            : TestCluster.of(Purchase.class).changingEachMatch();
    suppliers = cluster.stub(Partners.QUOTE, Enquiry.class);
    bureau = cluster.stub(Partners.CHECK_CREDIT, Summary.class).answer(_ -> new Rating("c", true));
    approver = cluster.stub(Partners.APPROVE, Summary.class);
    auditor = cluster.stub(Partners.REPORT, Report.class).answer(_ -> new Noted());
  }

  @BeforeEach
  void openTheBooks() {
    cluster.put(STOCK.at("i7"), new Unit(), 5);
    cluster.put(STOCK.at("i9"), new Unit(), 5);
    cluster.put(ESCROW.at("b3"), new Unit(), 10_000);
  }

  @Test
  void nothingShowsUntilTheApproverAnswersAndThenAllOfItDoes() {
    var purchase = start(1, 0, 0);
    var calls = List.of(suppliers.next(), suppliers.next(), suppliers.next());
    calls.get(2).answer(new Quote("q3", 2800));
    calls.get(0).answer(new Quote("q1", 2900));
    calls.get(1).answer(new Quote("q2", 2800));
    cluster.skip(Duration.ofHours(5));
    cluster.failOver();
    assertBooksUntouched();

    approver.next().answer(new Verdict("a", true));

    var order =
        new Order(purchase.id(), LINES, 2800, "s3", List.of("q3", "q1", "q2"), "c", "a", null);
    assertThat(purchase.result(Order.class)).isEqualTo(order);
    assertThat(cluster.readAll(ORDERS.at("b3"))).containsExactly(new Copies<>(order, 1));
    assertThat(cluster.readAll(RESERVATIONS.at("i7")))
        .containsExactly(new Copies<>(new Reservation(purchase.id(), 2), 1));
    assertThat(cluster.count(STOCK.at("i7"))).isEqualTo(3);
    assertThat(cluster.count(ESCROW.at("b3"))).isEqualTo(7_200);
    assertThat(approver.requests()).containsExactly(new Summary(purchase.id(), "b3", 3_000));
    assertThat(suppliers.requests()).hasSize(3);
  }

  @Test
  void aPurchaseThatReservesKeepsItsStockUntilTheApproval() {
    suppliers.answer(_ -> new Quote("q", 100));
    var all = List.of(new Line("i9", 5, 1), new Line("i7", 4, 1));
    var reserving = new Request("b3", all, SUPPLIERS, 1, 0, 30_000, DAY, 0, 0, 0, true);
    var purchase = cluster.start("purchase", reserving);
    var approval = approver.next();
    cluster.skip(Duration.ofHours(23));

    assertBooksUntouched();
    assertThat(cluster.start("purchase", reserving).abortReason()).isEqualTo("reserved");
    assertThat(start(1, 0, 0).abortReason()).isEqualTo("reserved");
    approval.answer(new Verdict("a", true));
    purchase.committed();
    assertThat(cluster.start("purchase", reserving).abortReason()).isEqualTo("sold-out");
  }

  @Test
  void goesOnWithTheFirstQuotesAndCancelsTheRest() {
    var purchase = start(1, 2, 0);
    var slow = suppliers.next();
    suppliers.next().answer(new Quote("q2", 20));
    suppliers.next().answer(new Quote("q3", 30));
    cluster.skip(Duration.ofSeconds(1));

    assertThat(slow.answer(new Quote("q1", 10))).isFalse();
    approver.next().answer(new Verdict("a", true));
    assertThat(purchase.result(Order.class).quotes()).containsExactly("q2", "q3");
  }

  @Test
  void aQuoteThatFailsOrMakesNoSenseOrIsLateIsMissing() {
    var purchase = start(1, 0, 0);
    suppliers.next().fail(500);
    suppliers.next().reply(200, "{\"ref\": \"q2\", \"amount\": -5}");

    assertThat(purchase.abortReason()).isEqualTo("too-few-quotes");
    assertBooksUntouched();
  }

  @Test
  void onlyAKeyedSupplierIsAskedAgainAfterALoss() {
    everyoneAgrees(100);
    suppliers.breakConnections(3);

    assertThat(start(1, 0, 0).result(Order.class).quotes()).containsExactlyInAnyOrder("s1", "s3");
    assertThat(suppliers.requests())
        .filteredOn(enquiry -> enquiry.supplier().equals("s2"))
        .hasSize(1);
  }

  @Test
  void isSoldOutAtOnceWithoutAskingAnyone() {
    cluster.take(STOCK.at("i9"), new Unit(), 5);

    assertThat(start(1, 0, 0).abortReason()).isEqualTo("sold-out");
    assertThat(suppliers.requests()).isEmpty();
  }

  @Test
  void stockGoesToWhoeverIsApprovedFirst() {
    suppliers.answer(enquiry -> new Quote(enquiry.supplier(), 100));
    var purchases = Stream.generate(() -> start(1, 0, 0)).limit(3).toList();
    var calls = Stream.generate(approver::next).limit(3).toList();

    for (var call : calls.reversed()) {
      call.answer(new Verdict("a", true));
      cluster.find(call.request().order()).ending();
    }

    assertThat(purchases.get(0).abortReason()).isEqualTo("sold-out");
    assertThat(purchases.get(1).committed().status().getRewinds()).isZero();
    assertThat(cluster.count(STOCK.at("i7"))).isEqualTo(1);
    assertThat(approver.requests()).hasSize(3);
  }

  @Test
  void abortsWithoutFunds() {
    everyoneAgrees(10_001);
    assertThat(start(1, 0, 0).abortReason()).isEqualTo("no-funds");
    assertBooksUntouched();
  }

  @Test
  void aWrongHunchAboutStockAsksNobodyAndIsNoRewind() {
    sellUntilThereAreHunches();
    cluster.take(STOCK.at("i9"), new Unit(), 5);
    int asked = suppliers.requests().size();

    var purchase = start(1, 0, 0);

    assertThat(purchase.abortReason()).isEqualTo("sold-out");
    assertThat(purchase.status().getRewinds()).isZero();
    assertThat(suppliers.requests()).hasSize(asked);
  }

  @Test
  void aWrongHunchAboutFundsCommitsNothingAndIsNoRewind() {
    sellUntilThereAreHunches();
    everyoneAgrees(10_001);

    var purchase = start(1, 0, 0);

    assertThat(purchase.abortReason()).isEqualTo("no-funds");
    assertThat(purchase.status().getRewinds()).isZero();
    assertThat(cluster.count(STOCK.at("i7"))).isEqualTo(5);
    assertThat(cluster.count(ESCROW.at("b3"))).isEqualTo(10_000);
  }

  @Test
  void aShortageThatIsOverCostsAWaitingPurchaseNothing() {
    suppliers.answer(_ -> new Quote("q", 100));
    var purchases = List.of(start(1, 0, 0), start(1, 0, 0), start(1, 0, 0));
    var approvals = List.of(approver.next(), approver.next(), approver.next());
    cluster.skip(Duration.ofMinutes(1));
    cluster.take(STOCK.at("i9"), new Unit(), 5);
    for (int n = 0; n < 2; n++) {
      approvals.get(n).answer(new Verdict("a", true));
      assertThat(purchases.get(n).abortReason()).isEqualTo("sold-out");
    }

    cluster.put(STOCK.at("i9"), new Unit(), 1);
    approvals.getLast().answer(new Verdict("a", true));

    assertThat(purchases.getLast().committed().status().getRewinds()).isZero();
  }

  @Test
  void abortsWithoutCreditAndDoesNotWaitForTheOthers() {
    bureau.answer(_ -> new Rating("c", false));
    assertThat(start(1, 0, 0).abortReason()).isEqualTo("no-credit");
  }

  @Test
  void abortsWhenRejected() {
    approver.answer(_ -> new Verdict("a", false));
    assertThat(start(1, 0, 0).abortReason()).isEqualTo("rejected");
  }

  @Test
  void anApprovalExpires() {
    suppliers.answer(_ -> new Quote("q", 100));
    var purchase = start(1, 0, 0);
    cluster.skip(Duration.ofHours(23));
    assertThat(purchase.isRunning()).isTrue();

    cluster.skip(Duration.ofHours(2));
    assertThat(purchase.isRunning()).isFalse();
    assertThat(purchase.abortReason()).isEqualTo("approval-expired");
    assertThat(approver.next().answer(new Verdict("a", true))).isFalse();
  }

  @Test
  void aNegotiationIsReportedAndResumedFromACheckpoint() {
    suppliers.answer(_ -> new Quote("q", 100));
    var purchase = start(1, 0, 3_000);
    cluster.skip(Duration.ofHours(1));
    approver.next().answer(new Verdict("a", true));

    var digest = purchase.result(Order.class).digest();
    assertThat(auditor.requests()).extracting(Report::round).containsExactly(1_000, 2_000, 3_000);
    assertThat(auditor.requests().getLast().digest()).isEqualTo(digest);
    assertThat(purchase.status().getEvents()).isGreaterThan(3_000);
    assertThat(purchase.status().getResumes()).isPositive();
    assertThat(purchase.status().getMostReplayed()).isLessThanOrEqualTo(1_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "quantity":2  | "quantity":-2          | input.lines[0] is refused: quantity must be from 1
          "quantity":2  | "quantity":2.5         | input.lines[0].quantity must be a whole number
          "quantity":2  | "quantity":1e19        | input.lines[0].quantity must be a whole number
          "quantity":2  | "quantity":9e15        | overflow
          "buyer":"b3"  | "buyer":null           | input.buyer is missing or null
          "keyed":true  | "keyed":"true"         | input.suppliers[0].keyed must be true or false
          "minQuotes":1 | "minQuotes":1,"rund":3 | input.rund is not one of
          """)
  void refusesNonsense(String good, String bad, String complaint) {
    var input =
        """
        {"buyer":"b3", "lines":[{"item":"i7", "quantity":2, "price":1250}], "minQuotes":1,
         "suppliers":[{"name":"s1", "keyed":true}], "quoteTimeoutMs":1, "approvalTimeoutMs":1}""";
    cluster.start("good", "purchase", input);
    assertThatThrownBy(() -> cluster.start("bad", "purchase", input.replace(good, bad)))
        .hasMessageContaining(complaint);
  }

  private Run start(int minQuotes, int firstQuotes, int rounds) {
    return cluster.start(
        "purchase",
        new Request(
            "b3", LINES, SUPPLIERS, minQuotes, firstQuotes, 30_000, DAY, rounds, 1_000, 0, false));
  }

  /** Leaves stock and escrow as they were. */
  private void sellUntilThereAreHunches() {
    int sales = Settings.SPECULATE_AFTER + 1;
    cluster.put(STOCK.at("i7"), new Unit(), 2L * sales);
    cluster.put(STOCK.at("i9"), new Unit(), sales);
    cluster.put(ESCROW.at("b3"), new Unit(), sales);
    everyoneAgrees(1);
    for (int i = 0; i < sales; i++) {
      start(1, 0, 0).committed();
    }
  }

  private void everyoneAgrees(long amount) {
    suppliers.answer(enquiry -> new Quote(enquiry.supplier(), amount));
    approver.answer(_ -> new Verdict("a", true));
  }

  private void assertBooksUntouched() {
    assertThat(cluster.count(STOCK.at("i7"))).isEqualTo(5);
    assertThat(cluster.count(ESCROW.at("b3"))).isEqualTo(10_000);
    assertThat(cluster.readAll(ORDERS.at("b3"))).isEmpty();
  }
}
