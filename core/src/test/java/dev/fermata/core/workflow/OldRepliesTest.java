package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.MigrationQuestion;
import dev.fermata.core.workflow.SharedTypes.Item;
import dev.fermata.core.workflow.trial.ConversionCheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replies that came before an upgrade, when no conversation was stored and no tuple was dated. */
class OldRepliesTest {
  private static final Program PROGRAM = ExecutionHarness.load(Signatures.class);

  private final FakeSpace space = new FakeSpace().with("a", 900, 1);
  private ExecutionHarness run;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRewoundRunNeitherCommitsNorPaysOnItsLastReply(int payment) {
    startAndAsk("waitsForAYes", payment);
    space.with("b", 1, 1).putAt = space.putAt.toBuilder().setCounter(5).build();
    run.execution.readAgain();
    run.settle();

    upgradeAndWake(true);
    var ending = run.finish();

    assertThat(ending.getPause()).isTrue();
    assertThat(ending.getDetail()).contains("an earlier release has rewound it");
    assertThat(run.sent).isEmpty();
  }

  /** Nothing says whether that yes came before the rewind, and so was for another price. */
  @Test
  void oneThatHasYetToReachItsReplyIsPausedThere() {
    startAndAsk("looksForAYes", 0);
    space.with("b", 1, 1);

    upgradeAndWake(true);

    assertThat(run.finish().getDetail()).contains("a tuple on b", Conflicts.OVER_A_REPLY);
  }

  @Test
  void oneThatWasNeverRewoundGoesOn() {
    startAndAsk("looksForAYes", 0);
    space.with("b", 1, 1);

    upgradeAndWake(false);

    assertThat(run.result()).isEqualTo("900");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDoubtOfFormatElevenBecomesASeal(boolean hasOldReply) {
    startAndAsk("looksForAYes", 0);
    var timer = run.sent.getLast();
    var history = run.history().toBuilder();
    history.getConversationBuilder().getDoubtBuilder().setHasOldReply(hasOldReply);
    space.with("b", 1, 1).putAt = space.putAt.toBuilder().setCounter(5).build();

    run = new ExecutionHarness(PROGRAM, history.build(), space);
    run.answer(timer);

    assertThat(run.finish().getDetail()).contains("a tuple on b", Conflicts.OVER_A_REPLY);
    var converted = run.history().getConversation();
    assertThat(converted.hasDoubt()).isFalse();
    assertThat(converted.getSeal().getHasOldReply()).isEqualTo(hasOldReply);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesARewindThatMayHaveCutAnOutputWhichThatFormatDidNotCount(boolean wasRewound) {
    startAndAsk("looksForAYes", 0);
    var history = run.history().toBuilder().setHasRewinds(wasRewound);
    history.getConversationBuilder().clearLastRenewal();
    var get = history.addFactsBuilder().setCall(ByteString.copyFromUtf8("sixteen bytes..."));
    get.setKind(Intent.Kind.KEYED).setQuestion(true);
    history.addAnswersBuilder().setCall(get.getCall());

    run = new ExecutionHarness(PROGRAM, history.build(), space);
    run.settle();

    assertThat(run.execution.isSealed()).isEqualTo(wasRewound);
  }

  @Test
  void theCheckOfAnUpgradeListsOneThatHasHadItsLastReply() {
    startAndAsk("waitsForAYes", 1);
    space.with("b", 1, 1).putAt = space.putAt.toBuilder().setCounter(5).build();
    run.execution.readAgain();
    run.settle();
    var history = run.history().toBuilder().clearConversation().setHasRewinds(true);
    history.getStartBuilder().setKeepsTranscript(true);
    var question = MigrationQuestion.newBuilder().setWasRewound(true).setHistory(history);

    assertThat(ConversionCheck.obstacle(PROGRAM, question.build()).orElse(""))
        .contains("It is paused as conflict if it has had a reply");
  }

  @Test
  void aYesThatHasNoPositionBuysAtNoOtherPrice() {
    startAndAsk("looksForAYes", 0);
    space.with("b", 1, 1);
    upgradeAndWake(false);
    run.settle();
    space.with("a", 900, 0).with("a", 90_000, 1);

    assertThat(run.rewindIfStale()).isTrue();
    assertThat(run.ruling.hasPause()).as("%s", run.ruling).isTrue();
  }

  private void startAndAsk(String type, int payment) {
    run = new ExecutionHarness(PROGRAM, type, new Item(payment), space);
    run.settle();
    run.answer(run.sent.getLast());
    run.settle();
  }

  private void upgradeAndWake(boolean wasRewound) {
    var timer = run.sent.getLast();
    var history = run.history().toBuilder().clearConversation().setHasRewinds(wasRewound);
    history.getStartBuilder().setKeepsTranscript(true);
    run = new ExecutionHarness(PROGRAM, history.build(), space);
    run.answer(timer);
  }
}
