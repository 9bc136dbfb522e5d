package dev.fermata.examples.tidewell;

import static dev.fermata.examples.tidewell.Books.ESCROW;
import static dev.fermata.examples.tidewell.Books.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Status;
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
import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestockedPurchaseTest {
  private static final List<Line> LINES = List.of(new Line("i7", 2, 1250), new Line("i9", 1, 500));
  private static final long DAY = Duration.ofDays(1).toMillis();

  /** The stock must come back just while the purchase is rewound, so several delays are tried. */
  @ParameterizedTest
  @ValueSource(strings = {"i7", "i9"})
  void aPurchaseThatIsRewoundAndFindsItsStockAgainGetsItsApproval(String item) {
    var ends = Stream.of(1, 2, 4, 8, 16, 32).map(it -> purchase(item, it).status()).toList();

    assertThat(ends).allMatch(Status::hasEnding, "has ended, and is not paused");
    assertThat(ends).anyMatch(it -> it.getRewinds() > 0 && it.getEnding().getCommitted());
  }

  /** The item is out of stock for a while, as the purchase negotiates and its approver thinks. */
  private static Run purchase(String item, int delay) {
    var cluster = TestCluster.resumingAtEveryWait(Purchase.class, Warehouse.class);
    cluster.stub(Partners.QUOTE, Enquiry.class).answer(_ -> new Quote("q", 100));
    cluster.stub(Partners.CHECK_CREDIT, Summary.class).answer(_ -> new Rating("c", true));
    var approver = cluster.stub(Partners.APPROVE, Summary.class);
    cluster.stub(Partners.REPORT, Report.class).answer(_ -> new Noted());
    cluster.stub(Warehouse.PING, Unit.class).answer(it -> it);
    LINES.forEach(it -> cluster.put(STOCK.at(it.item()), new Unit(), 5));
    cluster.put(ESCROW.at("b3"), new Unit(), 10_000);
    var suppliers = List.of(new Supplier("s1", true));
    var purchase =
        cluster.start(
            "purchase", new Request("b3", LINES, suppliers, 1, 0, 30_000, DAY, 100, 1, 0, false));
    cluster.start("move", new Warehouse.Move(item, -5, 10));
    cluster.start("move", new Warehouse.Move(item, 5, 10 + delay));
    var approval = approver.next();
    cluster.skip(Duration.ofMinutes(1));
    approval.answer(new Verdict("a", true));
    cluster.skip(Duration.ofMinutes(1));
    return purchase;
  }
}
