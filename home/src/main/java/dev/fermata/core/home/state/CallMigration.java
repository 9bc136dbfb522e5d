package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.tables.Answers;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.DeliveryState.Stage;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Migrate;
import dev.fermata.core.schema.OpenCall;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/** Fits a workflow's calls to the program that a migration gives it. */
record CallMigration(CallTable table, long time) {
  /** The terms of the open calls, which a migration must preserve. */
  static List<OpenCall> openCalls(CallTable table) {
    var calls = new ArrayList<OpenCall>();
    for (var entry : table.open) {
      if (entry.delivery != null && entry.delivery.hasIntent()) {
        var report = entry.delivery.report();
        calls.add(
            OpenCall.newBuilder()
                .setCall(entry.call)
                .setName(Namespace.localName(report.getService()) + "/" + report.getOperation())
                .setTerms(entry.delivery.terms())
                .setBusinessKey(entry.delivery.businessKey())
                .setAccepted(entry.delivery.stage() == Stage.ACCEPTED)
                .build());
      }
    }
    return calls;
  }

  static int unseenValues(CallTable table) {
    return (int) table.answers.unseen().stream().filter(CallEntry::hasServicesValue).count();
  }

  /** Whether it has checked all messages and answers. Neither of those raises the revision. */
  boolean isCheckedBy(Migrate migrate) {
    return migrate.getVerdict().getMessages() == table.answers.messages().size()
        && (!migrate.hasUnseenValues() || migrate.getUnseenValues() == unseenValues(table));
  }

  /** Stores what the new program changes, and gives up the calls that it does not make. */
  void apply(Migrate migrate, boolean keepsTheProgram) {
    var verdict = migrate.getVerdict();
    if (migrate.getEncoding() >= OldAnswerLimit.ENDS_WITH_ENCODING) {
      table.answers.convert();
    }
    table.endConflict(false);
    for (var memo : verdict.getMemosList()) {
      var _ = table.enter(memo, time);
    }
    verdict.getFactsList().forEach(table::setFacts);
    verdict.getDroppedCallsList().forEach(call -> leaveOut(call, true));
    verdict.getLeftQuestionsList().forEach(call -> leaveOut(call, false));
    if (!keepsTheProgram) {
      adopt(verdict.getAwaitedList());
    }
    verdict.getDeclaredList().forEach(this::setAnswerType);
    verdict.getNewTermsList().forEach(this::setTerms);
  }

  /**
   * A prepare that another cluster may have confirmed stays open, as if a rewind had cut it off. So
   * the {@link Withholding} asks before the new run releases it.
   */
  private void leaveOut(ByteString call, boolean waives) {
    var entry = table.find(call);
    if (entry != null && entry.delivery != null && entry.delivery.mayBeConfirmed()) {
      entry.waived |= waives;
      table.changed(entry);
    } else {
      giveUp(call, waives);
    }
  }

  /** If the call has no response, a program that needs it after all makes it again. */
  private void giveUp(ByteString call, boolean waives) {
    var entry = table.find(call);
    if (entry == null || entry.isDetached()) {
      return;
    }
    entry.waived |= waives;
    table.changed(entry);
    if (entry.answer == null) {
      var answer = Answers.of(call, Answer.Kind.CANCELLED).toBuilder().setRepeatable(true);
      table.close(entry, answer.build(), time);
    } else if (entry.isCancelled() || entry.hasTimedOut()) {
      entry.answer = entry.answer().toBuilder().setRepeatable(true).build();
    }
  }

  /** Gives the open calls those terms of a new program which change nothing that was sent. */
  private void adopt(List<Intent> awaited) {
    var byCall = new HashMap<ByteString, Intent>();
    awaited.forEach(call -> byCall.put(call.getCall(), call));
    for (var entry : table.open) {
      if (entry.delivery != null && entry.delivery.hasIntent()) {
        entry.delivery.adopt(byCall.get(entry.call));
        table.changed(entry);
      }
    }
  }

  private void setAnswerType(Intent declared) {
    var entry = table.find(declared.getCall());
    if (entry != null && entry.delivery != null && entry.isOpen()) {
      entry.delivery.setAnswerType(declared.getAnswerType());
      table.changed(entry);
    }
  }

  private void setTerms(Intent terms) {
    var entry = table.find(terms.getCall());
    if (entry == null || entry.delivery == null || !entry.isOpen()) {
      return;
    }
    if (entry.delivery.isTooLateFor(terms)) {
      giveUp(entry.call, true);
      return;
    }
    if (terms.getTimeoutMillis() != entry.delivery.timeoutMillis()) {
      entry.deadline = CallEntry.deadline(terms, time);
    }
    entry.kind = terms.getKind();
    entry.delivery.setTerms(terms);
    table.changed(entry);
  }
}
