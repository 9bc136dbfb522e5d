package dev.fermata.examples.requisition;

import static dev.fermata.examples.requisition.Requisition.AMEND;
import static dev.fermata.examples.requisition.Requisition.DECIDE;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channel;
import dev.fermata.api.Operation;
import dev.fermata.examples.requisition.Requisition.Amendment;
import dev.fermata.examples.requisition.Requisition.Charge;
import dev.fermata.examples.requisition.Requisition.Decision;
import dev.fermata.examples.requisition.Requisition.Mail;
import dev.fermata.examples.requisition.Requisition.Order;
import dev.fermata.examples.requisition.Requisition.Parcel;
import dev.fermata.examples.requisition.Requisition.Progress;
import dev.fermata.examples.requisition.Requisition.Receipt;
import dev.fermata.examples.requisition.Requisition.Request;
import dev.fermata.examples.requisition.Requisition.Stage;
import dev.fermata.examples.requisition.Requisition.Total;
import dev.fermata.examples.requisition.Requisition.Unit;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequisitionTest {
  record Ended(String id, String state) {}

  private static final Channel<Unit> CHAIRS = Requisition.SUPPLIES.at("chair");

  private final TestCluster cluster =
      TestCluster.resumingAtEveryWait(Requisition.class).changingEachMatch();
  private final Stub<Mail, Unit> mail =
      cluster.stub(Requisition.ASK, Mail.class).answer(_ -> new Unit());
  private final Stub<Ended, Unit> endings =
      cluster.stub(Operation.of("mail", "ended", Unit.class), Ended.class).answer(_ -> new Unit());
  private final Stub<Charge, Receipt> bank =
      cluster.stub(Requisition.AUTHORIZE, Charge.class).answer(_ -> new Receipt("a1"));
  private final Stub<Parcel, Receipt> warehouse = cluster.stub(Requisition.PACK, Parcel.class);
  private final Run run;

  RequisitionTest() {
    cluster.put(CHAIRS, new Unit(), 6);
    run = raise(5);
  }

  @Test
  void itGoesFromInboxToInboxAndShowsItsProgress() {
    assertThat(inbox("dana")).containsExactly(run.id());
    assertThat(inbox("eli")).isEmpty();

    approve("dana");
    cluster.failOver();
    assertThat(inbox("dana")).isEmpty();
    assertThat(inbox("eli")).containsExactly(run.id());
    assertThat(run.progress(Progress.class))
        .isEqualTo(new Progress(Stage.APPROVAL, 5, 500, List.of("dana"), List.of("eli")));

    approve("eli");
    assertThat(inbox("eli")).isEmpty();
    assertThat(run.progress(Progress.class).stage()).isEqualTo(Stage.PACKING);
  }

  @Test
  void anInboxIsSortedByWhatIsDueFirst() {
    cluster.skip(Duration.ofHours(1));
    var later = raise(1);

    assertThat(cluster.labelled("approver", "dana", "due")).containsExactly(run.id(), later.id());
  }

  @Test
  void theReportHasTheDearestOrders() {
    for (long cents : List.of(900L, 5_000L, 70L, 1_000L)) {
      var order = new Order("r" + cents, "desk", new Total(1, cents), List.of(), "p");
      cluster.put(Requisition.ISSUED.at("ann"), order);
    }

    assertThat(cluster.start("dearest", new Requisition.Requester("ann")).resultJson())
        .containsSubsequence("r5000", "r1000", "r900")
        .doesNotContain("r70");
  }

  @Test
  void anOrderIsFoundByItsParcel() {
    for (var name : List.of("ann", "bob", "cy")) {
      var order = new Order("of-" + name, "desk", new Total(1, 70), List.of(), "p-" + name);
      cluster.put(Requisition.ISSUED.at(name), order);
    }

    assertThat(cluster.start("traced", new Requisition.Receipt("p-bob")).resultJson())
        .contains("of-bob")
        .doesNotContain("of-ann", "of-cy");
  }

  @Test
  void anAmendmentCountsUntilTheLastApproval() {
    approve("dana");
    assertThat(run.send(AMEND, "1", new Amendment(3)).reply()).isEqualTo(new Total(3, 300));
    assertThat(run.send(AMEND, "2", new Amendment(4)).refusal()).contains("only be lowered");
    approve("eli");
    assertThat(run.send(AMEND, "3", new Amendment(1)).refusal()).contains("already approved");
    warehouse.next().answer(new Receipt("p1"));

    assertThat(run.delivered().result(Order.class))
        .isEqualTo(new Order(run.id(), "chair", new Total(3, 300), List.of("dana", "eli"), "p1"));
    assertThat(bank.confirmed()).containsExactly(new Charge(run.id(), "ann", 300));
    assertThat(cluster.count(CHAIRS)).isEqualTo(3);
    assertThat(cluster.count(Requisition.ISSUED.at("ann"))).isOne();
  }

  @Test
  void anApproverCannotJumpTheChain() {
    assertThat(run.send(DECIDE, "early", new Decision("eli", true)).refusal())
        .isEqualTo("It waits for dana.");
    assertThat(run.progress(Progress.class).approvedBy()).isEmpty();
  }

  @Test
  void anApproverIsRemindedDailyWhateverIsAmendedAndThenItExpires() {
    cluster.skip(ofHours(23));
    run.send(AMEND, "1", new Amendment(3)).reply();
    cluster.skip(ofHours(2));
    assertThat(mail.requests()).extracting(Mail::reminder).containsExactly(0, 1);

    assertThat(run.abortReason()).isEqualTo("approval-expired");
    assertThat(mail.requests()).extracting(Mail::reminder).containsExactly(0, 1, 2);
    assertThat(inbox("dana")).isEmpty();
  }

  @Test
  void itsGoodsAreReservedUntilItIsRejected() {
    assertThat(raise(2).abortReason()).isEqualTo("out-of-stock");

    run.send(DECIDE, "no", new Decision("dana", false)).reply();
    assertThat(run.abortReason()).isEqualTo("rejected");
    cluster.skip(ofSeconds(5));

    assertThat(raise(2).isRunning()).isTrue();
    assertThat(bank.requests()).isEmpty();
  }

  @Test
  void whatAnAmendmentGivesUpIsFreeAtOnce() {
    run.send(AMEND, "1", new Amendment(3)).reply();

    assertThat(raise(3).isRunning()).isTrue();
    assertThat(raise(1).abortReason()).isEqualTo("out-of-stock");
  }

  @Test
  void eachApprovalKeepsTheGoodsForAnotherWeek() {
    for (var approver : List.of("dana", "eli")) {
      cluster.skip(ofHours(70));
      approve(approver);
    }
    cluster.skip(ofHours(6 * 24));

    assertThat(raise(2).abortReason()).isEqualTo("out-of-stock");
  }

  @Test
  void aDeclinedPaymentPacksNothing() {
    bank.failWith(402, 1);
    approve("dana");
    approve("eli");

    assertThat(run.abortReason()).isEqualTo("declined");
    assertThat(warehouse.requests()).isEmpty();
  }

  @Test
  void aCancelDuringPackingVoidsThePaymentAndIsAnnounced() {
    approve("dana");
    approve("eli");
    var packing = warehouse.next();
    run.cancel();
    cluster.skip(ofSeconds(5));

    assertThat(packing.isCancelled()).isTrue();
    assertThat(bank.released()).hasSize(1);
    assertThat(bank.confirmed()).isEmpty();
    assertThat(endings.requests()).containsExactly(new Ended(run.id(), "aborted"));
    assertThat(cluster.count(CHAIRS)).isEqualTo(6);
  }

  @Test
  void nobodyApprovesARequisitionOfTheirOwn() {
    var own = new Request("dana", "chair", 1, 100, List.of("dana", "eli"));

    assertThat(cluster.start("requisition", own).abortReason()).isEqualTo("self-approval");
  }

  private Run raise(int chairs) {
    var request = new Request("ann", "chair", chairs, 100, List.of("dana", "eli"));
    var raised = cluster.start("requisition", request);
    cluster.skip(ofSeconds(5));
    return raised;
  }

  private void approve(String approver) {
    run.send(DECIDE, approver, new Decision(approver, true)).reply();
    cluster.skip(ofSeconds(5));
  }

  private List<String> inbox(String approver) {
    return cluster.labelled("approver", approver);
  }
}
