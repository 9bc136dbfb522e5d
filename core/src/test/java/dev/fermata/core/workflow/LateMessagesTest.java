package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.MigrationQuestion;
import dev.fermata.core.workflow.trial.ConversionCheck;
import org.junit.jupiter.api.Test;

class LateMessagesTest {
  private static final Program PROGRAM = ExecutionHarness.load(Interview.class);

  /** The home logs the message while the second wait's append is on its way. Then it is rewound. */
  @Test
  void aReplyThatNoRunWasGivenIsInDoubtWhereverTheLogHasIt() {
    var first = atTheSecondWait();
    int logged = first.history().getAnswersCount();
    first.settle();

    var rewound =
        withoutJournalAndTimers(first.history().toBuilder().addAnswers(logged - 1, yes()));

    assertThat(new ExecutionHarness(PROGRAM, rewound, new FakeSpace()).result())
        .contains(Conflicts.OVER_A_REPLY);
  }

  @Test
  void aJournalOfAnEarlierReleaseGoesOnAndIsGuardedFromThenOn() {
    var first = atTheSecondWait();
    first.settle();
    var parked = withoutTranscript(first.history()).addAnswers(yes()).build();
    var upgraded = new ExecutionHarness(PROGRAM, parked, new FakeSpace());
    assertThat(upgraded.result()).isEqualTo("\"none yes\"");

    var rewound = withoutJournalAndTimers(upgraded.history().toBuilder());

    assertThat(new ExecutionHarness(PROGRAM, rewound, new FakeSpace()).result())
        .contains(Conflicts.OVER_A_REPLY);
  }

  @Test
  void oneThatWasRewoundWithoutATranscriptIsPausedAtItsNextReply() {
    var first = atTheSecondWait();
    first.settle();
    var rewound = withoutJournalAndTimers(withoutTranscript(first.history()).addAnswers(yes()));

    var ending = new ExecutionHarness(PROGRAM, rewound, new FakeSpace()).finish();

    assertThat(ending.getPause()).isTrue();
    assertThat(ending.getDetail()).contains(Conflicts.OVER_A_REPLY);
  }

  /** Its journal cannot show whether the rewind has added the first question. */
  @Test
  void soIsOneThatLacksNothingOfWhichATraceIsLeft() {
    var first = atTheSecondWait();
    first.settle();
    var parked = withoutTranscript(first.history()).setHasRewinds(true);
    var question = MigrationQuestion.newBuilder().setWasRewound(true).setHistory(parked).build();

    var upgraded = new ExecutionHarness(PROGRAM, parked.addAnswers(yes()).build(), new FakeSpace());

    assertThat(upgraded.finish().getDetail()).contains(Conflicts.OVER_A_REPLY);
    assertThat(ConversionCheck.obstacle(PROGRAM, question).orElse(""))
        .contains("It is paused as conflict");
  }

  @Test
  void andOneThatMayHaveShownOtherLabels() {
    var program = ExecutionHarness.load(Labeller.class);
    var first = new ExecutionHarness(program, "offer", new Labeller.Text("9"), new FakeSpace());
    var parked = first.history().toBuilder().setHasRewinds(true).addAnswers(yes());

    var ending = new ExecutionHarness(program, parked.build(), new FakeSpace()).finish();

    assertThat(ending.getDetail()).contains(Conflicts.OVER_A_REPLY);
  }

  @Test
  void theCheckOfAnUpgradeListsIt() {
    var first = atTheSecondWait();
    first.settle();
    var question = MigrationQuestion.newBuilder().setWasRewound(true);
    question.setHistory(withoutJournalAndTimers(withoutTranscript(first.history())));

    assertThat(ConversionCheck.obstacle(PROGRAM, question.build()).orElse(""))
        .contains("It is paused as conflict");
  }

  @Test
  void itGoesOnOnceItHasRepeatedItsSleep() {
    var space = new FakeSpace().with("a", 1, 1);
    var first = new ExecutionHarness(PROGRAM, "restsFirst", new Interview.Text(""), space);
    first.settle();
    first.answer(first.sent.getLast());
    first.settle();
    space.with("a", 1, 0).with("a", 2, 1);
    assertThat(first.rewindIfStale()).isTrue();
    first.settle();

    var upgraded = new ExecutionHarness(PROGRAM, withoutTranscript(first.history()).build(), space);
    upgraded.settle();
    upgraded.answer(first.sent.getLast());
    upgraded.execution.answer(yes());

    assertThat(upgraded.result()).isEqualTo("\"yes\"");
  }

  private static ExecutionHarness atTheSecondWait() {
    var first =
        new ExecutionHarness(
            PROGRAM, "interview", new Interview.Text("insurance?"), new FakeSpace());
    for (int answers = 0; answers < 3; answers++) {
      first.settle();
      first.answer(first.open.values().iterator().next());
    }
    return first;
  }

  private static History.Builder withoutTranscript(History history) {
    var others = history.getAnswersList().stream().filter(it -> !Keys.isLasting(it.getCall()));
    return history.toBuilder().clearConversation().clearAnswers().addAllAnswers(others.toList());
  }

  private static Answer yes() {
    var message = Answer.newBuilder().setCall(Mail.keyOf(ByteString.EMPTY, "replies", "1"));
    message.getEnvelopeBuilder().setMailbox("replies").setId("1");
    return message.setBody(ByteString.copyFromUtf8("{\"text\":\"yes\"}")).build();
  }

  private static History withoutJournalAndTimers(History.Builder old) {
    var history = History.newBuilder().setStart(old.getStart());
    if (old.hasConversation()) {
      history.setConversation(old.getConversation());
    }
    old.getAnswersList().stream()
        .filter(it -> it.getKind() == Answer.Kind.VALUE)
        .forEach(history::addAnswers);
    old.getFactsList().stream()
        .filter(it -> it.getKind() != Intent.Kind.TIMER)
        .forEach(history::addFacts);
    return history.build();
  }
}
