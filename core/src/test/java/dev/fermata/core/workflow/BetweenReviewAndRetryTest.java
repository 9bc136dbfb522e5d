package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Ruling;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.core.workflow.SharedTypes.Item;
import org.junit.jupiter.api.Test;

/** A review has allowed a retry, which has yet to read the space. */
class BetweenReviewAndRetryTest {
  private final FakeSpace space = new FakeSpace().with("a", 1, 1).with("a", 2, 1).with("a", 3, 1);
  private ExecutionHarness run;

  @Test
  void aYesDoesNotCountForDataThatARemovalHasChangedSince() {
    review("byTuple");
    space.commit("b", 7, 1);
    space.commit("a", 2, 0);

    assertThat(run.result()).startsWith("conflict").contains("a tuple on b");
  }

  @Test
  void norDoesAMessageThatGotNoDate() {
    review("byMessage");
    run.deliver(yes().build());
    space.commit("a", 2, 0);

    assertThat(run.result()).startsWith("conflict").contains("a message to replies");
  }

  @Test
  void norDoesOneWhoseDateCameTooLate() {
    review("byMessage");
    run.deliver(yes().setCameAt(SerialOrder.UNKNOWN).build());
    space.commit("a", 2, 0);

    assertThat(run.result()).startsWith("conflict").contains("a message to replies");
  }

  @Test
  void norDoesOneThatComesAfterTheRetryHasRead() {
    review("byMessage");
    space.commit("a", 2, 0);
    run.settle();
    run.deliver(yes().setCameAt(Position.newBuilder().setCounter(3)).build());

    assertThat(run.result()).startsWith("conflict").contains("a message to replies");
  }

  @Test
  void aRetryAsksForDatesSoThatAnOlderTupleIsNoReply() {
    space.with("b", 7, 1);
    review("byTuple");
    space.guesses = true;

    assertThat(run.result()).isEqualTo("2");
  }

  private void review(String type) {
    run =
        new ExecutionHarness(ExecutionHarness.load(LateListeners.class), type, new Item(0), space);
    run.settle();
    run.answer(run.sent.getFirst());
    run.settle();
    space.commit("a", 1, 0);
    run.rewindIfStale();
    assertThat(run.ruling.getKindCase()).isEqualTo(Ruling.KindCase.RETRY);
  }

  private static Answer.Builder yes() {
    var message = Answer.newBuilder().setCall(Mail.keyOf(ByteString.EMPTY, "replies", "1"));
    message.getEnvelopeBuilder().setMailbox("replies").setId("1");
    return message.setBody(ByteString.copyFromUtf8("{\"n\":1}"));
  }
}
