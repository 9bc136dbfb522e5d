package dev.fermata.testkit.rules;

import static dev.fermata.testkit.rules.Shop.APPROVALS;
import static dev.fermata.testkit.rules.Shop.INBOX;
import static dev.fermata.testkit.rules.Shop.PRICE;
import static dev.fermata.testkit.rules.Shop.PRICES;
import static dev.fermata.testkit.rules.Shop.YES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Workers;
import dev.fermata.testkit.rules.Accepted.Bill;
import dev.fermata.testkit.rules.Shop.Price;
import dev.fermata.testkit.rules.Shop.Text;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An acceptance commits only what its pause has named. */
@ParameterizedClass
@EnumSource(Workers.class)
class AcceptancesTest extends OnEachWorker {
  AcceptancesTest(Workers workers) {
    super(workers, Accepted.class);
  }

  @Test
  void aPauseNamesEveryChangedValueOfALongResult() {
    var run = billOf(4);
    for (int i = 0; i < 4; i++) {
      replace(PRICES.at("line " + i), new Price(900), new Price(i < 3 ? 950 : 90_000));
    }
    run.send(INBOX, "m", YES);

    assertThat(run.paused().getDetail())
        .contains("lines[0].cents is 950, and was 900", "lines[3].cents is 90000, and was 900")
        .contains("4 matches have changed")
        .doesNotContain("brass");
    run.accept();
    assertThat(run.result(Bill.class).lines().getLast().cents()).isEqualTo(90_000);
  }

  @Test
  void aLongDifferenceIsShownAndAcceptedInParts() {
    int lines = 100;
    var run = billOf(lines);
    for (int i = 0; i < lines; i++) {
      replace(PRICES.at("line " + i), new Price(900), new Price(1_000 + i));
    }
    run.send(INBOX, "m", YES);

    var shown = new ArrayList<String>();
    do {
      shown.add(run.paused().getDetail());
      run.accept();
      pass(2);
    } while (run.isRunning() && shown.size() < lines);

    assertThat(shown).hasSizeBetween(2, 5);
    var all = String.join("", shown);
    var bill = run.result(Bill.class).lines();
    for (int i = 0; i < lines; i++) {
      assertThat(all).containsOnlyOnce("lines[%d].cents is %d,".formatted(i, bill.get(i).cents()));
    }
  }

  @Test
  void aValueThatChangesAfterThePausePausesItAgain() {
    cluster.put(APPROVALS, new Text("acme"));
    cluster.put(PRICES.at("acme"), new Price(900));
    cluster.put(PRICES.at("bolt"), new Price(950));
    var run = start("supplied");
    replace(APPROVALS, new Text("acme"), new Text("bolt"));
    run.send(INBOX, "m", YES);
    assertThat(run.paused().getDetail()).contains("It would now return: 950");
    replace(PRICES.at("bolt"), new Price(950), new Price(90_000));

    run.accept();

    assertThat(run.paused().getDetail()).contains("It would now return: 90000");
    run.resume();
    assertThat(run.paused().getDetail()).as("the last acceptance is spent").contains("90000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"put", "call", "child", "id"})
  void allThatFollowsTheCommitIsNamedAndBound(String effect) {
    cluster.stub(Accepted.PAY, Price.class).answer(_ -> YES);
    var run = pausedOrder(effect);
    assertThat(differenceOf(run)).containsSubsequence("would now", "950", "no longer", "900");
    replace(PRICE, new Price(950), new Price(90_000));

    run.accept();

    assertThat(differenceOf(run)).containsSubsequence("would now", "90000", "no longer", "900");
    run.accept();
    run.committed();
  }

  @Test
  void aCallThatDiffersOnlyInItsKeyIsNamed() {
    cluster.stub(Accepted.PAY, Price.class).answer(_ -> YES);

    assertThat(differenceOf(pausedOrder("key"))).contains("would now call bank/pay under the key");
  }

  @Test
  void aBusyBudgetAfterTheReplyDoesNotUndoAnAcceptance() {
    cluster.put(Accepted.BUDGET, new Price(5_000));
    var run = pausedOrder("debit");
    assertThat(differenceOf(run)).contains("4050");
    replace(Accepted.BUDGET, new Price(5_000), new Price(3_000));

    run.accept();

    run.committed();
    assertThat(cluster.readAll(Accepted.BUDGET).getFirst().tuple()).isEqualTo(new Price(2_050));
  }

  private Run billOf(int lines) {
    for (int i = 0; i < lines; i++) {
      cluster.put(PRICES.at("line " + i), new Price(900));
    }
    return start("bill", Integer.toString(lines));
  }

  private Run pausedOrder(String effect) {
    cluster.put(PRICE, new Price(900));
    var run = start("order", effect);
    replace(PRICE, new Price(900), new Price(950));
    run.send(INBOX, "m", YES);
    return run;
  }

  private static String differenceOf(Run run) {
    return run.paused()
        .getDetail()
        .lines()
        .filter(it -> it.startsWith("It would"))
        .toList()
        .toString();
  }
}
