package dev.fermata.verification.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.stubs.Repeat;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Event.Call;
import dev.fermata.verification.history.Event.Fault;
import dev.fermata.verification.history.Event.Handling;
import dev.fermata.verification.history.Event.LateResponse;
import dev.fermata.verification.history.Event.LostMajority;
import dev.fermata.verification.history.Event.Outcome;
import dev.fermata.verification.history.Event.Placement;
import dev.fermata.verification.history.Event.PlacementDuring;
import dev.fermata.verification.history.Event.Query;
import dev.fermata.verification.history.Event.Read;
import dev.fermata.verification.history.Event.Refusal;
import dev.fermata.verification.history.Event.Reply;
import dev.fermata.verification.history.Event.Row;
import dev.fermata.verification.history.Event.Submission;
import dev.fermata.verification.history.History;
import dev.fermata.verification.history.HistoryFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each test spoils a good history in one way. In it, 3 units of stock are put at position 1, and
 * "po-1" is submitted at time 100, approved at 200, and acknowledged at 300 with position 5.
 */
class CheckerTest {
  private static final Limits LIMITS = Limits.atLeast(1).withInFlight(Duration.ofNanos(10_000));
  private static final long SILENCE_MICROS = 10_000_000;
  private static final String LINES = "[{\"item\":\"i\",\"price\":50,\"quantity\":2}]";

  private final List<Event> events = new ArrayList<>();
  private final Map<String, Model> models = new HashMap<>();

  @BeforeEach
  void recordAGoodHistory() {
    var seed =
        """
        {"put": [{"channel": "stock", "key": "i", "tuple": {}, "count": 3},
                 {"channel": "escrow", "key": "b", "tuple": {}, "count": 1000}]}""";
    add(new Submission("seed", Submission.TRANSACTION, seed, 0));
    add(new Outcome("seed", "1", null, null, 10));
    submit("po-1");
    add(new Outcome("po-1", "5", order("po-1", 90, "once"), null, 300));
  }

  @Test
  void aGoodHistoryPassesAlsoWhenMergedFromFiles(@TempDir Path folder) throws Exception {
    add(stock("5", 3, 250, 350), stock("6", 1, 400, 410));
    try (var even = new HistoryFile(folder.resolve("a.history"));
        var odd = new HistoryFile(folder.resolve("b.history"))) {
      for (int i = 0; i < events.size(); i++) {
        (i % 2 == 0 ? even : odd).accept(events.get(i));
      }
    }
    var verdict = Checker.check(HistoryFile.read(List.of(folder)), LIMITS);
    assertThat(verdict.violations()).isEmpty();
    assertThat(List.of(verdict.commits(), verdict.reads(), verdict.calls()))
        .containsExactly(1L, 2L, 4L);
  }

  @Test
  void aLostCommit() {
    assertBroken(Rule.SERIAL_ORDER, stock("6", 3, 400, 410));
  }

  @Test
  void aStagedEffectThatWasSeen() {
    assertBroken(Rule.SERIAL_ORDER, stock("3", 1, 150, 160));
  }

  @Test
  void halfACommit() {
    var queries = List.of(Query.all("stock", "i"), Query.all("orders", null));
    var results = List.of(List.of(new Row("i", "{}", 1)), List.<Row>of());
    assertBroken(Rule.SERIAL_ORDER, new Read(queries, "6", results, 400, 410));
  }

  @Test
  void aReadWithAMatchSeesOnlyWhatMatches() {
    var queries =
        List.of(
            new Query("reservations", null, "{\"quantity\": 2}"),
            new Query("reservations", "i", "{\"quantity\": 3}"));
    var reservation = new Row("i", "{\"quantity\": 2, \"order\": \"po-1\"}", 1);
    assertSound(new Read(queries, "6", List.of(List.of(reservation), List.of()), 400, 410));
  }

  @Test
  void overselling() {
    submit("po-2");
    assertBroken(Rule.SERIAL_ORDER, new Outcome("po-2", "6", order("po-2", 90, "once"), null, 300));
  }

  @Test
  void twoCommitsAtOnePosition() {
    add(new Submission("t", Submission.TRANSACTION, "{}", 0));
    assertBroken(Rule.SERIAL_ORDER, new Outcome("t", "5", null, null, 300));
  }

