package dev.fermata.verification.known;

import java.util.Collections;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;

/** A bank works on 8 calls at once, for 2 s each. Clients offer 30 workflows a second. */
class FloodAfterAnOutageTest {
  private static final int WORKERS = 8;

  private final Surge surge = Surge.withBankLimit(WORKERS);
  private final PriorityQueue<Long> freeAt = new PriorityQueue<>(Collections.nCopies(WORKERS, 0L));

  @Test
  void whatIsAcceptedInAFloodCommits() {
    assertThatLaterWorkflowsCommit(0);
  }

  @Test
  void alsoHalfAMinuteAfterAnOutageOfTheService() {
    assertThatLaterWorkflowsCommit(15_000);
  }

  private void assertThatLaterWorkflowsCommit(long outageMillis) {
    long downAt = surge.scheduler.millis() + 20_000;
    long upAt = downAt + outageMillis;
    surge.services =
        (_, respond) -> {
          long now = surge.scheduler.millis();
          if (now >= downAt && now < upAt) {
            respond.accept(503);
          } else {
            long doneAt = Math.max(now, freeAt.remove()) + 2_000;
            freeAt.add(doneAt);
            surge.scheduler.after(doneAt - now, () -> respond.accept(200));
          }
        };

    surge.offer(30 * 110, 110_000, "check", Surge.order(10));

    surge.assertThatFewTimeOut(surge.offersSince(upAt + 30_000));
  }
}
