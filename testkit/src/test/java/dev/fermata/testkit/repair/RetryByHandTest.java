package dev.fermata.testkit.repair;

import static dev.fermata.testkit.repair.Settlements.MAIL;
import static dev.fermata.testkit.repair.Settlements.PAY;
import static dev.fermata.testkit.repair.Settlements.QUOTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.api.Retry;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.repair.Settlements.Text;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RetryByHandTest {
  private static final int ATTEMPTS = Retry.standard().attempts();
  private static final Text INVOICE = new Text("17");

  private final TestCluster cluster = TestCluster.of(Settlements.class);
  private final Stub<Text, Text> bank = cluster.stub(PAY, Text.class);
  private final Stub<Text, Text> shop = cluster.stub(QUOTE, Text.class).answer(it -> it);
  private final Stub<Text, Text> office = cluster.stub(MAIL, Text.class).answer(it -> it);

  private Run pausedAfter(int failures, String type) {
    bank.answer(it -> it).failWith(503, failures);
    var run = cluster.start(type, INVOICE);
    assertThat(run.paused().getReason()).isEqualTo("failed");
    return run;
  }

  @Test
  void theCallGetsAllItsAttemptsAgainUnderItsKeyAndNothingElseIsRepeated() {
    shop.failWith(503, ATTEMPTS);
    var run = pausedAfter(2 * ATTEMPTS + 3, "settle");
    run.resume();
    assertThat(run.paused().getDetail()).contains("unpaid");

    run.retry(PAY);
    assertThat(run.paused().getReason()).isEqualTo("failed");
    assertThat(bank.keys()).hasSize(2 * ATTEMPTS);
    cluster.failOver();
    run.retry(PAY);
    cluster.failOver();

    assertThat(run.result(Text.class)).isEqualTo(INVOICE);
    assertThat(Set.copyOf(bank.keys())).hasSize(1);
    assertThat(shop.requests()).hasSize(ATTEMPTS);
    assertThat(office.requests()).hasSize(1);
    run.recording().replaysWith(Settlements.class);
  }

  @Test
  void failuresFarBackInOtherBranchesAreRetriedTogether() {
    var run = pausedAfter(2 * ATTEMPTS, "split");

    run.retry(PAY);
    cluster.skip(Duration.ofMinutes(1));

    assertThat(run.isRunning()).as("whether it sleeps again").isFalse();
    assertThat(run.result(Integer.class)).isEqualTo(2);
    assertThat(Set.copyOf(bank.keys())).hasSize(2);
    assertThat(office.requests()).hasSize(1);
  }

  @Test
  void aDeedThatFollowedTheFailureIsOwed() {
    var run = pausedAfter(ATTEMPTS, "apologize");

    assertThatThrownBy(() -> run.retry(PAY)).hasMessageContaining("named by its key");
    run.retry(bank.keys().getLast());

    assertThat(run.paused().getReason()).isEqualTo("conflict");
    assertThat(run.paused().getDetail()).contains("sorry");
  }

  @Test
  void aDeedThatLeftBeforeTheResponseDoesNotPassForOneAfterIt() {
    var run = pausedAfter(ATTEMPTS, "report");

    run.retry(bank.keys().getLast());

    assertThat(run.paused().getReason()).isEqualTo("conflict");
    assertThat(office.requests()).hasSize(1);
  }

  @Test
  void aKeyThatMayBeForgottenIsNotSentUnasked() {
    var run = pausedAfter(ATTEMPTS, "settle");
    cluster.skip(Duration.ofDays(2));

    run.retry(PAY);

    assertThat(run.paused().getReason()).isEqualTo("key-expired");
    assertThat(bank.keys()).hasSize(ATTEMPTS);
    run.resume();
    assertThat(run.result(Text.class)).isEqualTo(INVOICE);
  }

  @Test
  void aRefusalIsAResponseAndIsNeverFetchedAgain() {
    bank.failWith(503, 2).failWith(402, 1);
    var run = cluster.start("settle", INVOICE);

    assertThatThrownBy(() -> run.retry(PAY)).hasMessageContaining("no call to retry");
    assertThat(bank.keys()).hasSize(3);
  }

  @Test
  void soIsAPostedFailure() {
    var run = cluster.start("settle", INVOICE);
    bank.next().fail(503);

    assertThatThrownBy(() -> run.retry(PAY)).hasMessageContaining("no call to retry");
  }

  @Test
  void anAnswerThatIsPostedDuringThePauseReachesTheProgram() {
    var run = pausedAfter(ATTEMPTS, "settle");

    assertThat(bank.last().reply(200, "[]")).as("whether a misfit is taken").isFalse();
    assertThat(bank.last().answer(new Text("posted"))).isTrue();
    assertThat(bank.last().answer(new Text("posted"))).isTrue();
    cluster.failOver();
    assertThat(run.paused().getReason()).isEqualTo("failed");
    run.retry(PAY);

    assertThat(run.result(Text.class)).isEqualTo(new Text("posted"));
    assertThat(bank.keys()).hasSize(ATTEMPTS);
    run.recording().replaysWith(Settlements.class);
  }

  @Test
  void soItDoesAfterAPlainResume() {
    var run = pausedAfter(ATTEMPTS, "settle");
    var large = new Text("x".repeat(2_000));

    assertThat(bank.last().answer(large)).isTrue();
    cluster.failOver();
    run.resume();

    assertThat(run.result(Text.class)).isEqualTo(large);
  }

  @Test
  void aDeedThatFollowedTheFailureIsOwedAfterAPostToo() {
    var run = pausedAfter(ATTEMPTS, "apologize");

    assertThat(bank.last().answer(INVOICE)).isTrue();
    run.resume();

    assertThat(run.paused().getReason()).isEqualTo("conflict");
  }

  @Test
  void aPostThatCannotTakeARefusalsPlaceIsToldSo() {
    bank.failWith(402, 1);
    var run = cluster.start("settle", INVOICE);
    assertThat(run.paused().getReason()).isEqualTo("failed");

    assertThat(bank.last().answer(INVOICE)).isFalse();
  }

  @Test
  void soIsOneWhoseProgramHasGoneOnWithoutIt() {
    shop.failWith(503, ATTEMPTS);
    var run = cluster.start("settle", INVOICE);
    var payment = bank.next();

    assertThat(shop.last().answer(INVOICE)).isFalse();

    payment.answer(INVOICE);
    assertThat(run.result(Text.class)).isEqualTo(INVOICE);
  }

  @Test
  void aPaymentThatWasMadeByOtherMeansIsNotRetriedWithALaterOne() {
    bank.failWith(429, ATTEMPTS);
    var run = cluster.start("payByEither", INVOICE);
    bank.next().answer(new Text("paid by card B"));
    bank.answer(it -> it).failWith(429, ATTEMPTS);
    assertThat(run.paused().getReason()).isEqualTo("failed");
    cluster.failOver();

    run.retry(PAY);

    assertThat(run.result(Text.class)).isEqualTo(INVOICE);
    assertThat(bank.requests()).filteredOn(new Text("card A")::equals).hasSize(ATTEMPTS);
  }
}
