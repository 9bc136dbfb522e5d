package dev.fermata.core.workflow.trial;

import com.google.protobuf.ByteString;
import dev.fermata.api.CallFailed;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.MigrationBaseline;
import dev.fermata.core.schema.MigrationQuestion;
import dev.fermata.core.schema.MigrationVerdict;
import dev.fermata.core.schema.OpenCall;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.AnswerTerms;
import dev.fermata.core.workflow.Branch;
import dev.fermata.core.workflow.BusinessKeys;
import dev.fermata.core.workflow.Conflicts;
import dev.fermata.core.workflow.Descriptions;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.FieldsAtRisk;
import dev.fermata.core.workflow.Ledger;
import dev.fermata.core.workflow.Pause;
import dev.fermata.core.workflow.PeekPremises;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.Reply;
import dev.fermata.core.workflow.Stop;
import dev.fermata.core.workflow.format.CallTerms;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a workflow may continue with another program. It sends and stores nothing.
 *
 * <p>The rule: all that the workflow has been given must be what the new program could have been
 * given, and all that it has sent must be what the new program sends. A journal's digests cover
 * only part of that. For the rest, the old program is replayed too, and the two are compared: see
 * {@link Premises}, {@link PeekPremises}, {@link AnswerTerms}, {@link SlowReplies}, {@link
 * UnreadAnswers}, {@link AskedQuestions} and {@link BusinessKeys}. What the old program cannot tell
 * is never taken to be the same.
 *
 * <p>The new program must replay the whole journal, and must not fail straight after it. It must
 * also make the deeds and timers that the old one makes, and ask the same terms for open calls. A
 * deed that a rewind has cut off is simply owed, so the {@link Ledger} guards it under either
 * program.
 *
 * <p>Its staged effects may differ, since that is the purpose of a fix. But a match sees them, so
 * the same finding may then rest on other claims. Those would be false, and before a deed the
 * rewind could end in a conflict. So there it may claim no more than the old program does.
 *
 * <p>Nor may it have <em>troubles</em> that the old program has not, since they can end the
 * workflow later: a failed branch that is not joined yet, a wait for a deed that was given up, or
 * {@link FieldsAtRisk}.
 */
public final class MigrationCheck {
  /** The trouble of an old program that cannot run on. */
  private static final String STOPPED = "stopped";

  /** One trial finds all wrong answers of patches, but for those that the right ones lead to. */
  private static final int MAX_VOID_TRIALS = 8;

  private record NewClaim(Claim claim, long event) {}

  private final Program program;
  private final MigrationQuestion question;
  private final BusinessKeys businessKeys;

  /** The given-up deeds that the program waits for, and is allowed to make again. */
  private final Set<ByteString> repeatedCalls = new LinkedHashSet<>();

  /** By each branch's path, the first place of a new patch that the old program has not passed. */
  private final Map<Long, Integer> firstUnreached = new HashMap<>();

  private int voidTrials;

  private MigrationCheck(Program program, MigrationQuestion question) {
    this.program = program;
    this.question = question;
    businessKeys = new BusinessKeys(question);
  }

  /** Runs the check. It replays the whole workflow, so it takes as much CPU as that has used. */
  public static MigrationVerdict of(Program program, MigrationQuestion question) {
    if (question.getConversion()) {
      return ConversionCheck.of(program, question);
    }
    var check = new MigrationCheck(program, question);
    return question.getBaselineOnly()
        ? MigrationVerdict.newBuilder().setBaseline(check.baseline()).build()
        : check.check(check.businessKeys.addedTo(question.getHistory()));
  }