  @Test
  void soldOutIsTrueOnlyAfterTheCommit() {
    submit("po-2");
    assertSound(new Outcome("po-2", "6", null, "sold-out", 300));
  }

  @Test
  void soldOutWhileStockWouldDo() {
    submit("po-2");
    assertBroken(Rule.SERIAL_ORDER, new Outcome("po-2", "5", null, "sold-out", 300));
  }

  @Test
  void noFundsWhileEscrowWouldDo() {
    submit("po-2");
    assertBroken(Rule.SERIAL_ORDER, new Outcome("po-2", "6", null, "no-funds", 300));
  }

  @Test
  void reservedIsTrueOnlyOnceTooMuchOfTheItemIsAskedFor() {
    var take = "{\"take\":[{\"channel\":\"stock\",\"key\":\"i\",\"match\":{}}]}";
    var reserving = "{\"reserve\":true,\"lines\":" + LINES + "}";
    add(new Submission("t", Submission.TRANSACTION, take, 100));
    add(new Outcome("t", "6", null, "reserved", 300));
    add(new Submission("late", "purchase", reserving, 301));
    assertThat(broken()).contains(Rule.BUSINESS_REASON);

    add(new Submission("early", "purchase", reserving, 299));
    assertThat(broken()).doesNotContain(Rule.BUSINESS_REASON);

    var plenty = "{\"put\":[{\"channel\":\"stock\",\"key\":\"i\",\"count\":2}]}";
    add(new Submission("more", Submission.TRANSACTION, plenty, 20));
    add(new Outcome("more", "2", null, null, 30));
    assertThat(broken()).contains(Rule.BUSINESS_REASON);
  }

  @Test
  void reservedByNobodyElseOrLongAgo() {
    var reserving = "{\"reserve\":true,\"lines\":" + LINES + "}";
    long hour = 3_600_000_000L;
    add(new Submission("old", "purchase", reserving, 100), new Event.Cancellation("old", 150));
    add(new Outcome("old", null, null, "cancelled", 200));
    add(new Submission("new", "purchase", reserving, hour));
    assertBroken(Rule.BUSINESS_REASON, new Outcome("new", null, null, "reserved", hour + 100));
  }

  @Test
  void aStaleReadAfterAnAck() {
    assertBroken(Rule.REAL_TIME, stock("5", 3, 301, 310));
  }

  @Test
  void aReadThatGoesBackBehindAnother() {
    assertBroken(Rule.REAL_TIME, stock("6", 1, 210, 220), stock("4", 3, 230, 240));
  }

  @Test
  void anOutcomeThatChanges() {
    assertBroken(Rule.ONE_OUTCOME, new Outcome("po-1", null, null, "rejected", 400));
  }

  @Test
  void aWorkflowThatNeverEnds() {
    submit("po-2");
    assertBroken(Rule.ONE_OUTCOME);
  }

  @Test
  void aRefusedWorkflowThatRan() {
    submit("po-2");
    assertBroken(Rule.ONE_OUTCOME, new Refusal("po-2", 105));
  }

  @Test
  void aOnceCallTwiceEvenUnderAFault() {
    assertBroken(Rule.SENT_ONCE, crash(111, 150), quote("po-1", "once", "again", 95, 140));
  }

  @Test
  void aKeyedCallMayBeRepeatedAfterACrashThatCaughtItsAnswer() {
    assertSound(crash(115, 150), quote("po-1", "keyed", "again", 95, 140));
  }

  @Test
  void aKeyedCallRepeatedLongAfterItsAnswer() {
    assertBroken(Rule.FETCHED_ONCE, crash(150, 160), quote("po-1", "keyed", "again", 95, 170));
  }

  @Test
  void aKeyedCallRepeatedUnderAnotherKey() {
    var changed =
        new Call("po-1", "check", "", "other", "t", 7, 140, 140, Handling.ANSWERED, "x", 1);
    assertBroken(Rule.FETCHED_ONCE, crash(111, 150), changed);
  }

  @Test
  void aConfirmedAnswerFetchedAgain() {
    assertBroken(Rule.FETCHED_ONCE, crash(111, 290), approval("po-1", "again", 250));
  }

  @Test
  void aRepeatThatWasWrittenInTimeMayBeReadLate() {
    assertSound(
        crash(111, 290),
        repeated("approve", new Repeat(2, "sender-lost", 115, 120, SILENCE_MICROS), 900));
  }

