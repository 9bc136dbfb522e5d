package dev.fermata.testkit;

import static dev.fermata.testkit.Auction.LOTS;
import static dev.fermata.testkit.Auction.PAY;
import static dev.fermata.testkit.Auction.QUOTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.api.Channels;
import dev.fermata.testkit.Auction.Bid;
import dev.fermata.testkit.Auction.Charge;
import dev.fermata.testkit.Auction.Lot;
import dev.fermata.testkit.Auction.Quote;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChangingEachMatchTest {
  private final TestCluster cluster = TestCluster.resumingAtEveryWait(Auction.class);
  private final Stub<Charge, Quote> bank =
      cluster.stub(PAY, Charge.class).answer(_ -> new Quote(1));
  private final Stub<Lot, Quote> quotes = cluster.stub(QUOTE, Lot.class).answer(_ -> new Quote(9));

  @ParameterizedTest
  @CsvSource({
    "namesTheLot, replaced",
    "namesAQuote, replaced",
    "namesALaterTime, replaced",
    "namesACount, put",
    "returnsSoldOut, took"
  })
  void aProgramThatContentionWouldPauseFailsItsTest(String type, String change) {
    var run = start(type);

    assertThatThrownBy(run::committed)
        .hasMessageContainingAll("paused as conflict", "somebody " + change, "vase", "bank/pay");
    assertThat(bank.requests()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"namesTheBuyer", "paysAfterTheCommit"})
  void aSoundOnePassesAndItsTestSeesNothingOfTheRewinds(String type) {
    var run = start(type).delivered();

    assertThat(run.status().getRewinds()).isZero();
    assertThat(bank.requests()).hasSize(1);
    assertThat(quotes.requests()).hasSizeLessThan(2);
    assertThat(cluster.count(LOTS.at(""))).isZero();
  }

  @Test
  void aChannelThatNoRivalChangesCanBeLeftOut() {
    assertThat(start("namesTheLot", LOTS).ending().getCommitted()).isTrue();
  }

  @Test
  void itCannotBeTurnedOnAfterTuplesThatItHasNotSeen() {
    cluster.put(LOTS.at(""), new Lot("vase", 5));

    assertThatThrownBy(cluster::changingEachMatch).isInstanceOf(IllegalStateException.class);
  }

  private Run start(String type, Channels<?>... exceptOn) {
    cluster.changingEachMatch(exceptOn).put(LOTS.at(""), new Lot("vase", 5));
    return cluster.start(type, new Bid("ann"));
  }
}
