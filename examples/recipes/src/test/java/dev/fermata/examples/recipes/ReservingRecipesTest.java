package dev.fermata.examples.recipes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.examples.recipes.Booking.Seat;
import dev.fermata.examples.recipes.Booking.Wish;
import dev.fermata.examples.recipes.PriceLimit.Order;
import dev.fermata.examples.recipes.PriceLimit.Price;
import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReservingRecipesTest {
  private final TestCluster cluster =
      TestCluster.resumingAtEveryWait(Booking.class, PriceLimit.class).changingEachMatch();

  @Test
  void aSeatIsKeptWhileItsGuestPaysAndIsFreeOnceThatHasFailed() {
    var bank = cluster.stub(Booking.AUTHORIZE, Booking.Charge.class);
    cluster.put(Booking.SEATS.at("aida"), new Seat(7, 950));
    var slow = cluster.start("book", new Wish("aida", "slow"));
    var _ = bank.next();
    assertThat(cluster.start("book", new Wish("aida", "b")).abortReason()).isEqualTo("try-later");

    cluster.skip(Duration.ofMinutes(11));
    assertThat(slow.abortReason()).isEqualTo("unpaid");
    bank.answer(_ -> new Booking.Hold("h1"));
    cluster.start("book", new Wish("aida", "quick")).delivered();

    assertThat(bank.confirmed()).containsExactly(new Booking.Charge("quick", 950));
    assertThat(bank.released()).containsExactly(new Booking.Charge("slow", 950));
    assertThat(cluster.start("book", new Wish("aida", "d")).abortReason()).isEqualTo("sold-out");
  }

  @Test
  void aNewPriceCostsNeitherTheStockNorASecondApproval() {
    var approver = cluster.stub(PriceLimit.APPROVE, Order.class);
    var prices = PriceLimit.PRICES.at("i7");
    cluster.put(PriceLimit.STOCK.at("i7"), new PriceLimit.Unit());
    cluster.put(prices, new Price(900));
    var purchase = cluster.start("buy", new Order("i7", 1000));
    var question = approver.next();

    cluster.take(prices, new Price(900), 1);
    cluster.put(prices, new Price(980));
    assertThat(cluster.start("buy", new Order("i7", 2000)).abortReason()).isEqualTo("unavailable");
    question.answer(new PriceLimit.Approval(true));

    assertThat(purchase.result(Price.class)).isEqualTo(new Price(980));
    assertThat(approver.requests()).hasSize(1);
  }
}