  @Test
  void oneThatWasWrittenAfterItsAnswerWasRecordedHasNoExcuse() {
    assertBroken(
        Rule.FETCHED_ONCE,
        new LateResponse("po-1", "approve/", 110, 800),
        repeated("approve", new Repeat(2, "silence", 200, 250, SILENCE_MICROS), 900));
  }

  @Test
  void twoLeasesOfOneCallAtOnce() {
    assertBroken(
        Rule.ONE_LEASE,
        new Event.Lease("po-1", "check/", "first", 110, 150),
        new Event.Lease("po-1", "check/", "second", 140, 180));
  }

  @Test
  void aLeaseMayFollowAnother() {
    assertSound(
        new Event.Lease("po-1", "check/", "first", 110, 150),
        new Event.Lease("po-1", "check/", "second", 150, 190));
  }

  @Test
  void aServiceThatHadNotYetRespondedWasSilent() {
    assertSound(
        new LateResponse("po-1", "check/", 110, 200),
        repeated("check", new Repeat(2, "silence", 150, 160, SILENCE_MICROS), 210));
  }

  @Test
  void soWasOneThatReadTheRepeatBeforeTheFirstAttempt() {
    assertSound(repeated("check", new Repeat(2, "silence", 102, 104, SILENCE_MICROS), 105));
  }

  @Test
  void soWasOneThatNeverReadTheAttemptThatWasGivenUp() {
    assertSound(repeated("check", new Repeat(3, "silence", 150, 160, SILENCE_MICROS), 210));
  }

  @Test
  void oneThatHadRespondedWasNot() {
    assertBroken(
        Rule.FETCHED_ONCE,
        repeated("check", new Repeat(2, "silence", 150, 160, SILENCE_MICROS), 900));
  }

  @Test
  void norWasOneThatItsSenderDidNotWaitFor() {
    assertBroken(Rule.FETCHED_ONCE, repeated("check", new Repeat(2, "silence", 111, 112, 2), 900));
  }

  @ParameterizedTest
  @ValueSource(strings = {"status", "no-response", "sender-lost"})
  void noOtherReasonCountsUnlessTheHistoryShowsIt(String reason) {
    assertBroken(
        Rule.FETCHED_ONCE,
        new LateResponse("po-1", "check/", 110, 200),
        repeated("check", new Repeat(2, reason, 150, 160, SILENCE_MICROS), 210));
  }

  @Test
  void aFaultAfterARepeatWasWrittenDoesNotExplainIt() {
    assertBroken(
        Rule.FETCHED_ONCE,
        crash(115, 150),
        repeated("check", new Repeat(2, "sender-lost", 111, 112, SILENCE_MICROS), 210));
  }

  private static Call repeated(String operation, Repeat repeat, long readAt) {
    var how = operation.equals("approve") ? Handling.DEFERRED : Handling.ANSWERED;
    return new Call(
        "po-1", operation, "", operation + "/", "t", 7, readAt, readAt, how, "again", 1, repeat);
  }

  @Test
  void aFrozenWorkerMayLetGoOfALateRepeat() {
    assertSound(new Fault(Fault.Kind.FREEZE, "", 111, 249), approval("po-1", "again", 250));
  }

  @Test
  void anOrderThatIgnoresTheBestQuote() {
    replaceOrder(order("po-1", 100, "keyed"));
    assertBroken(Rule.TRUE_RESULT);
  }

  @Test
  void anOrderThatForgetsAQuote() {
    replaceOrder(order("po-1", 90, "once").replace("\"q1\",", ""));
    assertBroken(Rule.TRUE_RESULT);
  }

  @Test
  void anApprovalThatWasNeverSent() {
    events.removeIf(Reply.class::isInstance);
    assertBroken(Rule.TRUE_RESULT);
  }

  @Test
  void twoDigestsForOneRound() {
    add(crash(111, 150));
    assertBroken(
        Rule.ONE_DIGEST,
        call("po-1", "report", "40", "abc", 1, 120, Handling.ANSWERED),
        call("po-1", "report", "40", "abd", 1, 140, Handling.ANSWERED));
  }

  @Test
  void anAckWithoutAMajority() {
    assertBroken(Rule.MAJORITY, new Placement(false, "b", 4), new LostMajority(4, 150, 350));
  }