  /** Runs the old program as far as {@link #check} runs the new one, unless it is a runaway. */
  private MigrationBaseline baseline() {
    var history = question.getHistory();
    var baseline = MigrationBaseline.newBuilder();
    var execution = open(history);
    execution.interpreter().patches().followTheOldProgram();
    var premises = new Premises(execution, MigrationBaseline.getDefaultInstance());
    var terms = new AnswerTerms(program, execution, question);
    var asked = new AskedQuestions(execution, question);
    var peeks = new PeekPremises(execution, question);
    var slow = new SlowReplies(execution, question);
    var pause =
        replay(
            execution,
            List.of(premises::note, terms::note, peeks::note),
            List.of(asked::note, slow::note));
    premises.addTo(baseline);
    baseline.setReplayed(!execution.isReplaying()).addAllClaims(execution.claims());
    // A runaway cannot be run beyond its last event, so it may make any call there.
    boolean runaway = question.getPausedAs().equals("runaway");
    if (!runaway) {
      pause = runBeyond(execution, pause, _ -> {});
      unmade(execution, history).forEach(call -> baseline.addCutOff(call.getCall()));
    }
    execution.branches().awaitedCalls().forEach(call -> baseline.addTerms(CallTerms.of(call)));
    terms.addTo(baseline);
    asked.addTo(baseline);
    peeks.addTo(baseline);
    slow.addTo(baseline);
    new FieldsAtRisk(execution).addTo(baseline);
    businessKeys.addTo(baseline, program, execution.notes());
    execution.interpreter().patches().addTo(baseline);
    return baseline
        .addAllUnreadAnswers(new UnreadAnswers(program, execution, history).readable())
        .addAllTroubles(runaway || pause instanceof Pause.Aborted ? List.of(STOPPED) : List.of())
        .addAllTroubles(revivedCalls(execution, history, pause).keySet())
        .addAllTroubles(execution.branches().failures().keySet())
        .build();
  }

  private Execution open(History history) {
    var execution = Execution.resume(program, history);
    execution.putOnTrial(question.getAllowRepeats());
    return execution;
  }

  /**
   * @param alsoBeyond the observers that go on to see the events after the journal's end
   */
  private Pause replay(
      Execution execution,
      List<BiConsumer<Branch, Event>> observers,
      List<BiConsumer<Branch, Event>> alsoBeyond) {
    var journal = execution.journal();
    BiConsumer<Branch, Event> lasting =
        (branch, event) -> alsoBeyond.forEach(it -> it.accept(branch, event));
    journal.beforeEach(observers.stream().reduce(lasting, BiConsumer::andThen));
    var pause = execution.run(question.getWallMillis(), () -> journal.expected() == null);
    journal.beforeEach(lasting);
    return pause;
  }

  /**
   * Runs one more slice, as far as the recorded answers reach. If a branch then needs the space,
   * the others still get theirs.
   */
  private Pause runBeyond(Execution execution, Pause replayed, Consumer<Pause> afterTheSlice) {
    var pause = replayed;
    if (pause instanceof Pause.Preempted || pause instanceof Pause.Yielded) {
      pause = execution.run(question.getWallMillis());
    }
    afterTheSlice.accept(pause);
    if (pause instanceof Pause.Reading) {
      execution.ignoreSpace();
      pause = execution.run(question.getWallMillis());
    }
    return pause;
  }

