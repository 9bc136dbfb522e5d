package dev.fermata.testkit.repair;

import static dev.fermata.testkit.repair.Checkouts.HOLD;
import static dev.fermata.testkit.repair.Checkouts.NOTE;
import static dev.fermata.testkit.repair.Checkouts.SEATS;
import static dev.fermata.testkit.repair.Settlements.PAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Retry;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.repair.Settlements.Text;
import dev.fermata.testkit.rewinds.Outcomes;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RetryAmongOtherWaitsTest {
  private static final Text INVOICE = new Text("17");
  private static final Text SEAT = new Text("a1");

  private final TestCluster cluster = TestCluster.of(Checkouts.class, Settlements.class);
  private final Stub<Text, Text> hotel = cluster.stub(HOLD, Text.class).answer(it -> it);
  private final Stub<Text, Text> bank =
      cluster.stub(PAY, Text.class).answer(it -> it).failWith(503, Retry.standard().attempts());

  private Run failed(String type, String... notes) {
    cluster.put(SEATS.at("show"), SEAT);
    var run = cluster.start(type, INVOICE);
    for (var note : notes) {
      var _ = run.send(NOTE, note, new Text(note));
      cluster.skip(Duration.ofHours(1));
    }
    assertThat(run.paused().getReason()).isEqualTo("failed");
    return run;
  }

  @AfterEach
  void thePaymentHasOneKey() {
    assertThat(Set.copyOf(bank.keys())).hasSize(1);
  }

  @Test
  void anotherBranchsMessagesAndRepliesStand() {
    var run = failed("chat", "a", "b", "c");

    run.retry(PAY);

    Outcomes.waiveTheSeal(run);
    assertThat(run.result(Text.class)).isEqualTo(new Text("abc17"));
  }

  @Test
  void aRefusalThatFollowedTheFailureIsOwed() {
    var run = failed("excuse", "a");

    run.retry(PAY);

    assertThat(run.paused().getReason()).isEqualTo("conflict");
    assertThat(run.send(NOTE, "a", new Text("a")).refusal()).isEqualTo("unpaid");
  }

  @Test
  void whatWasPreparedBeforeTheFailureIsKept() {
    var run = failed("bookAlone");

    run.retry(PAY);

    assertThat(run.delivered().result(Text.class)).isEqualTo(INVOICE);
    assertThat(hotel.confirmed()).isEqualTo(hotel.requests()).hasSize(1);
    assertThat(cluster.count(SEATS.at("show"))).isZero();
  }

  @Test
  void whatTheFailureReleasedIsPreparedAnew() {
    var run = failed("book");
    assertThat(hotel.released()).hasSize(1);

    run.retry(PAY);

    assertThat(run.delivered().result(Text.class)).isEqualTo(INVOICE);
    assertThat(hotel.confirmed()).isEqualTo(hotel.released()).isEqualTo(List.of(INVOICE));
    assertThat(cluster.count(SEATS.at("show"))).isZero();
  }

  @Test
  void aPaymentIsNotRetriedForASeatThatHasGoneSince() {
    var run = failed("book");
    cluster.take(SEATS.at("show"), SEAT, 1);

    run.retry(PAY);

    assertThat(run.paused().getReason()).isEqualTo("conflict");
    assertThat(bank.keys()).hasSize(Retry.standard().attempts());
    assertThat(hotel.confirmed()).isEmpty();
  }

  @Test
  void whatWasPreparedOrLabelledBecauseOfTheFailureGoes() {
    var run = failed("fallBack");

    run.retry(PAY);

    assertThat(run.delivered().labels()).isEmpty();
    assertThat(hotel.released()).isEqualTo(hotel.requests()).hasSize(1);
    cluster.take(SEATS.at("show"), SEAT, 1);
  }

  @Test
  void theCallsTimeoutStartsAfresh() {
    var run = failed("hurry");
    cluster.skip(Duration.ofHours(2));

    run.retry(PAY);

    assertThat(run.result(Text.class)).isEqualTo(INVOICE);
  }

  @Test
  void aWaitThatRanOutDuringThePauseIsOverAndNothingIsSent() {
    var run = failed("watch");
    cluster.skip(Duration.ofHours(2));

    run.retry(PAY);

    assertThat(run.delivered().result(Text.class)).isEqualTo(new Text("late"));
    assertThat(bank.keys()).hasSize(Retry.standard().attempts());
  }
}
