package dev.fermata.testkit.rules;

import static dev.fermata.testkit.rules.Shop.APPROVALS;
import static dev.fermata.testkit.rules.Shop.INBOX;
import static dev.fermata.testkit.rules.Shop.LAMPS;
import static dev.fermata.testkit.rules.Shop.ORDERS;
import static dev.fermata.testkit.rules.Shop.PRICE;
import static dev.fermata.testkit.rules.Shop.UNIT;
import static dev.fermata.testkit.rules.Shop.YES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Workers;
import dev.fermata.testkit.rules.Shop.Price;
import dev.fermata.testkit.rules.Shop.Text;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No output leaves unless a check has followed the step that made it. */
@ParameterizedClass
@EnumSource(Workers.class)
class CheckedOutputsTest extends OnEachWorker {
  CheckedOutputsTest(Workers workers) {
    super(workers, Outputs.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"call", "label", "progress", "response"})
  void anOutputLongAfterItsMatchIsCheckedToo(String output) {
    quotes.answer(it -> it);
    cluster.put(LAMPS, UNIT);
    var run = start("book", output);
    cluster.take(LAMPS, UNIT, 1);

    run.send(INBOX, "m", YES);
    pass(1);

    assertThat(run.status().getEnding().getReason()).isEqualTo("sold-out");
    assertThat(told.requests()).isEmpty();
    assertThat(run.labels()).isEmpty();
  }

  @Test
  void aWatchdogCallsOnlyAWholeWaitAfterTheLastChange() {
    cluster.put(PRICE, new Price(1));
    start("watch");
    pass(4);
    long changedAt = millis();
    replace(PRICE, new Price(1), new Price(2));

    told.next();

    assertThat(millis() - changedAt).isGreaterThanOrEqualTo(8_000);
  }

  @Test
  void theLastLabelsShowWithTheCommit() {
    var run = approvedOrder("", 5_000);

    assertThat(run.committed().labels()).isEqualTo(status("ordered"));
  }

  @Test
  void anOrderThatItsReplayAbortsHasTheLabelsOfThatReplay() {
    var run = approvedOrder("", 100);

    assertThat(run.abortReason()).isEqualTo("over-budget");
    assertThat(run.labels()).isEqualTo(status("refused"));
  }

  @Test
  void anOrderThatIsPausedAtItsCommitNeverShowsItsLastLabels() {
    var run = approvedOrder("", 4_000);

    assertThat(run.paused().getReason()).isEqualTo("conflict");
    assertThat(run.labels()).isEqualTo(status("waiting"));
    run.cancel();
    assertThat(run.labels()).isEqualTo(status("waiting"));
  }

  @Test
  void anOrderThatIsVetoedNeverShowsItsLastLabels() {
    var bank = cluster.stub(Outputs.VOTE, Text.class);
    var run = approvedOrder("by vote", 5_000);
    var vote = bank.next();
    assertThat(run.labels()).isEqualTo(status("waiting"));

    vote.fail(422);

    assertThat(run.abortReason()).isEqualTo("vetoed");
    assertThat(run.labels()).isEqualTo(status("waiting"));
  }

  @Test
  void aTupleThatWasOnlyGuessedShowsInNoLabel() {
    var run = start("buy");
    assertThat(run.labels()).isEmpty();

    cluster.put(LAMPS, UNIT);

    assertThat(run.committed().labels()).isEqualTo(status("found"));
  }

  @Test
  void aLaterCheckDoesNotMakeAnOutputYoungerThanItsReply() {
    cluster.put(PRICE, new Price(900));
    var run = start("show");
    pass(4);
    cluster.put(APPROVALS, YES);
    pass(4);
    replace(PRICE, new Price(900), new Price(90_000));
    pass(4);

    cluster.put(LAMPS, UNIT);

    assertThat(run.paused().getReason()).isEqualTo("conflict");
    assertThat(cluster.readAll(ORDERS)).isEmpty();
  }

  private Run approvedOrder(String how, long budgetAtTheCommit) {
    cluster.put(PRICE, new Price(5_000));
    var run = start("order", how);
    replace(PRICE, new Price(5_000), new Price(budgetAtTheCommit));
    run.send(INBOX, "m", YES);
    return run;
  }

  private static Map<String, List<String>> status(String value) {
    return Map.of("status", List.of(value));
  }
}