  private MigrationVerdict check(History history) {
    var verdict = MigrationVerdict.newBuilder().setUntil(history.getUntil());
    var messages = messagesOf(history);
    verdict.setMessages(messages.size());
    for (var message : messages) {
      var envelope = message.getEnvelope();
      if (question.getAllowRepeats() && !program.mailboxes().has(envelope.getMailbox())) {
        continue; // Nothing can receive it.
      }
      var problem = program.mailboxes().problemWith(envelope.getMailbox(), message.getBody());
      if (problem.isPresent()) {
        return differs(
            "The new code cannot read the message %s/%s: %s"
                .formatted(envelope.getMailbox(), envelope.getId(), problem.get()));
      }
    }
    var execution = open(history);
    var baseline = question.getBaseline();
    var places = execution.interpreter().patches().takeOver(history, baseline, firstUnreached);
    var journal = execution.journal();
    var premises = new Premises(execution, question.getBaseline());
    var terms = new AnswerTerms(program, execution, question);
    var asked = new AskedQuestions(execution, question);
    var peeks = new PeekPremises(execution, question);
    var slow = new SlowReplies(execution, question);
    var pause =
        replay(
            execution,
            List.of(premises::note, terms::note, peeks::note),
            List.of(asked::note, slow::note));
    var newClaim = firstNewClaim(execution);
    var progress = execution.drain();
    progress.getIntentsList().stream()
        .filter(it -> it.getKind() == Intent.Kind.MEMO)
        .forEach(verdict::addMemos);
    // The checkpoint is unusable if there are cancels, since the home has not recorded them.
    if (progress.hasCheckpoint()
        && progress.getCheckpoint().getAt() == history.getUntil()
        && progress.getCancelsCount() == 0) {
      verdict.setCheckpoint(progress.getCheckpoint());
    }
    var withNewTerms = new ArrayList<Intent>();
    pause = runBeyond(execution, pause, _ -> withNewTerms.addAll(withNewTerms(execution)));
    var beyond = execution.drain();
    // A replay that stops early disproves nothing, since it is refused or repeated.
    var disproved = execution.isReplaying() ? Map.<Long, Integer>of() : places.disproved(execution);
    if (!disproved.isEmpty()) {
      firstUnreached.putAll(disproved);
      return ++voidTrials < MAX_VOID_TRIALS
          ? check(history)
          : differs("Nothing shows which of the new code's patches the workflow has passed.");
    }
    execution.interpreter().patches().afterTheTakeover().ifPresent(verdict::addMemos);
    var revived = revivedCalls(execution, history, pause);
    baseline.getTroublesList().forEach(revived::remove);
    if (!revived.isEmpty()) {
      if (question.getAllowRepeats()
          && repeatedCalls.addAll(revived.values().stream().map(Intent::getCall).toList())) {
        return check(withRepeatedCalls(history));
      }
      var call = revived.firstEntry().getValue();
      return differs(
          ("The new code waits for the call %s/%s, which has been given up and may have been sent."
                  + " It would be told that the call was lost. Allow repeats to make it again.")
              .formatted(Namespace.localName(call.getService()), call.getOperation()));
    }
    String conflict = null;
    if (pause instanceof Pause.Aborted(var ending)) {
      var why = ending.getDetail().split("\\s*Nothing was committed", 2)[0];
      boolean diverged = ending.getCause() == Ending.Cause.DIVERGED;
      // The joins at the end of its journal passed on the exception that paused it.
      boolean failed = question.getPausedAs().equals(Stop.FAILED);
      if (diverged && failed && journal.hasOnlyJoinsToReplay()) {
        return check(history.toBuilder().setUntil(journal.position()).build());
      } else if (diverged) {
        return differs(why);
      } else if (execution.hasFailed() && ending.getReason().equals(Conflicts.REASON)) {
        conflict = why;
      } else if (execution.hasFailed()) {
        return differs("The new code stops as '%s': %s".formatted(ending.getReason(), why));
      } else if (journal.expected() != null) {
        return differs(
            "The new code aborts as '%s' after %d of the journal's %d events."
                .formatted(ending.getReason(), journal.position(), history.getUntil()));
      }
    } else {
      var failures = execution.branches().failures();
      baseline.getTroublesList().forEach(failures::remove);
      failures.values().removeIf(this::mayBeUnseenByTheOldCode);
      if (!failures.isEmpty()) {
        return differs(
            "The new code fails in a branch that is not joined yet: "
                + Descriptions.failure(failures.firstEntry().getValue()));
      }
    }
    var cutOff = Set.copyOf(baseline.getCutOffList());
    var missing =
        unmade(execution, history).stream().filter(it -> !cutOff.contains(it.getCall())).toList();
    var needed = missing.stream().filter(it -> !it.getQuestion()).toList();
    if (!needed.isEmpty() && !question.getAllowRepeats()) {
      return differs(describe(needed, execution));
    } else if (conflict != null) {
      return differs(
          "The new code is in a conflict. " + conflict + " Allow repeats to waive that.");
    }
    var misfit =
        terms.problem().or(peeks::problem).or(() -> new FieldsAtRisk(execution).problem(question));
    if (misfit.isPresent()) {
      return differs(misfit.get());
    }
    var unread = new UnreadAnswers(program, execution, history);
    if (!question.getAllowRepeats()) {
      var objection =
          unread
              .problemWith(baseline.getUnreadAnswersList())
              .or(() -> problemWithMatches(execution, premises, newClaim))
              .or(asked::problem)
              .or(slow::problem)
              .or(() -> businessKeys.problemWith(program, execution.notes()))
              .or(() -> problemWithTerms(withNewTerms));
      if (objection.isPresent()) {
        return differs(objection.get());
      }
    }
    asked.giveUp(missing, verdict);
    asked.guardLaterReplies(verdict);
    verdict.addAllDroppedCalls(repeatedCalls);
    withNewTerms.forEach(call -> verdict.addNewTerms(CallTerms.of(call)));
    verdict.addAllFacts(businessKeys.missingFrom(question.getHistory()));
    var known = keysOf(history);
    Stream.concat(progress.getFactsList().stream(), beyond.getFactsList().stream())
        .filter(facts -> known.contains(facts.getCall()))
        .forEach(verdict::addFacts);
    if (question.getAllowRepeats()) {
      execution.owed().forEach(deed -> verdict.addFacts(deed.toBuilder().setWaived(true)));
    }
    for (var call : execution.branches().awaitedCalls()) {
      verdict
          .addAwaitedBuilder()
          .setCall(call.getCall())
          .setAnswerType(call.getAnswerType())
          .setKeyLifetimeMillis(call.getKeyLifetimeMillis());
    }
    verdict.addAllDeclared(unread.declaredFor(question.getFacts().getCallsList()));
    if (premises.firstInDoubt() < history.getUntil()
        && !(hasToldOfSnapshot(premises) && premises.readsSnapshotAlike())) {
      return verdict.setUntil(premises.firstInDoubt()).clearCheckpoint().build();
    }
    boolean waits = pause instanceof Pause.Waiting(var blockedOn) && blockedOn.isEmpty();
    verdict.setIdle(waits && isEmpty(progress) && isEmpty(beyond) && withNewTerms.isEmpty());
    var latest = beyond.hasReport() ? beyond : progress;
    if (verdict.getIdle() && latest.hasReport()) {
      verdict.setReport(latest.getReport());
    }
    return verdict.build();
  }

