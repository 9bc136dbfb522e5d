package dev.fermata.core.workflow.trial;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.MigrationBaseline;
import dev.fermata.core.schema.MigrationQuestion;
import dev.fermata.core.schema.MigrationVerdict;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.workflow.Branch;
import dev.fermata.core.workflow.Conversation;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Inputs;
import dev.fermata.core.workflow.Outputs;
import dev.fermata.core.workflow.Wait;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The rule of replies, for migrations: a reply reaches only a program that has made the very calls
 * which came before it. A journal has no event for a call that is open or cancelled, so a replay
 * does not show that.
 *
 * <p>Later replies are left to the {@code Seal}.
 */
final class AskedQuestions {
  private final Execution execution;
  private final MigrationQuestion migration;
  private final MigrationBaseline old;
  private final ShownReports reports;

  /** By the event of each reply, a hash of the calls before it. */
  private final Map<Long, Long> atReplies = new TreeMap<>();

  /** The mailbox or channel of the first reply that follows other calls than it did. */
  private @Nullable String moved;

  /** The same of one that the old program's replay has not reached. */
  private @Nullable String uncompared;

  /** How many messages the journal delivers. */
  private int messages;

  private boolean hasComeToRest;

  /** The hash of its calls, if it then waits for a reply. */
  private @Nullable Long atOpenWait;

  AskedQuestions(Execution execution, MigrationQuestion migration) {
    this.execution = execution;
    this.migration = migration;
    old = migration.getBaseline();
    reports = new ShownReports(execution, migration);
  }

  /** Sees each event, also beyond the replay. */
  void note(Branch branch, Event next) {
    if (execution.isReplaying()) {
      reports.noteEvent(execution.journal().position());
    }
    if (!isReply(branch, next)) {
      return;
    } else if (!execution.isReplaying()) {
      comeToRest();
      return;
    }
    messages += next.getVerb() == Event.Verb.RECEIVE ? 1 : 0;
    long event = execution.journal().position();
    long calls = hashOfCalls();
    atReplies.put(event, calls);
    reports.noteReply(event);
    if (!old.containsCallsAtReplies(event)) {
      uncompared = next.getSubject();
    } else if (moved == null && old.getCallsAtRepliesOrThrow(event) != calls) {
      moved = next.getSubject();
    }
  }

  void addTo(MigrationBaseline.Builder baseline) {
    baseline.putAllCallsAtReplies(atReplies);
    comeToRest();
    reports.addTo(baseline);
    if (atOpenWait != null
        && !execution.hasFailed()
        && !migration.getPausedAs().equals("runaway")) {
      baseline.setCallsAtOpenWait(atOpenWait);
    }
    for (var call : execution.notes().madeCalls.values()) {
      if (call.getQuestion() && Outputs.mayAsk(call)) {
        baseline.addAskingQuestions(call.getCall());
      } else if (call.getQuestion()) {
        baseline.addSilentQuestions(call.getCall());
      }
    }
  }

  /** Has the home give up these calls, and the cancelled questions that the new program lacks. */
  void giveUp(List<CallFacts> missing, MigrationVerdict.Builder verdict) {
    var leftOut = migration.getAllowRepeats() ? Set.<ByteString>of() : leftOut();
    var calls = new LinkedHashSet<ByteString>();
    missing.forEach(call -> calls.add(call.getCall()));
    calls.addAll(old.getAskingQuestionsList());
    calls.addAll(old.getSilentQuestionsList());
    calls.removeIf(execution::hasMade);
    for (var call : calls) {
      if (leftOut.contains(call)) {
        verdict.addLeftQuestions(call);
      } else {
        verdict.addDroppedCalls(call);
      }
    }
  }

