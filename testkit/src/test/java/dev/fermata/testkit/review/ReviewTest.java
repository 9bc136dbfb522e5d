package dev.fermata.testkit.review;

import static dev.fermata.testkit.review.Approvals.BUDGET;
import static dev.fermata.testkit.review.Approvals.DAY;
import static dev.fermata.testkit.review.Approvals.POLICY;
import static dev.fermata.testkit.review.Approvals.PRICE;
import static dev.fermata.testkit.review.Approvals.SEATS;
import static dev.fermata.testkit.review.Approvals.STOCK;
import static dev.fermata.testkit.rewinds.Outcomes.assertChangedSinceAReply;
import static dev.fermata.testkit.rewinds.Outcomes.assertDoubtsAReply;
import static dev.fermata.testkit.rewinds.Outcomes.assertWaits;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.api.Channel;
import dev.fermata.api.Retry;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.review.Approvals.Amount;
import dev.fermata.testkit.review.Approvals.Approved;
import dev.fermata.testkit.review.Approvals.Policy;
import dev.fermata.testkit.review.Approvals.Text;
import dev.fermata.testkit.review.Approvals.Unit;
import dev.fermata.testkit.rewinds.Outcomes;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a match turns false, a workflow is replayed, retried or paused. See docs/rewinds.md. */
@ParameterizedClass(name = "with checkpoints and failovers: {0}")
@ValueSource(booleans = {false, true})
class ReviewTest {
  private static final Text YES = new Text("yes");
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private final boolean rough;
  private final TestCluster cluster;
  private final Stub<Text, Text> mail;
  private final Stub<Text, Text> boss;
  private final Stub<Text, Text> store;
  private final Stub<Text, Text> bank;
  private long price = 900;
  private int messages;
  private Run run;

  ReviewTest(boolean rough) {
    this.rough = rough;
    cluster =
        rough ? TestCluster.resumingAtEveryWait(Approvals.class) : TestCluster.of(Approvals.class);
    mail = cluster.stub(Approvals.MAIL, Text.class).answer(it -> it);
    boss = cluster.stub(Approvals.APPROVE, Text.class);
    store = cluster.stub(Approvals.PACK, Text.class);
    bank = cluster.stub(Approvals.PAY, Text.class);
    cluster.put(POLICY, new Policy("IT", "dana"));
    cluster.put(PRICE, new Amount(price));
    cluster.put(BUDGET, new Amount(5_000));
  }

  /** With 1,500 matches the replay starts from a checkpoint that is not the last. */
  @ParameterizedTest
  @ValueSource(strings = {"0", "1500"})
  void aRenameChangesNoTimeAndRepeatsNoReminder(String matches) {
    start("reminds", rough ? "0" : matches);
    skip(DAY.multipliedBy(2));
    approve("message");
    skip(DAY.multipliedBy(5));
    rename();
    pack();

    assertThat(run.isRunning()).as("whether it waits again").isFalse();
    assertThat(Duration.between(began(), run.result(Approved.class).at()).toDays()).isEqualTo(2);
    assertThat(mail.requests()).hasSize(3);
    assertThat(run.status().getRewinds()).isOne();
    run.recording().replaysWith(Approvals.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"message", "tuple", "call"})
  void aYesAtOnePriceBuysAtAnotherOnlyIfAnOperatorAcceptsThatVeryPrice(String how) {
    approvedAndRepriced("buys", how, 901);

    assertChangedSinceAReply(run);
    assertThat(run.paused().getDetail())
        .containsPattern("Approvals.java:\\d+: The match on prices")
        .containsSubsequence("{\"cents\":900}", "{\"cents\":901}", "--accept", "--waive", "peek");
    run.resume();
    assertChangedSinceAReply(run);
    reprice(90_000);
    run.accept();
    assertChangedSinceAReply(run);
    assertThat(run.paused().getDetail()).contains("{\"cents\":90000}");
    run.accept();
    assertThat(run.result(Long.class)).isEqualTo(90_000);
    assertThat(store.requests()).hasSize(1);
  }

  @Test
  void puttingTheOldTupleBackIsARepairToo() {
    approvedAndRepriced("buys", "message", 90_000);
    assertChangedSinceAReply(run);

    reprice(900);
    run.resume();

    assertThat(run.result(Long.class)).isEqualTo(900);
  }

