package dev.fermata.testkit.review;

import static dev.fermata.testkit.review.Inboxes.CUE;
import static dev.fermata.testkit.review.Inboxes.INBOX;
import static dev.fermata.testkit.review.Inboxes.MOMENT;
import static dev.fermata.testkit.review.Polls.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.review.Polls.Amount;
import dev.fermata.testkit.review.Polls.Text;
import org.junit.jupiter.api.Test;

class SwappedPastsTest {
  @Test
  void aTimerThatWasRestartedBeforeASwapIsFoundAgainAfterACut() {
    var cluster = TestCluster.of(Swaps.class);
    cluster.put(INBOX, new Amount(1));
    cluster.put(INBOX, new Amount(2));
    cluster.put(CUE, new Amount(0));
    cluster.put(Polls.RATE, new Amount(1));
    var run = cluster.start("sleeps", new Text(""));
    cluster.skip(MOMENT);
    cluster.put(CUE, new Amount(1));
    cluster.take(CUE, new Amount(0), 1);
    cluster.skip(HOUR.plus(MOMENT));
    cluster.take(INBOX, new Amount(1), 1);
    cluster.skip(MOMENT);
    long woke = run.progress(Amount.class).cents();

    cluster.redeploy(Swaps.class, Retries.class);
    run.migrate();
    cluster.put(Polls.STOCK, new Polls.Unit());

    assertThat(run.result(Long.class)).isEqualTo(woke);
  }
}
