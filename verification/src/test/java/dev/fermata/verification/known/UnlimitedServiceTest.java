package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;

/** Starts are held back for a queue that nobody has declared, and not for one that nobody needs. */
class UnlimitedServiceTest {
  /** The bank has no limit. It works on 8 calls at once, for 200 ms each, and queues the others. */
  @Test
  void aFloodDoesNotOverloadAServiceThatRespondsEverMoreSlowly() {
    var surge = Surge.unlimited();
    var freeAt = new PriorityQueue<>(Collections.nCopies(8, 0L));
    surge.services =
        (_, respond) -> {
          long now = surge.scheduler.millis();
          long doneAt = Math.max(now, freeAt.remove()) + 200;
          freeAt.add(doneAt);
          surge.scheduler.after(doneAt - now, () -> respond.accept(200));
        };
    surge.offer(20 * 5, 5_000, "check", Surge.order(10));
    long began = surge.scheduler.millis();

    surge.offer(120 * 60, 60_000, "check", Surge.order(10));

    surge.assertThatFewTimeOut(surge.offersSince(began));
    assertThat(surge.offersSince(began).stream().filter(Surge.Offer::isAccepted).count())
        .as("the bank can take 2,400")
        .isGreaterThan(2_100);
  }

  @Test
  void aRateHoldsNoStartBackIfItsCallsAreSoonCancelled() {
    var surge = Surge.withBankRate("1/s");
    surge.services = (_, respond) -> surge.scheduler.after(100, () -> respond.accept(200));

    surge.offer(10 * 60, 60_000, "askBoth", Surge.order(30));

    assertThat(surge.offersSince(0)).allMatch(it -> it.isAccepted() && it.waitMillis() < 100);
  }
}
