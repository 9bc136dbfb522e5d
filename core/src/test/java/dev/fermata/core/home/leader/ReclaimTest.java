package dev.fermata.core.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.machine.Home;
import dev.fermata.core.home.state.CallQueue.Section;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Input;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Reclaim;
import dev.fermata.core.schema.Start;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Tests duplicates of reclaim requests, which may arrive long after their sender has had the answer
 * and stopped listening.
 */
class ReclaimTest {
  private static final String ID = "w";
  private static final Owner ANN = Owner.newBuilder().setNode("ann").build();
  private static final Owner BOB = Owner.newBuilder().setNode("bob").build();
  private static final Intent QUOTE = keyed("quote");
  private static final Intent CREDIT = keyed("credit");

  private final Home home = new Home(new WritingAheadTest.CountingStore());
  private long nonce;

  @BeforeEach
  void annSendsAQuote() {
    home.apply(HomeCommand.newBuilder().setStart(Start.newBuilder().setWorkflow(ID)).build(), 1);
    intend(ANN, QUOTE);
  }

  @Test
  void aDuplicateGetsTheSameReply() {
    var reclaim = lost(ANN, BOB);
    assertThat(sends(reclaim)).containsExactly(QUOTE);
    assertThat(sends(reclaim)).containsExactly(QUOTE);
  }

  @Test
  void aLateCopyLeavesTheCallsThatTheSuspectHasMadeSince() {
    var reclaim = lost(ANN, BOB);
    sends(reclaim);
    intend(ANN, CREDIT);
    long given = nonce;
    sends(reclaim);
    assertThat(workflow().calls().givenBy(given)).containsExactly(CREDIT);
  }

  @Test
  void aLateCopyLeavesACallThatHasComeBack() {
    var reclaim = lost(ANN, BOB);
    sends(reclaim);
    assertThat(sends(lost(BOB, ANN))).containsExactly(QUOTE);
    sends(reclaim);
    assertThat(workflow().calls().owners()).containsExactly(ANN);
  }

  @Test
  void aLateCopyOfAFailedAttemptHidesNoCallFromANewOwnerThatAsksAgain() {
    long first = nonce;
    breakAttempt(QUOTE, first, false);
    sends(claim(ANN));
    sends(lost(ANN, BOB));
    var unanswered = lost(BOB, ANN);
    sends(unanswered);
    breakAttempt(QUOTE, first, false);
    assertThat(sends(unanswered)).containsExactly(QUOTE);
  }

  @Test
  void anOldSuspicionLeavesACallThatTheSuspectHasSinceSentAgain() {
    breakAttempt(QUOTE, nonce, false);
    var suspicion = lost(ANN, BOB);
    assertThat(sends(claim(ANN))).containsExactly(QUOTE);
    assertThat(sends(suspicion)).isEmpty();
    assertThat(sends(lost(ANN, BOB))).containsExactly(QUOTE);
  }

  @Test
  void aFormerOwnersFailedAttemptChangesNothing() {
    long first = nonce;
    sends(lost(ANN, BOB));
    breakAttempt(QUOTE, first, false);
    assertThat(workflow().calls().owners()).containsExactly(BOB);
  }

  @Test
  void aLateClaimDoesNotGetTheNextAttempt() {
    breakAttempt(QUOTE, nonce, false);
    var claim = claim(BOB);
    assertThat(sends(claim)).containsExactly(QUOTE);
    breakAttempt(QUOTE, nonce, false);
    assertThat(sends(claim)).isEmpty();
    assertThat(sends(claim(BOB))).containsExactly(QUOTE);
  }

  @Test
  void aLateReportThatAOnceCallWasUnsentDoesNotSendItTwice() {
    var once = CREDIT.toBuilder().setKind(Intent.Kind.ONCE).build();
    intend(ANN, once);
    long first = nonce;
    breakAttempt(once, first, true);
    assertThat(sends(claim(ANN))).containsExactly(once);
    breakAttempt(once, first, true);
    assertThat(claim(ANN).getDueList()).isEmpty();
  }

  @Test
  void aLargeHandoverGoesThroughTheQueueInBoundedParts() {
    for (int i = 0; i < 6; i++) {
      intend(
          ANN, keyed("c" + i).toBuilder().setRequest(ByteString.copyFrom(new byte[600])).build());
    }
    var handover = lost(ANN, BOB).setMaxBytes(1_000);
    assertThat(sends(handover)).hasSize(3).isEqualTo(sends(handover));

    for (int part = 0; part < 2; part++) {
      var claim = reclaim(BOB).setMaxBytes(1_000);
      home.workflows
          .callQueue()
          .scan(Section.HELD, "shop", 0, item -> claim.addDue(item.call()) != null);
      assertThat(sends(claim)).hasSize(2).isEqualTo(sends(claim));
    }
    assertThat(home.workflows.callQueue().count("shop", Section.SENDING)).isEqualTo(7);
    assertThat(workflow().calls().owners()).containsExactly(BOB);
  }

  private Reclaim.Builder lost(Owner lost, Owner newOwner) {
    return reclaim(newOwner).setLost(lost).setHandovers(workflow().handovers());
  }

  private void breakAttempt(Intent intent, long givenBy, boolean unsent) {
    var input = Input.newBuilder().setWorkflow(ID);
    var report = input.addAnswersBuilder().setCall(intent.getCall()).setKind(Answer.Kind.LOST);
    report.getAttemptBuilder().setNonce(givenBy).setUnsent(unsent);
    home.apply(HomeCommand.newBuilder().setInput(input).build(), 1);
  }

  /** Asks for all that waits for a retry. */
  private Reclaim.Builder claim(Owner newOwner) {
    var claim = reclaim(newOwner);
    home.workflows
        .callQueue()
        .scan(Section.RETRY, "shop", 0, item -> claim.addDue(item.call()) != null);
    return claim;
  }

  private Reclaim.Builder reclaim(Owner newOwner) {
    return Reclaim.newBuilder().setWorkflow(ID).setNewOwner(newOwner).setNonce(++nonce);
  }

  /** Leaves out the note that says why each call is repeated. */
  private List<Intent> sends(Reclaim.Builder reclaim) {
    var command = HomeCommand.newBuilder().setReclaim(reclaim).build();
    return home.apply(command, 1).getSends().getIntentsList().stream()
        .map(intent -> intent.toBuilder().clearRepeat().build())
        .toList();
  }

  private void intend(Owner worker, Intent intent) {
    var append = Append.newBuilder().setWorkflow(ID).setRevision(workflow().revision());
    append.setWorker(worker).setNonce(++nonce).getProgressBuilder().addIntents(intent);
    home.apply(HomeCommand.newBuilder().setAppend(append).build(), 1);
  }

  private WorkflowState workflow() {
    return Objects.requireNonNull(home.workflows.find(ID));
  }

  private static Intent keyed(String call) {
    return Intent.newBuilder()
        .setCall(ByteString.copyFromUtf8(call))
        .setKind(Intent.Kind.KEYED)
        .setService("shop")
        .build();
  }
}
