package dev.fermata.testkit.rewinds;

import static dev.fermata.testkit.rewinds.Deeds.GO;
import static dev.fermata.testkit.rewinds.Deeds.LOT;
import static dev.fermata.testkit.rewinds.Deeds.NOTES;
import static dev.fermata.testkit.rewinds.Deeds.PAY;
import static dev.fermata.testkit.rewinds.Deeds.SEATS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.workflow.Conflicts;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.rewinds.Deeds.Text;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rule of rewinds, sentence by sentence: in memory, and from checkpoints after failovers. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class RuleTest {
  private final boolean reloads;
  private final TestCluster cluster;
  private final Stub<Text, Text> bank;
  private String lot = "";

  RuleTest(boolean reloads) {
    this.reloads = reloads;
    cluster = reloads ? TestCluster.resumingAtEveryWait(Deeds.class) : TestCluster.of(Deeds.class);
    bank = cluster.stub(PAY, Text.class);
  }

  @Test
  void aChangedDeedIsNotSentUntilTheOldOneIsWaived() {
    var run = paying("a");
    changeLot("b");

    assertThat(run.paused().getReason()).isEqualTo("conflict");
    assertThat(run.paused().getDetail())
        .contains("it needed at least 1 × {\"text\":\"a\"} on notes/lot")
        .contains("send the call bank/pay {\"text\":\"b\"} (Deeds.java:")
        .contains("has sent: bank/pay {\"text\":\"a\"}.")
        .contains("--waive", ".question()", "callAfterCommit");
    run.resume();
    pass();
    assertThat(run.paused().getReason()).isEqualTo("conflict");
    assertThat(sent()).containsExactly("a");

    run.waive();
    pass();
    assertThat(finish(run)).isEqualTo("b");
    assertThat(sent()).containsExactly("a", "b");
  }

  @Test
  void aWaiverIsOnlyForTheDeedsThatWereOwed() {
    var run = paying("a");
    changeLot("b");
    run.waive();
    pass();
    changeLot("c");

    assertThat(run.paused().getDetail()).contains("has sent: bank/pay {\"text\":\"b\"}.");
    assertThat(run.paused().getDetail()).doesNotContain("{\"text\":\"a\"}");
    assertThat(sent()).containsExactly("a", "b");
  }

  @Test
  void aWaivedDeedThatIsMadeAgainIsNotSentTwiceAndCountsAgain() {
    var run = paying("a");
    changeLot("b");
    run.waive();
    pass();
    changeLot("b,a");
    changeLot("b,c");

    assertThat(run.paused().getDetail()).contains("has sent: bank/pay {\"text\":\"a\"}.");
    assertThat(sent()).containsExactly("a", "b");
  }

  @Test
  void aResumeGoesOnIfTheMatchHasTurnedBack() {
    var run = paying("a");
    changeLot("b");
    changeLot("a");
    run.resume();

    assertThat(finish(run)).isEqualTo("a");
    assertThat(sent()).containsExactly("a");
  }

  @Test
  void aRunThatOwesCannotCommitButCanBeCancelled() {
    var run = paying("a");
    changeLot("");
    cluster.put(GO, new Text(""));

    assertThat(run.paused().getDetail()).contains("It would commit, but it leaves out");
    run.cancel();
    assertThat(run.abortReason()).isEqualTo("cancelled");
    assertThat(cluster.count(GO)).isOne();
  }

  @Test
  void aRunThatOwesMayAbort() {
    var run = paying("a");
    changeLot("sold out");

    assertThat(run.abortReason()).isEqualTo("sold-out");
  }

  @Test
  void aNewDeedLeavesOnceAllOldOnesAreMade() {
    var run = paying("a,a,b");
    changeLot("a,a,b,a");

    assertThat(finish(run)).isEqualTo("a,a,b,a");
    assertThat(sent()).containsExactly("a", "a", "b", "a");
  }

  @Test
  void deedsMustComeInAnOrderThatReallyHappened() {
    var run = paying("open,close");
    changeLot("close,open");
    cluster.put(GO, new Text(""));

    assertThat(run.paused().getDetail()).contains("\"open\"} (which it makes in another order)");
    run.waive();
    assertThat(run.result(String.class)).isEqualTo("close,open");
    assertThat(sent()).containsExactly("open", "close");
  }

  @Test
  void deedsThatLeftTogetherMayMoveToOtherBranches() {
    bank.answer(it -> it);
    var run = start("paysInParallel", "", "a,b,c");
    changeLot("d,c,a,b");

    assertThat(finish(run)).isEqualTo("d,c,a,b");
    assertThat(sent()).containsExactlyInAnyOrder("a", "b", "c", "d");
  }

  @ParameterizedTest
  @CsvSource({"pays, question, 2", "pays, keyed, 1", "finds, plain, 2", "finds, deed, 1"})
  void onlyAQuestionIsAskedAnewAndAGetIsOneByDefault(String type, String how, int requests) {
    var finder = cluster.stub(Deeds.FIND, Deeds.Search.class).answer(_ -> new Text(""));
    bank.answer(it -> it);
    var run = start(type, how, "a");
    changeLot("b");

    assertThat(bank.keys().size() + finder.keys().size()).isEqualTo(requests);
    assertThat(run.status().hasPaused()).isEqualTo(requests == 1);
  }

  @ParameterizedTest
  @CsvSource({
    "keyed, answered, 2, 1",
    "keyed cancels, answered, 2, 1",
    "keyed told, LOST, 1, 1",
    "keyed told cancels, LOST, 1, 1",
    "keyed told question, answered, 2, 2",
    "keyed told cancels question, answered, 2, 2",
    "once, LOST, 1, 1",
    "once cancels, LOST, 1, 1",
    "once question, answered, 2, 2",
    "once cancels question, answered, 2, 2"
  })
  void aCallThatWasGivenUpAndIsWantedAgain(String how, String outcome, int requests, int keys) {
    var run = start("givesUp", how, "a");
    cluster.skip(Duration.ofMinutes(2));
    bank.answer(_ -> new Text("answered"));
    changeLot("b");

    assertThat(finish(run)).isEqualTo(outcome);
    assertThat(bank.requests()).hasSize(requests);
    assertThat(bank.keys().stream().distinct()).hasSize(keys);
    run.recording().replaysWith(Deeds.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "join", "private channel", "shared channel", "cancellation"})
  void aTimerStartsAfreshOnlyIfSomethingDifferentHasReachedIt(String way) {
    var run = start("sleeps", way, "a");
    cluster.skip(Duration.ofMinutes(50));
    changeLot("b");
    cluster.skip(Duration.ofMinutes(9));
    assertThat(run.isRunning()).isTrue();

    // Nothing watches the lot during the sleep, so the rewind comes when that ends.
    cluster.skip(Duration.ofMinutes(way.equals("none") ? 2 : 59));
    assertThat(run.isRunning()).isEqualTo(!way.equals("none"));
    assertThat(run.committed().status().getRewinds()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"before, false", "after, true"})
  void soDoesAReadingOfTheClock(String when, boolean conflicts) {
    bank.answer(it -> it);
    var run = start("stamps", when, "a");
    changeLot("b");

    assertThat(run.status().getRewinds()).isPositive();
    assertThat(run.status().hasPaused()).isEqualTo(conflicts);
    assertThat(bank.requests()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"z y x call", "y call z x", "call z x y", "y x call z", "x z y call"})
  void matchesThatWereBlockedKeepTheirPlacesAmongTheAnswers(String order) {
    var run = start("races", "", "a");
    var call = bank.next();
    bank.answer(it -> it);
    for (var next : order.split(" ", -1)) {
      if (next.equals("call")) {
        call.answer(new Text(next));
      } else {
        cluster.put(NOTES.at(next), new Text(next));
      }
      pass();
    }
    changeLot("b");
    changeLot("c");
    cluster.put(GO, new Text(""));

    assertThat(run.committed().status().getRewinds()).isPositive();
    assertThat(sent()).containsExactly("call", order);
  }

  @Test
  void aLongRowOfReadsStillComesBeforeTheOldAnswers() {
    var run = start("racesAReader", "", "a");
    var calls = List.of(bank.next(), bank.next());
    bank.answer(it -> it);
    for (var call : calls.reversed()) {
      call.answer(call.request());
      pass();
    }
    changeLot("b");
    cluster.put(GO, new Text(""));

    assertThat(run.committed().status().getRewinds()).isPositive();
    assertThat(sent()).containsExactly("after 0", "after 200", "after 200, after 0");
  }

  @Test
  void aCrowdThatIsRewoundKeepsTheTuplesThatAreStillThere() {
    var office = cluster.stub(Deeds.MAY, Text.class);
    bank.answer(it -> it);
    IntStream.range(0, 30).forEach(seat -> cluster.put(SEATS, new Text("s" + seat)));
    lot = "a";
    cluster.put(LOT, new Text(lot));
    var runs =
        IntStream.range(0, 8)
            .mapToObj(it -> cluster.start("holdsSeats", new Text("" + it)))
            .toList();
    var permits = runs.stream().map(_ -> office.next()).toList();
    permits.forEach(it -> it.answer(it.request()));
    pass();
    var holds = sent();
    changeLot("b");
    permits = runs.stream().map(_ -> office.next()).toList();
    pass();
    permits.reversed().forEach(it -> it.answer(it.request()));
    pass();
    cluster.put(GO, new Text(""));

    assertThat(runs.stream().map(run -> run.result(String.class)))
        .containsExactlyInAnyOrderElementsOf(holds);
  }

  @ParameterizedTest
  @CsvSource({
    "once, 'n,a,b,c', b a",
    "once, 'a,n,b,c', b a",
    "once, 'a,b,n,c', b a",
    "keyed, 'c,b,a', c a",
    "question, 'n,a,b,c', b a",
    "question, 'a,n,b,c', c a",
  })
  void runnersThatHaveMovedEndInTheirOldOrder(String how, String nextLot, String order) {
    var run = start("racesTheLot", how, "a,b,c");
    var calls = List.of(bank.next(), bank.next(), bank.next());
    for (var next : order.split(" ", -1)) {
      answer(calls, next);
    }
    bank.next().answer(new Text(""));
    changeLot(nextLot);
    waiveThePauseOverAPostedAnswer(run);

    assertThat(finish(run)).isEqualTo(order);
    assertThat(sent()).containsOnlyOnce("won: " + order).containsOnlyOnce(order.split(" ", -1));
    if (!how.equals("question")) {
      assertThat(sent()).containsExactlyInAnyOrder("a", "b", "c", "won: " + order);
    }
  }

  @Test
  void aRaceThatGetsAnotherWinnerIsNotAnnouncedAgain() {
    var run = start("racesTheLot", "", "watcher,a");
    answer(List.of(bank.next()), "a");
    cluster.put(NOTES.at("watcher"), new Text("watcher"));
    bank.next().answer(new Text(""));
    changeLot("watcher,n,a");
    waiveThePauseOverAPostedAnswer(run);

    assertThat(run.paused().getDetail())
        .contains("has sent: bank/pay {\"text\":\"won: a watcher\"}");
    assertThat(sent()).doesNotContain("won: watcher a");
  }

  @Test
  void branchesThatHaveMovedPassAChannelInTheirOldOrder() {
    cluster.put(SEATS, new Text(""), 10);
    var run = start("sharesAStock", "", "a,b,c");
    var reservations = List.of(bank.next(), bank.next(), bank.next());
    bank.answer(it -> it);
    List.of("c", "b", "a").forEach(it -> answer(reservations, "reserve " + it));
    changeLot("n,a,b,c");
    waiveThePauseOverAPostedAnswer(run);
    cluster.put(GO, new Text(""));

    assertThat(run.committed().status().getRewinds()).isPositive();
    assertThat(sent()).hasSize(8).doesNotHaveDuplicates();
  }

  @Test
  void aNewBranchLeavesACallToItsMakerWhoComesLater() {
    bank.answer(it -> it.text().equals("next") ? new Text("" + bank.requests().size()) : it);
    var run = start("asksAlike", "", "one");
    changeLot("both");

    assertThat(finish(run)).isEqualTo("2 3");
  }

  /** A held call's answer is posted, so that of a deed is a reply, which a retry may not reuse. */
  private void waiveThePauseOverAPostedAnswer(Run run) {
    assertThat(run.paused().getDetail()).contains(Conflicts.OVER_A_CHANGE);
    run.waive();
    pass();
  }

  private void answer(List<Stub<Text, Text>.Held> calls, String request) {
    calls.stream()
        .filter(it -> it.request().text().equals(request))
        .forEach(it -> it.answer(it.request()));
    cluster.skip(Duration.ofSeconds(1));
  }

  private Run paying(String firstLot) {
    bank.answer(it -> it);
    return start("pays", "", firstLot);
  }

  private Run start(String type, String how, String firstLot) {
    lot = firstLot;
    cluster.put(LOT, new Text(lot));
    var run = cluster.start(type, new Text(how));
    pass();
    return run;
  }

  private void changeLot(String next) {
    cluster.put(LOT, new Text(next));
    cluster.take(LOT, new Text(lot), 1);
    lot = next;
    pass();
  }

  private void pass() {
    cluster.skip(Duration.ofSeconds(3));
    if (reloads) {
      cluster.failOver();
    }
  }

  private String finish(Run run) {
    cluster.put(GO, new Text(""));
    return run.result(String.class);
  }

  private List<String> sent() {
    return bank.requests().stream().map(Text::text).toList();
  }
}