  @Test
  void anAnswerInTheResponseBelongsToItsRequest() {
    boss.answer(it -> it);
    start("buys", "call");
    reprice(901);
    pack();

    assertThat(run.result(Long.class)).isEqualTo(901);
    assertThat(boss.requests()).hasSize(1);
  }

  @Test
  void aReplayThatSaysSomethingElseCannotBeAcceptedAndAWaiverAsksAgain() {
    start("mailsThePrice", "");
    reprice(901);
    approve("message");
    assertChangedSinceAReply(run);
    assertThat(run.paused().getDetail()).doesNotContain("--accept");
    assertThatThrownBy(run::accept).hasMessageContaining("nothing to accept");

    run.waive();
    skip(MINUTE);
    assertWaits(run);
    assertThat(run.labels().get("price")).containsExactly("901");
    approve("message");

    assertThat(run.result(Long.class)).isEqualTo(901);
    run.recording().replaysWith(Approvals.class);
  }

  @Test
  void aReplayThatAbortsAbortsTheWorkflow() {
    start("limitsThePrice", "message");
    approve("message");
    reprice(90_000);
    pack();

    assertThat(run.abortReason()).isEqualTo("too-dear");
  }

  /** Bug 817. */
  @Test
  void anApprovalAfterAReminderRepeatsNoMail() {
    start("remindsInABranch", "");
    skip(DAY);
    approve("message");
    reprice(800);
    pack();
    assertChangedSinceAReply(run);

    run.accept();
    skip(MINUTE);

    assertThat(run.isRunning()).as("whether it waits again").isFalse();
    assertThat(run.result(Long.class)).isEqualTo(800);
    assertThat(mail.requests()).containsExactly(new Text("reminder 0"), new Text("reminder 1"));
  }

  /** Bug 801. */
  @Test
  void aWaitThatOneRunHasLeftOutNeverGetsALaterQuestionsReply() {
    reprice(1_100);
    start("insuresIfDear", "");
    skip(DAY);
    reprice(900);
    approve("tuple");
    assertDoubtsAReply(run);

    reprice(1_200);
    run.resume();
    assertDoubtsAReply(run);
    assertThat(cluster.count(Approvals.REPLIES)).isOne();
  }

  @Test
  void aLateReplyDoesNotGoToAWaitThatHadTimedOutBeforeItsQuestion() {
    start("listensFirst", "");
    skip(DAY);
    reprice(901);
    skip(DAY);
    assertThat(run.status().getRewinds()).isOne();

    approve("tuple");

    assertDoubtsAReply(run);
  }

  @Test
  void aLostSeatIsSwappedOnlyForOneThatWasThere() {
    cluster.put(SEATS, new Text("first"));
    cluster.put(SEATS, new Text("second"));
    start("takesASeat", "message");
    approve("message");
    cluster.take(SEATS, new Text("first"), 1);
    pack();
    assertThat(run.result(String.class)).isEqualTo("second");

    cluster.put(SEATS, new Text("third"));
    start("takesASeat", "message");
    approve("message");
    replace(SEATS, new Text("third"), new Text("newer"));
    pack();
    assertChangedSinceAReply(run);

    cluster.take(SEATS, new Text("newer"), 1);
    run.resume();
    assertThat(run.abortReason()).isEqualTo("sold-out");
  }

  @Test
  void anApprovedOrderWaitsForCountedStockThatARivalHasTaken() {
    cluster.put(STOCK, new Unit(), 2);
    start("takesStock", "message");
    approve("message");
    cluster.take(STOCK, new Unit(), 1);
    pack();
    skip(DAY);
    assertWaits(run);

    cluster.put(STOCK, new Unit());

    run.committed();
    assertThat(cluster.count(STOCK)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"message", "tuple", "call"})
  void aDebitAfterTheApprovalIsMadeAgainEvenBesideARename(String how) {
    start("debitsAfterwards", how);
    approve(how);
    rename();
    replace(BUDGET, new Amount(5_000), new Amount(4_000));
    pack();

    assertThat(run.result(String.class)).isEqualTo("dana");
    assertThat(cluster.readAll(BUDGET).getFirst().tuple()).isEqualTo(new Amount(3_900));
  }