  @Test
  void anAckWithoutTheMajorityOfAShardThatHadTheKeyAtTheTime() {
    var loss = new LostMajority(4, 150, 350);
    assertSound(loss, new PlacementDuring(false, "b", new LostMajority(4, 0, 50)));
    assertBroken(Rule.MAJORITY, new PlacementDuring(false, "b", loss));
  }

  @Test
  void anAckWithoutTheMajorityOfAShardThatWasOnlyObserved() {
    Model looks =
        _ -> WorkflowEffects.observing(new WorkflowEffects.Count(Query.all("stock", "i"), 1, 1));
    models.put("look", looks);
    add(new Submission("l", "look", "{}", 400), new Outcome("l", "6", "{}", null, 500));
    assertSound(new Placement(false, "i", 4), new LostMajority(5, 350, 550));
    assertBroken(Rule.MAJORITY, new LostMajority(4, 350, 550));
  }

  @Test
  void aCommitMayBeAcknowledgedAfterItsMajorityWentOrWithoutAnotherShards() {
    assertSound(
        new Placement(false, "b", 4), new LostMajority(4, 250, 350), new LostMajority(5, 0, 999));
  }

  @Test
  void abortsThatNothingExplains() {
    var reasons =
        List.of("too-few-quotes", "no-credit", "rejected", "approval-expired", "conflict");
    for (var reason : reasons) {
      submit(reason);
      add(new Outcome(reason, null, null, reason, 300));
    }
    assertThat(broken()).hasSameSizeAs(reasons).containsOnly(Rule.BUSINESS_REASON);
  }

  @Test
  void aRunWithoutCommits() {
    events.clear();
    assertBroken(Rule.PROGRESS);
  }

  private void submit(String id) {
    var input =
        """
        {"buyer": "b", "lines": %s, "minQuotes": 1, "quoteTimeoutMs": 30, "approvalTimeoutMs": 30,
         "suppliers": [{"name": "keyed", "keyed": true}, {"name": "once", "keyed": false}]}""";
    add(
        new Submission(id, "purchase", input.formatted(LINES), 100),
        quote(id, "keyed", "q1", 100, 110),
        quote(id, "once", "q2", 90, 110),
        call(id, "check", "", "c", 1, 110, Handling.ANSWERED),
        approval(id, "a", 110),
        new Reply(id, "approve/", "a", 200, 210, true));
  }

  private static String order(String id, long amount, String supplier) {
    return """
    {"order": "%s", "lines": %s, "amount": %d, "supplier": "%s", "quotes": ["q1", "q2"],
     "credit": "c", "approval": "a", "digest": null}"""
        .formatted(id, LINES, amount, supplier);
  }

  private void replaceOrder(String order) {
    events.set(events.size() - 1, new Outcome("po-1", "5", order, null, 300));
  }

  private static Call quote(String id, String supplier, String ref, long amount, long at) {
    return call(id, "quote", supplier, ref, amount, at, Handling.ANSWERED);
  }

  private static Call approval(String id, String ref, long at) {
    return call(id, "approve", "", ref, 1, at, Handling.DEFERRED);
  }

  private static Call call(
      String id, String operation, String subject, String ref, long value, long at, Handling how) {
    var key = operation + "/" + subject;
    return new Call(id, operation, subject, key, "t", 7, at, at, how, ref, value);
  }

  private static Read stock(String position, long units, long beganAt, long endedAt) {
    var rows = List.of(List.of(new Row("i", "{}", units)));
    return new Read(List.of(Query.all("stock", "i")), position, rows, beganAt, endedAt);
  }

  private static Fault crash(long beganAt, long endedAt) {
    return new Fault(Fault.Kind.CRASH, "", beganAt, endedAt);
  }

  private void add(Event... more) {
    events.addAll(List.of(more));
  }

  private void assertBroken(Rule rule, Event... more) {
    add(more);
    assertThat(broken()).containsExactly(rule);
  }

  private void assertSound(Event... more) {
    add(more);
    assertThat(broken()).isEmpty();
  }

  private List<Rule> broken() {
    var history = new History();
    events.forEach(history::add);
    var verdict = Checker.check(history, LIMITS, models);
    return verdict.violations().stream().map(Violation::rule).toList();
  }
}
