package dev.fermata.core.home.state;

import dev.fermata.core.home.tables.Answers;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.WorkflowRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Digests of posted answers, so that repeats are acknowledged for as long as the outcome is kept.
 */
final class Receipts {
  private final List<Long> receipts;

  Receipts(WorkflowRecord record) {
    receipts = new ArrayList<>(record.getReceiptsList());
  }

  void keep(long receipt) {
    if (!receipts.contains(receipt)) {
      receipts.add(receipt);
    }
  }

  boolean has(Answer answer) {
    return receipts.contains(Answers.receipt(answer))
        || receipts.contains(Answers.receipt(answer.getCall()));
  }

  /**
   * The receipt that is still missing for a post which has repeated its call's response. A detached
   * call that is closed acknowledges any post, so one receipt stands for them all.
   */
  OptionalLong missingFor(Answer repeat, CallTable calls) {
    if (!calls.isRecorded(repeat) || has(repeat)) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        calls.hasAnswer(repeat) ? Answers.receipt(repeat) : Answers.receipt(repeat.getCall()));
  }

  List<Long> all() {
    return List.copyOf(receipts);
  }

  long bytes() {
    return (long) Long.BYTES * receipts.size();
  }

  void writeTo(WorkflowRecord.Builder record) {
    receipts.forEach(record::addReceipts);
  }
}