  /** The first check finds that the change has made no difference so far. */
  @Test
  void aValueThatIsKnownToBeStaleIsNotToldToAnybody() {
    start("mailsThePriceLater", "");
    reprice(901);
    pack();
    pack();

    assertThat(run.result(Long.class)).isEqualTo(901);
    assertThat(mail.requests()).containsExactly(new Text("901"));
  }

  @Test
  void aHotCounterIsRetried() {
    start("counts", "");
    for (int i = 0; i < 12; i++) {
      replace(BUDGET, new Amount(5_000 + i), new Amount(5_001 + i));
      pack();
    }
    pack();

    assertThat(run.result(Long.class)).isEqualTo(5_013);
  }

  @Test
  void soIsOneWhoseQuestionStaysTheSameAndThatKeepsChanging() {
    store.answer(it -> it);
    var runs = IntStream.range(0, 40).mapToObj(_ -> cluster.start("countsAlike", YES)).toList();

    assertThat(runs.stream().map(it -> it.result(Long.class))).doesNotHaveDuplicates();
  }

  @Test
  void aWorkerThatLosesItsJobTakesAnotherThoughAnAnswerIsPosted() {
    cluster.put(SEATS, new Text("first"));
    start("worksOnAJob", "");
    replace(SEATS, new Text("first"), new Text("newer"));
    pack();
    pack();
    approve("call");

    assertThat(run.result(String.class)).isEqualTo("yes");
    assertThat(boss.requests()).containsExactly(new Text("newer0"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"sleeps", "listens"})
  void aTimerIsNeverEarly(String how) {
    start("watchesAHeartbeat", how);
    skip(Duration.ofHours(23));
    replace(BUDGET, new Amount(5_000), new Amount(5_001));

    assertThat(run.result(Instant.class)).isAfter(began().plus(Duration.ofHours(23 + 24)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"message", "tuple", "call"})
  void aRetryByHandGivesAnOldYesToNoOtherPrice(String how) {
    failedAfterTheApproval(how);
    reprice(90_000);

    run.retry(bank.keys().getFirst());

    assertDoubtsAReply(run);
    run.waive();
    assertThat(run.result(Long.class)).isEqualTo(90_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"message", "tuple", "call"})
  void itNeedsAWaiverEvenIfNothingHasChanged(String how) {
    failedAfterTheApproval(how);

    run.retry(bank.keys().getFirst());

    Outcomes.waiveTheSeal(run);
    assertThat(run.result(Long.class)).isEqualTo(900);
  }

  private void failedAfterTheApproval(String how) {

    bank.failWith(503, Retry.standard().attempts()).answer(it -> it);
    start("paysFirst", how);
    skip(Duration.ofHours(2));
    approve(how);
    assertThat(run.paused().getReason()).isEqualTo("failed");
  }

  private void approvedAndRepriced(String type, String how, long cents) {
    start(type, how);
    approve(how);
    reprice(cents);
    pack();
  }

  private void start(String type, String how) {
    run = cluster.start(type, new Text(how));
    skip(MINUTE);
  }

  private Instant began() {
    return Instant.ofEpochMilli(run.status().getStartedWallMillis());
  }

  private void approve(String how) {
    switch (how) {
      case "tuple" -> cluster.put(Approvals.REPLIES, YES);
      case "call" -> boss.next().answer(YES);
      default -> run.send(Approvals.DECIDE, "m" + ++messages, YES);
    }
    skip(MINUTE);
  }

  private void pack() {
    store.next().answer(YES);
    skip(MINUTE);
  }

  private void rename() {
    replace(POLICY, new Policy("IT", "dana"), new Policy("Tech", "dana"));
  }

  private void reprice(long cents) {
    replace(PRICE, new Amount(price), new Amount(cents));
    price = cents;
    skip(MINUTE);
  }

  private <T extends Record> void replace(Channel<T> channel, T old, T with) {
    cluster.put(channel, with);
    cluster.take(channel, old, 1);
  }

  private void skip(Duration time) {
    cluster.skip(time);
    if (rough) {
      cluster.failOver();
    }
  }
}