  private Optional<String> problemWithMatches(
      Execution execution, Premises premises, @Nullable NewClaim newClaim) {
    if (newClaim != null && newClaim.event() < execution.notes().lastDeedAt) {
      return Optional.of(
          ("The new code puts or takes other tuples before a match that a call with side effects has followed. It"
                  + " would need %s from the space, or be rewound, which can end in a conflict."
                  + " Allow repeats to move it all the same.")
              .formatted(Descriptions.claim(newClaim.claim())));
    } else if (hasToldOfSnapshot(premises) && !premises.readsSnapshotAlike()) {
      return Optional.of(
          "The new code changes a record whose tuples this read-only workflow has counted or"
              + " looked for, so the count may be wrong. Allow repeats to run it again at a new"
              + " snapshot, although it has made a call.");
    } else if (premises.firstChanged() < execution.notes().lastDeedAt) {
      return Optional.of(
          ("With the new code other tuples can serve a match on %s that a call with side effects has followed. It"
                  + " would be rewound, which can end in a conflict. Allow repeats to move it all"
                  + " the same.")
              .formatted(premises.changedChannel()));
    }
    return Optional.empty();
  }

  /** A service may know the figures of a read-only workflow, so it gets no others unasked. */
  private boolean hasToldOfSnapshot(Premises premises) {
    var calls = question.getHistory().getFactsList().stream();
    return premises.dropsSnapshot() && calls.anyMatch(it -> it.getKind() != Intent.Kind.TIMER);
  }

