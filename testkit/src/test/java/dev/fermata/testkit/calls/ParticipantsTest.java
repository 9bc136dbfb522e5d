package dev.fermata.testkit.calls;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.calls.Cards.Charge;
import dev.fermata.testkit.calls.Cards.Hold;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each prepare ends once, and is confirmed only with the run that commits. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class ParticipantsTest {
  private static final Charge ONE = new Charge(100);
  private static final Charge TWO = new Charge(200);

  private final TestCluster cluster;
  private final Stub<Charge, Hold> bank;
  private final Stub<Charge, Hold> ledger;
  private final Stub<Charge, Hold> audit;
  private int holds;

  ParticipantsTest(boolean resumes) {
    cluster = resumes ? TestCluster.resumingAtEveryWait(Cards.class) : TestCluster.of(Cards.class);
    bank = cluster.stub(Cards.AUTHORIZE, Charge.class);
    ledger = cluster.stub(Cards.POST, Charge.class);
    audit = cluster.stub(Cards.FILE, Charge.class);
    cluster.put(Cards.PRICE, ONE);
  }

  @Test
  void aYesOutlastsAFailoverAndAMigrationAndIsConfirmedByTheCommit() {
    bank.answer(this::yes);
    var run = cluster.start("buy", ONE);
    assertThat(bank.prepared()).containsExactly(ONE);
    cluster.failOver();
    cluster.redeploy(Cards.class, Shipping.class);
    run.migrate();
    assertThat(bank.prepared()).containsExactly(ONE);

    assertThat(run.delivered().result(String.class)).isEqualTo("h1");
    assertThat(bank.confirmed()).containsExactly(ONE);
  }

  @Test
  void anAbortAndACancelRelease() {
    bank.answer(this::yes);
    assertThat(cluster.start("buy", new Charge(0)).abortReason()).isEqualTo("too-dear");
    var cancelled = cluster.start("buy", ONE);
    assertThat(bank.prepared()).hasSize(1);
    cancelled.cancel();
    assertThat(bank.released()).containsExactly(ONE, ONE);
  }

  @Test
  void aNoIsReleasedAtOnceAndStandsAfterARewind() {
    bank.failWith(402, 1).answer(this::yes);
    var run = cluster.start("buy", ONE);
    assertThat(bank.released()).containsExactly(ONE);
    setPrice(101);
    assertThat(run.result(String.class)).isEqualTo("REFUSED");
    assertThat(bank.requests()).hasSize(1);
  }

  @Test
  void aYesAfterTheTimeoutFindsItselfReleased() {
    var run = cluster.start("buy", ONE);
    var call = bank.next();
    cluster.skip(ofMinutes(6));

    assertThat(call.answer(new Hold("late"))).isFalse();
    assertThat(bank.released()).containsExactly(ONE);
    assertThat(run.result(String.class)).isEqualTo("TIMED_OUT");
    assertThat(bank.confirmed()).isEmpty();
  }

  @Test
  void aYesThatTheProgramCannotReadIsReleased() {
    bank.failWith(200, Map.of(), "fine", 1);
    var run = cluster.start("buy", ONE);
    assertThat(bank.released()).containsExactly(ONE);
    assertThat(run.result(String.class)).isEqualTo("UNREADABLE");
  }

  @Test
  void theLoserOfARaceIsReleasedWhileTheWorkflowRuns() {
    bank.answer(this::yes);
    var run = cluster.start("race", ONE);
    assertThat(bank.released()).containsExactly(new Charge(2));
    assertThat(run.isRunning()).isTrue();
    run.committed();
    assertThat(bank.confirmed()).containsExactly(new Charge(1));
  }

  @Test
  void aRewindKeepsAnEqualPrepare() {
    var run = boughtAt(101);
    assertThat(run.result(String.class)).isEqualTo("h1");
    assertThat(run.status().getRewinds()).isEqualTo(1);
    assertThat(bank.confirmed()).containsExactly(ONE);
  }

  @Test
  void anotherPrepareReleasesTheOldOneAndAThirdRunNeedsANewKey() {
    var run = cluster.start("buy", TWO);
    bank.next().answer(new Hold("first"));
    cluster.skip(ofMinutes(1));
    setPrice(200);
    var second = bank.next();
    assertThat(bank.released()).containsExactly(ONE);
    setPrice(100);
    second.answer(new Hold("second"));
    bank.next().answer(new Hold("third"));

    assertThat(run.result(String.class)).isEqualTo("third");
    assertThat(bank.released()).containsExactly(ONE, TWO);
    assertThat(bank.confirmed()).containsExactly(ONE);
    assertThat(bank.keys()).doesNotHaveDuplicates();
  }

  @Test
  void aRewindBetweenAYesAndItsReleaseGoesBackBeforeTheYes() {
    var shop = cluster.stub(Cards.TELL, Hold.class).answer(hold -> hold);
    bank.answer(this::yes);
    setPrice(0);
    var run = cluster.start("waver", ONE);
    cluster.skip(ofMinutes(2));
    assertThat(bank.released()).containsExactly(ONE);
    setPrice(100);

    assertThat(run.result(String.class)).isEqualTo("h2");
    assertThat(shop.requests()).containsExactly(new Hold("h2"));
    assertThat(bank.confirmed()).containsExactly(ONE);
  }

  @Test
  void votesAreTakenInOrderOfNameOnceTheWorkflowHasReturned() {
    setPrice(200);
    var run = cluster.start("book", ONE);
    assertThat(audit.prepared()).isEmpty();
    cluster.put(Cards.GO, ONE);
    var first = audit.next();
    assertThat(ledger.prepared()).isEmpty();
    first.answer(new Hold(""));
    var second = ledger.next();
    cluster.failOver();
    cluster.redeploy(Cards.class, Shipping.class);
    assertThat(audit.prepared()).containsExactly(TWO);
    assertThat(cluster.count(Cards.SALES)).isZero();
    audit.answer(this::yes);
    ledger.answer(this::yes);
    run.migrate();
    second.answer(new Hold(""));

    run.delivered();
    assertThat(audit.confirmed()).containsExactly(TWO);
    assertThat(ledger.confirmed()).containsExactly(ONE);
  }

  @Test
  void votesAndPreparesAreRehearsedAndReplayed() {
    var rehearsed = TestCluster.of(Cards.class).changingEachMatch();
    Stream.of(Cards.AUTHORIZE, Cards.POST, Cards.FILE)
        .forEach(it -> rehearsed.stub(it, Charge.class).answer(this::yes));
    rehearsed.put(Cards.PRICE, ONE);
    for (var type : List.of("buy", "book", "race")) {
      var run = rehearsed.start(type, ONE);
      assertThatCode(() -> run.delivered().recording().replaysWith(Cards.class))
          .doesNotThrowAnyException();
    }
  }

  @Test
  void aNoVetoesTheCommit() {
    audit.answer(this::yes);
    ledger.failWith(422, 1);
    assertThat(cluster.start("book", ONE).abortReason()).isEqualTo("vetoed");
    assertThat(audit.released()).containsExactly(ONE);
    assertThat(cluster.count(Cards.SALES)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"503, 0", "503, 10", "401, 1", "410, 1"})
  void noVotePausesWithNothingHeldAndAResumeAsksAnew(int status, int failures) {
    audit.answer(this::yes);
    ledger.failWith(status, failures);
    var run = cluster.start("book", ONE);
    assertThat(run.paused().getReason()).isEqualTo("no-vote");
    assertThat(audit.released()).containsExactly(ONE);
    assertThat(ledger.released()).containsExactly(ONE);

    ledger.answer(this::yes);
    run.resume();

    run.delivered();
    assertThat(audit.confirmed()).containsExactly(ONE);
    assertThat(ledger.confirmed()).containsExactly(ONE);
  }

  @Test
  void aRewoundRunHoldsNoVoteWhileItWaits() {
    audit.answer(this::yes);
    var run = cluster.start("book", ONE);
    var vote = ledger.next();
    setPrice(200);
    vote.answer(new Hold(""));
    assertThat(audit.released()).containsExactly(ONE);
    assertThat(ledger.released()).containsExactly(ONE);

    ledger.answer(this::yes);
    cluster.put(Cards.GO, ONE);

    run.delivered();
    assertThat(audit.confirmed()).containsExactly(TWO);
    assertThat(ledger.confirmed()).containsExactly(ONE);
  }

  @Test
  void aVoteThatARewindChangesReleasesThoseAfterIt() {
    cluster.start("book", TWO);
    audit.next().answer(new Hold(""));
    var vote = ledger.next();
    setPrice(200);
    vote.answer(new Hold(""));

    assertThat(audit.next().request()).isEqualTo(TWO);
    assertThat(ledger.released()).containsExactly(TWO);
  }

  @Test
  void aNoToAStaleRequestVetoesNothing() {
    ledger.answer(this::yes);
    var run = cluster.start("book", TWO);
    var stale = audit.next();
    setPrice(200);
    audit.answer(this::yes);
    stale.fail(422);

    run.delivered();
    assertThat(audit.confirmed()).containsExactly(TWO);
  }

  @ParameterizedTest
  @CsvSource({
    "0, Add prepares()",
    "1, Use atCommit",
    "2, keyedBy",
    "3, cannot name",
    "4, two requests"
  })
  void aMisuseIsNamed(int how, String advice) {
    assertThat(cluster.start("misuse", new Charge(how)).ending().getDetail()).contains(advice);
    assertThat(ledger.requests()).isEmpty();
  }

  private Run boughtAt(long cents) {
    bank.answer(this::yes);
    var run = cluster.start("buy", TWO);
    cluster.skip(ofMinutes(1));
    setPrice(cents);
    return run;
  }

  private void setPrice(long cents) {
    var old = cluster.readAll(Cards.PRICE).getFirst().tuple();
    cluster.put(Cards.PRICE, new Charge(cents));
    cluster.take(Cards.PRICE, old, 1);
  }

  private Hold yes(Charge charge) {
    return new Hold("h" + ++holds);
  }
}