  /**
   * Seals the workflow, if later replies may be to a report that only the old program has shown.
   */
  void guardLaterReplies(MigrationVerdict.Builder verdict) {
    var run = execution.interpreter();
    var memo = run.conversation().seal().keyOfAMigrationsSeal();
    if (!migration.getAllowRepeats()
        && (reports.differBeforeALaterReply()
            || old.getAskingQuestionsList().stream().anyMatch(leftOut()::contains))
        && run.calls().answerTo(memo) == null) {
      verdict.addMemosBuilder().setKind(Intent.Kind.MEMO).setCall(memo);
    }
  }

  /** Of the new program, once it has run as far as it can. */
  Optional<String> problem() {
    var leftOut = leftOut();
    var subject = moved != null || leftOut.isEmpty() ? moved : uncompared;
    if (subject != null) {
      return Optional.of(
          ("The new code makes other read-only calls before a reply on %s, which would count as the reply"
                  + " to those. Allow repeats if it may.")
              .formatted(subject));
    }
    var run = execution.interpreter();
    boolean expectsAReply =
        run.inputs().anyListens()
            || migration.getHistory().getAnswersList().stream().filter(Answer::hasEnvelope).count()
                > messages;
    if (expectsAReply && old.getAskingQuestionsList().stream().anyMatch(leftOut::contains)) {
      return Optional.of(
          "The new code leaves out a read-only call that has been sent, and the next reply may be to"
              + " that. Allow repeats if it may count all the same.");
    }
    comeToRest();
    if (reports.differAtAReply()) {
      return Optional.of(
          "The new code shows other labels or progress where a reply has come or is awaited, which"
              + " would count as the reply to those. Allow repeats if it may.");
    }
    return old.hasCallsAtOpenWait()
            && run.returnedRoot() == null
            && !Objects.equals(atOpenWait, old.getCallsAtOpenWait())
        ? Optional.of(
            "The workflow waits for a reply, and the new code first makes another call or wait."
                + " Allow repeats if the reply may count after that.")
        : Optional.empty();
  }

  /** Notes where the run stands before the first reply that its journal lacks. */
  private void comeToRest() {
    if (hasComeToRest) {
      return;
    }
    hasComeToRest = true;
    var run = execution.interpreter();
    var calls = run.calls();
    // Only the old program must have sent its calls. The hash shows whether the new one makes the
    // same, however far it has come with taking them over.
    boolean hasMoreToAsk =
        migration.getBaselineOnly()
            && calls.firstSender(it -> Outputs.mayAsk(it) && !calls.isRecorded(it.getCall()))
                != null;
    if (!hasMoreToAsk
        && run.tree().branches().stream().anyMatch(it -> Conversation.listens(it.waitingFor))) {
      atOpenWait = hashOfCalls();
      reports.noteReply(ShownReports.NEXT_REPLY);
    }
  }

  private long hashOfCalls() {
    var outputs = execution.interpreter().outputs();
    return outputs.hash() - outputs.reports();
  }

  /** The questions that may have asked for a reply, and that the new program has not made. */
  private Set<ByteString> leftOut() {
    var silent = Set.copyOf(old.getSilentQuestionsList());

    return migration.getHistory().getFactsList().stream()
        .filter(it -> it.getQuestion() && !it.getWaived())
        .map(CallFacts::getCall)
        .filter(call -> !silent.contains(call) && !execution.hasMade(call))
        .collect(Collectors.toSet());
  }

  private boolean isReply(Branch branch, Event next) {
    if (next.hasFinding() && branch.waitingFor instanceof Wait.Matching match) {
      var run = execution.interpreter();
      var finding = next.getFinding();
      // A finding is dated only against what was said after an earlier match.
      boolean mayFollowASaying =
          run.outputs().hash() != 0 && (!finding.hasReplyTo() || Inputs.listens(match));
      return finding.getReplyTo() > 0
          || (mayFollowASaying && run.conversation().mayHoldAReply(match, finding));
    }
    return next.getVerb() == Event.Verb.RECEIVE || next.getReplyTo() > 0;
  }
}
