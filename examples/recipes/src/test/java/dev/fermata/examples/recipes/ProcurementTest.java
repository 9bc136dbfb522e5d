package dev.fermata.examples.recipes;

import static dev.fermata.examples.recipes.Procurement.BUDGETS;
import static dev.fermata.examples.recipes.Procurement.DECIDE;
import static dev.fermata.examples.recipes.Procurement.POLICIES;
import static dev.fermata.examples.recipes.Procurement.PRICES;
import static dev.fermata.examples.recipes.Procurement.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channel;
import dev.fermata.api.Copies;
import dev.fermata.examples.recipes.Procurement.Budget;
import dev.fermata.examples.recipes.Procurement.Decision;
import dev.fermata.examples.recipes.Procurement.Order;
import dev.fermata.examples.recipes.Procurement.Policy;
import dev.fermata.examples.recipes.Procurement.Price;
import dev.fermata.examples.recipes.Procurement.Question;
import dev.fermata.examples.recipes.Procurement.Request;
import dev.fermata.examples.recipes.Procurement.Unit;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Sent;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProcurementTest {
  private static final List<String> APPROVERS = List.of("dana", "eli");

  private TestCluster cluster;
  private Stub<Question, Unit> mail;
  private int messages;

  @BeforeEach
  void useEveryCheckOfTheKit() {
    use(TestCluster.resumingAtEveryWait(Procurement.class).changingEachMatch());
  }

  private void use(TestCluster fresh) {
    cluster = fresh;
    mail = cluster.stub(Procurement.MAIL, Question.class).answer(_ -> new Unit());
    cluster.put(POLICIES.at("lab"), new Policy("Lab", APPROVERS));
    cluster.put(PRICES.at("lamp"), new Price(900));
    cluster.put(BUDGETS.at("lab"), new Budget(100_000));
    cluster.put(STOCK.at("lamp"), new Unit(), 100);
  }

  @Test
  void aHundredPurchasesOfOneCostCentreAllCommit() {
    use(TestCluster.of(Procurement.class));
    var runs = Stream.generate(this::start).limit(100).toList();
    for (var run : runs) {
      assertThat(run.progress(Question.class).budgetLeft()).isEqualTo(100_000);
    }
    for (var approver : APPROVERS) {
      runs.forEach(run -> approve(run, approver, 900));
    }

    runs.forEach(Run::committed);
    assertThat(cluster.readAll(BUDGETS.at("lab")))
        .containsExactly(new Copies<>(new Budget(10_000), 1));
    assertThat(cluster.count(STOCK.at("lamp"))).isZero();
    assertThat(mail.requests()).hasSize(200);
  }

  @Test
  void aChangedPriceIsAskedAgainAndAnOldYesDoesNotCount() {
    var run = start();
    approve(run, "dana", 900).reply();
    replace(PRICES.at("lamp"), new Price(900), new Price(90_000));
    approve(run, "eli", 900).reply();

    assertThat(approve(run, "dana", 900).refusal()).isEqualTo("That is not the open question.");
    APPROVERS.forEach(approver -> approve(run, approver, 90_000).reply());
    assertThat(run.result(Order.class).cents()).isEqualTo(90_000);
    assertThat(mail.requests())
        .extracting(Question::cents)
        .containsExactly(900L, 900L, 90_000L, 90_000L);
  }

  @Test
  void soIsAPriceThatChangesBack() {
    var run = start();
    approve(run, "dana", 900).reply();
    replace(PRICES.at("lamp"), new Price(900), new Price(950));
    approve(run, "eli", 900).reply();
    approve(run, "dana", 950).reply();
    replace(PRICES.at("lamp"), new Price(950), new Price(900));
    approve(run, "eli", 950).reply();

    APPROVERS.forEach(approver -> approve(run, approver, 900).reply());
    assertThat(run.result(Order.class).cents()).isEqualTo(900);
  }

  @Test
  void aRenamedCostCentreChangesNoTimeAndRepeatsNoReminder() {
    var run = start();
    approve(run, "dana", 900).reply();
    replace(POLICIES.at("lab"), new Policy("Lab", APPROVERS), new Policy("Research", APPROVERS));
    cluster.skip(Duration.ofHours(60));
    approve(run, "eli", 900).reply();

    var approvals = run.result(Order.class).approvals();
    assertThat(Duration.between(approvals.get(0).at(), approvals.get(1).at()).toHours())
        .isEqualTo(60);
    assertThat(mail.requests())
        .extracting(Question::approver)
        .containsExactly("dana", "eli", "eli", "eli");
    assertThat(run.status().getRewinds()).isZero();
  }

  @Test
  void aBudgetThatIsSpentMeanwhileAbortsIt() {
    var run = start();
    approve(run, "dana", 900).reply();
    replace(BUDGETS.at("lab"), new Budget(100_000), new Budget(899));
    approve(run, "eli", 900).reply();

    assertThat(run.abortReason()).isEqualTo("over-budget");
  }

  @Test
  void theManualShowsThisCode() throws IOException {
    var page = Files.readString(Path.of("../../docs/rewinds.md"));
    var example = page.split("```java\n", 2)[1].split("```", 2)[0];

    assertThat(
            Files.readString(
                Path.of("src/main/java/dev/fermata/examples/recipes/Procurement.java")))
        .containsIgnoringWhitespaces(example);
  }

  private Run start() {
    return cluster.start("procure", new Request("lab", "lamp", 1));
  }

  private Sent<Unit> approve(Run run, String approver, long cents) {
    return run.send(DECIDE, "m" + ++messages, new Decision(approver, cents, true));
  }

  private <T extends Record> void replace(Channel<T> channel, T old, T with) {
    cluster.take(channel, old, 1);
    cluster.put(channel, with);
  }
}