  private static Optional<String> problemWithTerms(List<Intent> withNewTerms) {
    if (withNewTerms.isEmpty()) {
      return Optional.empty();
    }
    var call = withNewTerms.getFirst();
    return Optional.of(
        ("The new code makes the open call %s/%s with another timeout, retry policy, onCancel,"
                + " keyed(), acceptedIsAnswer() or use of headers. Allow repeats to give it those."
                + " A new timeout then starts afresh, and a call that has been sent is made again"
                + " if acceptedIsAnswer() differs.")
            .formatted(Namespace.localName(call.getService()), call.getOperation()));
  }

  /** Returns the earliest claim of this replay that does not follow from the old program's. */
  private @Nullable NewClaim firstNewClaim(Execution execution) {
    if (!question.getBaseline().getReplayed()) {
      return null;
    }
    var old = new HashMap<Pattern, Claim>();
    question.getBaseline().getClaimsList().forEach(claim -> old.put(claim.getPattern(), claim));
    return execution.claims().stream()
        .filter(claim -> !follows(claim, old.get(claim.getPattern())))
        .map(claim -> new NewClaim(claim, execution.firstEventBehind(List.of(claim))))
        .min(Comparator.comparingLong(NewClaim::event))
        .orElse(null);
  }

  private static boolean follows(Claim claim, @Nullable Claim from) {
    return from != null
        && claim.getMin() <= from.getMin()
        && (!claim.hasMax() || (from.hasMax() && claim.getMax() >= from.getMax()));
  }

  /**
   * Returns the calls and timers that the program has not made, but for those that need no maker.
   */
  static List<CallFacts> unmade(Execution execution, History history) {
    var cancelled =
        history.getAnswersList().stream()
            .filter(it -> it.getKind() == Answer.Kind.CANCELLED)
            .map(Answer::getCall)
            .collect(Collectors.toSet());
    return history.getFactsList().stream()
        .filter(it -> !it.getWaived() && !execution.hasMade(it.getCall()))
        .filter(it -> Ledger.isDeed(it) || !cancelled.contains(it.getCall()))
        .toList();
  }

  /** A verdict must say how many these are, or the home takes it for outdated. */
  static List<Answer> messagesOf(History history) {
    return history.getAnswersList().stream().filter(Answer::hasEnvelope).toList();
  }

  static Set<ByteString> keysOf(History history) {
    return history.getFactsList().stream().map(CallFacts::getCall).collect(Collectors.toSet());
  }

  /**
   * Returns the given-up deeds that the program has had as lost or still waits for, by the names of
   * those troubles. After a rewind the old program may wait for one too, until its race is decided.
   */
  private static SequencedMap<String, Intent> revivedCalls(
      Execution execution, History history, Pause pause) {
    var revived = new LinkedHashMap<String, Intent>();
    execution.lostCalls().forEach(call -> revived.put("lost " + hexKey(call), call));
    if (!(pause instanceof Pause.Aborted)) {
      var cancelled =
          history.getAnswersList().stream()
              .filter(it -> it.getKind() == Answer.Kind.CANCELLED && !it.getRepeatable())
              .map(Answer::getCall)
              .collect(Collectors.toSet());
      execution.branches().awaitedCalls().stream()
          .filter(it -> it.getKind() == Intent.Kind.ONCE && Ledger.isDeed(it))
          .filter(it -> cancelled.contains(it.getCall()))
          .forEach(call -> revived.put("awaited " + hexKey(call), call));
    }
    return revived;
  }

