package dev.fermata.core.workflow.trial;

import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Extracted;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.MigrationQuestion;
import dev.fermata.core.schema.MigrationVerdict;
import dev.fermata.core.schema.OpenCall;
import dev.fermata.core.schema.SentKeys;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Pause;
import dev.fermata.core.workflow.Program;
import java.util.List;
import java.util.Optional;

/**
 * Decides whether a workflow of an earlier release can go on under today's rules. It replays the
 * workflow's own program from the start, and sends and stores nothing.
 *
 * <p>Every event must match, and the program must derive the workflow's calls again. A key is a
 * hash of its request, so that proves each request byte for byte. Unlike a migration, it does not
 * matter what the program does afterwards, since it would have done that anyway.
 */
public final class ConversionCheck {
  /** How far beyond its journal a program is run, in search of its calls. */
  private static final int MAX_SLICES = 100;

  private final MigrationQuestion question;
  private final Execution execution;

  private ConversionCheck(Program program, MigrationQuestion question) {
    this.question = question;
    execution = Execution.resume(program, question.getHistory());
    execution.putOnTrial(false);
  }

  /** The question for {@link MigrationCheck#of} about a workflow's whole history. */
  public static MigrationQuestion questionAbout(Extracted workflow, long wallMillis) {
    return MigrationQuestion.newBuilder()
        .setConversion(true)
        .setHistory(workflow.getHistory())
        .setFacts(workflow.getMigrationFacts())
        .setWasRewound(workflow.getStatus().getRewinds() > 0)
        .setWallMillis(wallMillis)
        .build();
  }

  static MigrationVerdict of(Program program, MigrationQuestion question) {
    return new ConversionCheck(program, question).verdict();
  }

  /**
   * For a dry run: why the workflow would be paused, at once or at its next deed, reply or commit.
   */
  public static Optional<String> obstacle(Program program, MigrationQuestion question) {
    var check = new ConversionCheck(program, question);
    return check.difference().or(check::debt).or(check::seal).or(check::earlierAttempts);
  }

  private Optional<String> difference() {
    return replay().or(this::deriveCalls);
  }

  private Optional<String> debt() {
    return execution.owed().isEmpty()
        ? Optional.empty()
        : Optional.of(
            "A rewind has left %d of its calls unused. Unless it makes those again, it is paused as conflict."
                .formatted(execution.owed().size()));
  }

  private Optional<String> seal() {
    return execution.isSealed()
        ? Optional.of(
            "A rewind may have changed its calls, timers, labels or progress. It is paused as conflict if it has had a reply, or gets one or a tuple that is not stock.")
        : Optional.empty();
  }

  /** Its release has listed every deed that they sent, even one that was refused. */
  private Optional<String> earlierAttempts() {
    var sent = question.getHistory().getStart().getRun().getSentKeys();
    return sent.getBinding() || sent.equals(SentKeys.getDefaultInstance())
        ? Optional.empty()
        : Optional.of(
            "Its consumer's earlier attempts at its tuple have sent calls with side effects. It may be paused as conflict or already-sent.");
  }

  private MigrationVerdict verdict() {
    var verdict = MigrationVerdict.newBuilder().setUntil(question.getHistory().getUntil());
    verdict.setMessages(MigrationCheck.messagesOf(question.getHistory()).size());
    var difference = difference();
    if (difference.isPresent()) {
      return verdict.setDifference(difference.get()).build();
    }
    var known = MigrationCheck.keysOf(question.getHistory());
    execution.drain().getFactsList().stream()
        .filter(facts -> known.contains(facts.getCall()))
        .forEach(verdict::addFacts);
    return verdict.build();
  }

  private Optional<String> replay() {
    var journal = execution.journal();
    if (journal.expected() == null) {
      return Optional.empty();
    }
    var pause = execution.run(question.getWallMillis(), () -> journal.expected() == null);
    var ending = pause instanceof Pause.Aborted(var it) ? it : null;
    if (ending != null && ending.getCause() == Ending.Cause.DIVERGED) {
      return Optional.of(ending.getDetail().split("\\s*Nothing was committed", 2)[0]);
    } else if (journal.expected() == null) {
      return Optional.empty();
    }
    return Optional.of(
        "It stops after %d of its journal's %d events.%s"
            .formatted(
                journal.position(),
                question.getHistory().getUntil(),
                ending == null ? "" : " " + ending.getReason() + ": " + ending.getDetail()));
  }

  /** The calls that no event names yet are made after the last one. */
  private Optional<String> deriveCalls() {
    execution.ignoreSpace();
    for (int slice = 0; slice < MAX_SLICES && !unmade().isEmpty(); slice++) {
      if (!(execution.run(question.getWallMillis()) instanceof Pause.Yielded)) {
        break;
      }
    }
    var missing = unmade().stream().filter(call -> !mayBeCutOff(call)).findFirst();
    return missing.map(
        call ->
            "It no longer makes %s as it did, so that could be repeated.".formatted(nameOf(call)));
  }

  /** No vote is taken on trial. One that the program no longer asks for is simply released. */
  private List<CallFacts> unmade() {
    return MigrationCheck.unmade(execution, question.getHistory()).stream()
        .filter(it -> !it.getPrepare().getAtCommit())
        .toList();
  }

  /**
   * A deed that a rewind has cut off is simply owed, so the {@code Ledger} guards it. An open call
   * does not pass for one while the program asks for a call that the workflow has never made.
   */
  private boolean mayBeCutOff(CallFacts call) {
    var known = MigrationCheck.keysOf(question.getHistory());
    return question.getWasRewound()
        && (openCall(call).isEmpty()
            || execution.branches().awaitedCalls().stream()
                .map(Intent::getCall)
                .allMatch(known::contains));
  }

  private String nameOf(CallFacts call) {
    if (call.getKind() == Intent.Kind.TIMER) {
      return "one of its timers";
    }
    var name = openCall(call).map(OpenCall::getName).filter(it -> !it.isEmpty());
    return name.map(it -> "its open call " + it).orElse("one of its calls");
  }

  private Optional<OpenCall> openCall(CallFacts call) {
    var open = question.getFacts().getCallsList().stream();
    return open.filter(it -> it.getCall().equals(call.getCall())).findFirst();
  }
}
