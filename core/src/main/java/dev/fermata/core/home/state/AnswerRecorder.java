package dev.fermata.core.home.state;

import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Input;
import dev.fermata.core.schema.Receipt;
import java.util.function.Consumer;

/** Applies the answers of services to a workflow, and decides what each service is told. */
public record AnswerRecorder(WorkflowState workflow) {
  /** Records answers, and returns the last one's receipt. */
  public Receipt record(Input input, long time, Consumer<Answer> repeated) {
    var receipt = Receipt.RECEIPT_UNSPECIFIED;
    for (var answer : input.getAnswersList()) {
      receipt =
          workflow.isPurged()
              ? workflow.receiptAfterPurge(answer)
              : input.getOutranksFailure() ? recordPost(answer, time) : record(answer, time);
      if (receipt == Receipt.TOO_LATE && input.getPosted() && !workflow.hasEnded()) {
        workflow.calls().withdraw(answer.getCall());
      } else if (receipt == Receipt.REPEATED && input.getKeepsReceipt()) {
        repeated.accept(answer);
      } else if (receipt == Receipt.RECORDED && answer.getKind() != Answer.Kind.ACCEPTED) {
        workflow.answeredAt(input.getArrivedWallMillis());
        if (input.getKeepsReceipt()) {
          workflow.receipts.keep(Answers.receipt(answer));
        }
      }
    }
    return receipt;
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
    boolean late =
        receipt == Receipt.REPEATED && workflow.hasEnded() && !workflow.calls().isRecorded(answer);
    return late ? Receipt.TOO_LATE : receipt;
  }
}