  /**
   * Code that has stopped sees no later answer, such as a timeout during its pause. To refuse its
   * fix for one would leave no way out, and a workflow that pauses on failures can be fixed again.
   */
  private boolean mayBeUnseenByTheOldCode(Reply.Failure failure) {
    return (question.getPausedAs().equals(Stop.FAILED)
            && program.pausesOnFailure(question.getHistory().getStart().getType()))
        || (failure.exception() instanceof CallFailed failed
            && failed.kind() != CallFailed.Kind.UNREADABLE
            && question.getBaseline().getTroublesList().contains(STOPPED));
  }

  private static String hexKey(Intent call) {
    return HexFormat.of().formatHex(call.getCall().toByteArray());
  }

  /** Returns the history as the home will have it once those calls are dropped. */
  private History withRepeatedCalls(History history) {
    var changed = history.toBuilder();
    for (var answer : changed.getAnswersBuilderList()) {
      if (repeatedCalls.contains(answer.getCall())) {
        answer.setRepeatable(true);
      }
    }
    return changed.build();
  }

  private List<Intent> withNewTerms(Execution execution) {
    var known = new HashMap<ByteString, OpenCall>();
    question.getFacts().getCallsList().forEach(call -> known.put(call.getCall(), call));
    var unchanged = Set.copyOf(question.getBaseline().getTermsList());
    return execution.branches().awaitedCalls().stream()
        .filter(it -> !unchanged.contains(CallTerms.of(it)))
        .filter(it -> known.containsKey(it.getCall()) && !hasTermsOf(it, known.get(it.getCall())))
        .toList();
  }

  /** After a 202 the home no longer knows whether headers are read, and a reply has none. */
  private static boolean hasTermsOf(Intent call, OpenCall made) {
    return made.getAccepted()
        ? CallTerms.of(withoutHeaders(call)).equals(CallTerms.of(withoutHeaders(made.getTerms())))
        : CallTerms.of(call).equals(made.getTerms());
  }

  private static Intent withoutHeaders(Intent call) {
    return call.toBuilder().setHttp(call.getHttp().toBuilder().clearReadsHeaders()).build();
  }

  private String describe(List<CallFacts> missing, Execution execution) {
    var first = missing.getFirst();
    var name =
        question.getFacts().getCallsList().stream()
            .filter(it -> it.getCall().equals(first.getCall()))
            .map(OpenCall::getName)
            .findFirst()
            .orElse(Descriptions.textOf(first.getLabel()));
    var what = first.getKind() == Intent.Kind.TIMER ? "timer" : ("call " + name).strip();
    var history = question.getHistory();
    boolean cancelled =
        history.getAnswersList().stream()
            .anyMatch(
                it ->
                    it.getCall().equals(first.getCall()) && it.getKind() == Answer.Kind.CANCELLED);
    var closed = cancelled ? "cancelled " + what : what + " whose answer is recorded";
    var text =
        new StringBuilder("The new code does not make the ")
            .append(history.getOpenCallsList().contains(first.getCall()) ? "open " + what : closed)
            .append(missing.size() > 1 ? " (or " + (missing.size() - 1) + " more)" : "")
            .append(" with the same request, so it could be repeated.");
    var waits = execution.branches().waits(keysOf(history));
    if (!waits.isEmpty()) {
      var need = waits.getFirst();
      text.append(" It waits at %s for %s %s".formatted(need.at(), need.verb(), need.subject()))
          .append(need.request() == null ? "." : " " + need.request() + ".");
    }
    return text.toString();
  }

  private static boolean isEmpty(Progress progress) {
    return progress.getSegment().getCount() == 0
        && progress.getIntentsList().stream().allMatch(it -> it.getKind() == Intent.Kind.MEMO)
        && progress.getCancelsCount() == 0;
  }

  private static MigrationVerdict differs(String how) {
    return MigrationVerdict.newBuilder().setDifference(how).build();
  }
}
