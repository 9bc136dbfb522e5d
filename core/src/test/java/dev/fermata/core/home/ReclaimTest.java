package dev.fermata.core.home;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.journal.Workflow;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Reclaim;
import dev.fermata.core.schema.Start;
import dev.fermata.core.space.leader.CountingStore;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A copy of a request may arrive long after its sender has had the answer and stopped listening.
 */
class ReclaimTest {
  private static final String ID = "w";
  private static final Owner ANN = Owner.newBuilder().setNode("ann").build();
  private static final Owner BOB = Owner.newBuilder().setNode("bob").build();
  private static final Intent QUOTE = keyed("quote");
  private static final Intent CREDIT = keyed("credit");

  private final Home home = new Home(new CountingStore());
  private long nonce;

  @BeforeEach
  void annSendsAQuote() {
    home.apply(HomeCommand.newBuilder().setStart(Start.newBuilder().setWorkflow(ID)).build(), 1);
    intend(ANN, QUOTE);
  }

  @Test
  void aRepeatIsToldWhatTheFirstWas() {
    var reclaim = lost(ANN, BOB);
    assertThat(sends(reclaim)).containsExactly(QUOTE);
    assertThat(sends(reclaim)).containsExactly(QUOTE);
  }

  @Test
  void aLateCopyLeavesTheCallsThatTheSuspectHasMadeSince() {
    var reclaim = lost(ANN, BOB);
    sends(reclaim);
    intend(ANN, CREDIT);
    sends(reclaim);
    assertThat(sends(broke(ANN, CREDIT))).containsExactly(CREDIT);
  }

  @Test
  void aLateCopyLeavesACallThatHasComeBack() {
    var reclaim = lost(ANN, BOB);
    sends(reclaim);
    assertThat(sends(lost(BOB, ANN))).containsExactly(QUOTE);
    sends(reclaim);
    assertThat(sends(broke(ANN, QUOTE))).containsExactly(QUOTE);
  }

  @Test
  void aLateCopyOfABrokenConnectionHidesNoCallFromAnHeirWhoAsksAgain() {
    var broken = broke(ANN, QUOTE);
    sends(broken);
    sends(lost(ANN, BOB));
    var unanswered = lost(BOB, ANN);
    sends(unanswered);
    sends(broken);
    assertThat(sends(unanswered)).containsExactly(QUOTE);
  }

  @Test
  void anOldSuspicionLeavesACallThatTheSuspectHasSinceSentAgain() {
    var suspicion = lost(ANN, BOB);
    assertThat(sends(broke(ANN, QUOTE))).containsExactly(QUOTE);
    assertThat(sends(suspicion)).isEmpty();
    assertThat(sends(lost(ANN, BOB))).containsExactly(QUOTE);
  }

  @Test
  void aBrokenConnectionGivesNothingToAFormerOwner() {
    sends(lost(ANN, BOB));
    assertThat(sends(broke(ANN, QUOTE))).isEmpty();
  }

  private Reclaim.Builder lost(Owner lost, Owner heir) {
    return reclaim(heir).setLost(lost).setHandovers(workflow().handovers());
  }

  private Reclaim.Builder broke(Owner owner, Intent intent) {
    return reclaim(owner).setCall(intent.getCall());
  }

  private Reclaim.Builder reclaim(Owner heir) {
    return Reclaim.newBuilder().setWorkflow(ID).setHeir(heir).setNonce(++nonce);
  }

  private List<Intent> sends(Reclaim.Builder reclaim) {
    var command = HomeCommand.newBuilder().setReclaim(reclaim).build();
    return home.apply(command, 1).getSends().getIntentsList();
  }

  private void intend(Owner worker, Intent intent) {
    var append = Append.newBuilder().setWorkflow(ID).setRevision(workflow().revision());
    append.setWorker(worker).setNonce(++nonce).getProgressBuilder().addIntents(intent);
    home.apply(HomeCommand.newBuilder().setAppend(append).build(), 1);
  }

  private Workflow workflow() {
    return Objects.requireNonNull(home.workflows.find(ID));
  }

  private static Intent keyed(String call) {
    return Intent.newBuilder()
        .setCall(ByteString.copyFromUtf8(call))
        .setKind(Intent.Kind.KEYED)
        .build();
  }
}
