package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.known.Stalls.Amount;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What a rewind or a pause still costs a workflow, or its rivals. */
class OpenStallsTest {
  private final TestCluster cluster = TestCluster.of(Stalls.class);
  private Amount wanted = new Amount(1);

  @Test
  void aPauseThatTheClusterHasMadeUsesUpNoDeadline() {
    cluster.stub(Stalls.PAY, Amount.class).answer(it -> it);
    cluster.stub(Stalls.APPROVE, Amount.class).answer(it -> it);
    var run = start("asksInTime");
    want(2);
    assertThat(run.paused().getReason()).isEqualTo("conflict");
    cluster.skip(Duration.ofDays(2));
    run.waive();

    assertThat(run.result(String.class)).as("the outcome of the race").isEqualTo("approved");
  }

  @Test
  @KnownBug(number = 1123, failsWith = "the rival's reservation")
  void copiesThatARewoundRunNoLongerWantsAreFree() {
    cluster.put(Stalls.SEATS, new Amount(0));
    var run = start("holdsSeats");
    want(0);
    cluster.skip(Duration.ofHours(25));
    assertThat(run.status().getRewinds()).isOne();
    assertThat(run.isRunning()).isTrue();

    assertThat(cluster.start("reservesOne", wanted).result(String.class))
        .as("the rival's reservation")
        .isEqualTo("GRANTED");
  }

  /** A fix of the bug above must keep this. */
  @Test
  void butThoseThatItWantsLaterAreKept() {
    cluster.put(Stalls.SEATS, new Amount(0));
    cluster.stub(Stalls.APPROVE, Amount.class).answer(_ -> new Amount(1));
    var run = start("holdsSeatsLater");
    want(0);
    cluster.skip(Duration.ofHours(25));
    assertThat(run.status().getRewinds()).isOne();

    assertThat(cluster.start("reservesOne", wanted).result(String.class)).isEqualTo("CONTESTED");
    cluster.skip(Duration.ofDays(1));
    assertThat(run.result(String.class)).isEqualTo("GRANTED");
  }

  @Test
  @KnownBug(number = 1124, failsWith = "it still votes")
  void aVoteThatIsSlowerThanItsTupleEndsOrIsPaused() {
    var ledger = cluster.stub(Stalls.BOOK, Amount.class);
    var run = start("votes");
    for (int value = 2; value < 100 && run.isRunning() && !run.status().hasPaused(); value++) {
      var vote = ledger.next();
      want(value);
      vote.answer(vote.request());
      cluster.skip(Duration.ofMillis(100));
    }

    assertThat(run.isRunning() && !run.status().hasPaused()).as("it still votes").isFalse();
  }

  private Run start(String type) {
    cluster.put(Stalls.WANTED, wanted);
    var run = cluster.start(type, wanted);
    cluster.skip(Duration.ofMillis(100));
    return run;
  }

  private void want(int value) {
    var old = wanted;
    wanted = new Amount(value);
    cluster.put(Stalls.WANTED, wanted);
    cluster.take(Stalls.WANTED, old, 1);
  }
}
