package dev.fermata.core.home.state;

import static java.util.Objects.requireNonNull;

import dev.fermata.core.home.tables.Answers;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Input;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Receipt;
import java.util.Set;
import java.util.function.Consumer;

/** Applies the answers of services to a workflow, and decides what each service is told. */
public record AnswerRecorder(WorkflowState workflow) {
  /** Records answers, and returns the last one's receipt. Several posts each get their own too. */
  public HomeResponse.Builder record(Input input, long time, Consumer<Answer> repeated) {
    var response = HomeResponse.newBuilder();
    var receipt = Receipt.RECEIPT_UNSPECIFIED;
    for (var answer : input.getAnswersList()) {
      if (input.getPosted()
          && answer.getKind() == Answer.Kind.FAILED
          && workflow.calls().isOpen(answer.getCall())) {
        // Whatever its status, it is the word of the service or of an operator.
        workflow.calls().participants.endDoubt(Set.of(answer.getCall()));
      }
      receipt =
          workflow.isPurged()
              ? workflow.receiptAfterPurge(answer)
              : input.getOutranksFailure() ? recordPost(answer, time) : record(answer, time);
      if (receipt == Receipt.TOO_LATE && input.getPosted() && workflow.hasEnded()) {
        receipt = tooLateAfterTheEnd(answer);
      } else if (receipt == Receipt.TOO_LATE && input.getPosted()) {
        workflow.calls().withdraw(answer.getCall());
      } else if (receipt == Receipt.REPEATED && input.getKeepsReceipt()) {
        repeated.accept(answer);
      } else if (receipt == Receipt.RECORDED && answer.getKind() != Answer.Kind.ACCEPTED) {
        workflow.answeredAt(input.getArrivedWallMillis());
        if (input.getKeepsReceipt()) {
          workflow.receipts.keep(Answers.receipt(answer));
        }
      }
      if (input.getPosted() && input.getAnswersCount() > 1) {
        response.addReceipts(receipt);
      }
    }
    return response.setReceipt(receipt);
  }

  /**
   * A service that hears "too late" may undo its deed, so that key must never be sent again. But a
   * consumer's attempt that has ended has handed its {@link DeedHistory} on, and can withdraw no
   * more.
   */
  public Receipt tooLateAfterTheEnd(Answer post) {
    var deeds = workflow.calls().deeds;
    if (deeds == null || workflow.hasCommitted()) {
      return Receipt.TOO_LATE;
    }
    var entry = workflow.isPurged() ? null : workflow.calls().find(post.getCall());
    boolean mayBeSentAgain =
        entry == null
            ? deeds.maySendAnyAgain()
            : entry.kind == Intent.Kind.KEYED
                && entry.isDeed()
                && entry.delivery != null
                && deeds.maySendAgain(entry.delivery.idempotencyKey());
    return mayBeSentAgain ? Receipt.MAY_BE_ASKED_AGAIN : Receipt.TOO_LATE;
  }

  /**
   * A failure in a response may be a proxy's, so a post that differs from it is no repeat. It
   * either reaches the program, or is too late.
   */
  private Receipt recordPost(Answer post, long time) {
    var entry = workflow.calls().find(post.getCall());
    if (entry == null || !entry.hasFailed() || workflow.calls().hasAnswer(post)) {
      return record(post, time);
    }
    if (workflow.isPaused()) {
      new OldFailures(workflow).convert();
    }
    if (CallRetries.awaitsPost(workflow, entry.call) && workflow.calls().answers.hasRoomFor(post)) {
      CallRetries.replaceFailure(workflow, post);
      workflow.fence();
      return Receipt.RECORDED;
    }
    var asPosted = workflow.calls().answerOf(entry).toBuilder().clearAfterUnknownOutcome().build();
    return workflow.receipts.has(asPosted) ? record(post, time) : Receipt.TOO_LATE;
  }

  /** After the workflow's end, any answer but the recorded one is too late. */
  private Receipt record(Answer answer, long time) {
    var receipt = workflow.calls().record(answer, time);
    // After the end, the next attempt may not see a withdrawal. Only a notice makes one all the
    // same.
    if (receipt == Receipt.TOO_LATE
        && answer.getKind() == Answer.Kind.ACCEPTED
        && (!workflow.hasEnded() || workflow.calls().hasNotice(answer.getCall()))) {
      workflow
          .calls()
          .withdrawFromLaterAttempts(requireNonNull(workflow.calls().find(answer.getCall())));
    }
    boolean late =
        receipt == Receipt.REPEATED && workflow.hasEnded() && !workflow.calls().isRecorded(answer);
    return late ? Receipt.TOO_LATE : receipt;
  }
}
