package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.api.CallFailed;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.MadeCall;
import dev.fermata.core.schema.MigrationQuestion;
import dev.fermata.core.schema.MigrationVerdict;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.journal.NameNote;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a workflow may continue with another program. It sends and stores nothing.
 *
 * <p>The new program must replay the whole journal, and must not fail straight after it. It must
 * also derive the same key for every call that the workflow has made, or a service would be called
 * twice. The journal proves that only for calls whose answers were used. So the check collects the
 * keys that the program derives, along the journal and along each journal that a rewind has cut.
 *
 * <p>Nor may it have <em>troubles</em> there that the old program has not, since they can end the
 * workflow later: a failed branch that is not joined yet, or a wait for a cancelled once call.
 *
 * <p>The staged effects may differ, since that is the purpose of a fix. But a match sees them, so
 * the same finding may then rest on other claims. Those would be false, and the rewind that follows
 * could change the requests. So the new program may claim no more than the old one did.
 *
 * <p>The {@link Notes} on draws, forks and timers hold for one program. A worker takes them anew as
 * it replays. The verdict has those of the parts that no worker will replay.
 */
public final class MigrationCheck {
  /** The trouble of an old program that cannot run on. */
  private static final String STOPPED = "stopped";

  private final Program program;
  private final MigrationQuestion question;
  private final Set<ByteString> derivedKeys = new HashSet<>();
  private @Nullable Claim newClaim;

  /** The program's draws and forks along the rewound journals that had to be replayed. */
  private final List<NameNote> cutOffNames = new ArrayList<>();

  /** The memo of those, once the history under check has it. */
  private @Nullable Intent cutOffNotes;

  /** The cancelled once calls that the program waits for, and is allowed to make again. */
  private final Set<ByteString> repeatedCalls = new LinkedHashSet<>();

  private MigrationCheck(Program program, MigrationQuestion question) {
    this.program = program;
    this.question = question;
  }

  /** Runs the check. It replays the whole workflow, so it takes as much CPU as that has used. */
  public static MigrationVerdict of(Program program, MigrationQuestion question) {
    if (question.getPausedAs().equals(Stop.POSSIBLE_REPEAT) && !question.getAllowRepeats()) {
      return differs(
          "It is paused since its next call may be a repeat, and a migration would let that go."
              + " Allow repeats, resume it first, or cancel it.");
    }
    if (!question.getFacts().getComplete() && !question.getClaimsOnly()) {
      return differs(
          "Its home is a node of an older version, which does not report all of its calls. It can"
              + " be migrated once that node is upgraded.");
    }
    var check = new MigrationCheck(program, question);
    if (question.getTroublesOnly()) {
      return check.troubles();
    }
    return question.getClaimsOnly() ? check.claims() : check.check(question.getHistory());
  }

  /** Returns the call's key, and what it asks of the cluster that the key does not cover. */
  public static Intent termsOf(Intent call) {
    var terms = Intent.newBuilder().setCall(call.getCall()).setKind(call.getKind());
    terms.setTimeoutMillis(call.getTimeoutMillis()).setOnCancel(call.getOnCancel());
    var http = call.getHttp();
    if (http.getAcceptedIsAnswer() || http.getReadsHeaders()) {
      terms
          .getHttpBuilder()
          .setAcceptedIsAnswer(http.getAcceptedIsAnswer())
          .setReadsHeaders(http.getReadsHeaders());
    }
    return (call.hasRetry() ? terms.setRetry(call.getRetry()) : terms).build();
  }

  private MigrationVerdict claims() {
    var verdict = MigrationVerdict.newBuilder();
    for (int number = 0; number <= question.getFacts().getRewoundCount(); number++) {
      var execution = open(journal(number));
      var _ = replay(execution);
      if (execution.journal().expected() == null) {
        verdict.addClaimsBuilder().setJournal(number).addAllClaims(execution.claims());
      }
      if (number == 0 && question.getFacts().getRewoundCount() > 0) {
        // A runaway cannot be run beyond its last event, so any call may be one that it makes
        // there.
        boolean runaway = question.getPausedAs().equals("runaway");
        if (!runaway) {
          var _ = execution.run(question.getWallMillis());
        }
        question.getFacts().getCallsList().stream()
            .map(MadeCall::getCall)
            .filter(call -> runaway || derivedKeys.contains(call))
            .forEach(verdict::addCurrentCalls);
      }
      if (number == 0) {
        execution.awaitedCalls().forEach(call -> verdict.addCurrentTerms(termsOf(call)));
      }
    }
    return verdict.build();
  }

  /** Runs the old program as far as {@link #check} runs the new one, unless it is a runaway. */
  private MigrationVerdict troubles() {
    var execution = open(question.getHistory());
    var pause = replay(execution);
    if (!question.getPausedAs().equals("runaway")) {
      if (pause instanceof Pause.Preempted || pause instanceof Pause.Yielded) {
        pause = execution.run(question.getWallMillis());
      }
      if (pause instanceof Pause.Reading) {
        execution.ignoreSpace();
        pause = execution.run(question.getWallMillis());
      }
    }
    boolean hasStopped = question.getPausedAs().equals("runaway") || pause instanceof Pause.Aborted;
    return MigrationVerdict.newBuilder()
        .addAllTroubles(hasStopped ? List.of(STOPPED) : List.of())
        .addAllTroubles(revivedCalls(execution, question.getHistory(), pause).keySet())
        .addAllTroubles(execution.failures().keySet())
        .build();
  }

  private Pause replay(Execution execution) {
    return execution.run(question.getWallMillis(), () -> execution.journal().expected() == null);
  }

  /** Returns the workflow's history for 0, and otherwise that of a rewound journal. */
  private History journal(int number) {
    if (number == 0) {
      return question.getHistory();
    }
    var rewound = question.getFacts().getRewound(number - 1);
    var history = question.getHistory().toBuilder().clearSegments();
    return history.addAllSegments(rewound.getSegmentsList()).setUntil(rewound.getUntil()).build();
  }

  /** Keeps the first claim of this replay that does not follow from the old program's. */
  private void compareClaims(int number, Execution execution) {
    for (var old : question.getOldClaimsList()) {
      if (old.getJournal() == number && newClaim == null) {
        var byPattern = new HashMap<Pattern, Claim>();
        old.getClaimsList().forEach(claim -> byPattern.put(claim.getPattern(), claim));
        newClaim =
            execution.claims().stream()
                .filter(claim -> !follows(claim, byPattern.get(claim.getPattern())))
                .findFirst()
                .orElse(null);
      }
    }
  }

  private static boolean follows(Claim claim, @Nullable Claim from) {
    return from != null
        && claim.getMin() <= from.getMin()
        && (!claim.hasMax() || (from.hasMax() && claim.getMax() >= from.getMax()));
  }

  private MigrationVerdict check(History history) {
    var verdict = MigrationVerdict.newBuilder().setUntil(history.getUntil());
    var execution = open(history);
    var journal = execution.journal();
    var pause = replay(execution);
    compareClaims(0, execution);
    var progress = execution.drain();
    var notes =
        progress.getIntentsList().stream().filter(it -> Notes.isKeyOfNotes(it.getCall())).toList();
    // The checkpoint is unusable if there are cancels, since the home has not recorded them.
    if (progress.hasCheckpoint()
        && progress.getCheckpoint().getAt() == history.getUntil()
        && progress.getCancelsCount() == 0
        && (notes.isEmpty() || isFull())) {
      verdict.setCheckpoint(progress.getCheckpoint()).addAllNotes(notes);
    }
    if (pause instanceof Pause.Preempted || pause instanceof Pause.Yielded) {
      // Run one more slice, as far as the recorded answers reach.
      pause = execution.run(question.getWallMillis());
    }
    boolean quiet = isEmpty(progress) && isEmpty(execution.drain());
    var withNewTerms = withNewTerms(execution);
    if (pause instanceof Pause.Reading) {
      // Other branches may have answers. What follows from them in this order counts only if it
      // fails.
      execution.reportKeysTo(_ -> {});
      execution.ignoreSpace();
      pause = execution.run(question.getWallMillis());
    }
    var revived = revivedCalls(execution, history, pause);
    question.getOldTroublesList().forEach(revived::remove);
    if (!revived.isEmpty()) {
      if (question.getAllowRepeats()
          && isFull()
          && repeatedCalls.addAll(revived.values().stream().map(Intent::getCall).toList())) {
        derivedKeys.clear();
        return check(withRepeatedCalls(history));
      }
      var call = revived.firstEntry().getValue();
      return troubled(
          revived.firstEntry().getKey(),
          ("The new code waits for the call %s/%s, which has been cancelled and may have been sent."
                  + " It would be told that the call was lost. Allow repeats to make it again%s.")
              .formatted(
                  call.getService(),
                  call.getOperation(),
                  isFull() ? "" : ", once the cluster's upgrade is finished"));
    }
    if (pause instanceof Pause.Aborted(var ending)) {
      var why = ending.getDetail().split("\\s*Nothing was committed", 2)[0];
      boolean diverged = ending.getReason().equals(Stop.DIVERGED);
      // The joins at the end of its journal passed on the exception that paused it.
      boolean failed = question.getPausedAs().equals(Stop.FAILED);
      if (diverged && failed && journal.hasOnlyJoinsToReplay()) {
        derivedKeys.clear();
        return check(history.toBuilder().setUntil(journal.position()).build());
      } else if (diverged) {
        return differs(why);
      } else if (execution.hasFailed()) {
        return differs("The new code stops as '%s': %s".formatted(ending.getReason(), why));
      } else if (journal.expected() != null) {
        return differs(
            "The new code aborts as '%s' after %d of the journal's %d events."
                .formatted(ending.getReason(), journal.position(), history.getUntil()));
      }
    } else {
      var failures = execution.failures();
      question.getOldTroublesList().forEach(failures::remove);
      failures.values().removeIf(this::mayBeUnseenByTheOldCode);
      if (!failures.isEmpty()) {
        var first = failures.firstEntry();
        return troubled(
            first.getKey(),
            "The new code fails in a branch that is not joined yet: "
                + execution.describe(first.getValue()));
      }
    }
    var missing = missingCalls();
    if (cutOffNotes == null && (cutOffNotes = memoOfCutOffNames(history)) != null) {
      // With these notes the steps after the journal's end may draw otherwise.
      var memo = Answer.newBuilder().setCall(cutOffNotes.getCall());
      derivedKeys.clear();
      return check(history.toBuilder().addAnswers(memo.setBody(cutOffNotes.getRequest())).build());
    }
    var needed = missing.stream().filter(call -> !call.getDropped()).toList();
    if (!needed.isEmpty() && !question.getAllowRepeats()) {
      return differs(describe(needed, execution));
    }
    if (!withNewTerms.isEmpty() && !question.getAllowRepeats()) {
      var call = withNewTerms.getFirst();
      return differs(
          ("The new code makes the open call %s/%s with another timeout, retry policy, onCancel,"
                  + " keyed(), acceptedIsAnswer() or use of headers. Allow repeats to give it those."
                  + " A new timeout then starts afresh, and a call that has been sent is made again"
                  + " if acceptedIsAnswer() differs.")
              .formatted(call.getService(), call.getOperation()));
    }
    if (newClaim != null) {
      return differs(
          "The new code puts or takes other tuples before a match, which would then find something"
              + " else, so a call could be repeated with another request. It would need "
              + Descriptions.claim(newClaim)
              + " from the space.");
    }
    if (isFull()) {
      missing.forEach(call -> verdict.addDroppedCalls(call.getCall()));
      verdict.addAllDroppedCalls(repeatedCalls);
      withNewTerms.forEach(call -> verdict.addNewTerms(termsOf(call)));
      if (cutOffNotes != null) {
        verdict.addNotes(0, cutOffNotes);
      }
    } else if (cutOffNotes != null
        || !withNewTerms.isEmpty()
        || missing.stream().anyMatch(MadeCall::getOpen)) {
      return differs(
          "It has calls that a rewind has cut off, or that the new code changes. It can be"
              + " migrated once the cluster's upgrade is finished.");
    }
    boolean waits = pause instanceof Pause.Waiting(var blockedOn) && blockedOn.isEmpty();
    return verdict.setIdle(waits && quiet && withNewTerms.isEmpty()).build();
  }

  /**
   * Returns the cancelled calls that the program has had as lost or still waits for, by the names
   * of those troubles. After a rewind the old program may wait for one too, until its race is
   * decided.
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
      execution.awaitedCalls().stream()
          .filter(it -> it.getKind() == Intent.Kind.ONCE && cancelled.contains(it.getCall()))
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
            && question.getOldTroublesList().contains(STOPPED));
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

  /** Whether the cluster's format lets a verdict have notes and dropped calls. */
  private boolean isFull() {
    return question.getHistory().getTakesFullNotes();
  }

  private @Nullable Intent memoOfCutOffNames(History history) {
    if (cutOffNames.isEmpty()) {
      return null;
    }
    var notes = new Notes(history.getTakesNotes(), history.getTakesFullNotes());
    history.getAnswersList().forEach(new KnownCalls(notes)::answer);
    cutOffNames.forEach(notes::add);
    return notes.drain();
  }

  private List<Intent> withNewTerms(Execution execution) {
    var known = new HashMap<ByteString, MadeCall>();
    question.getFacts().getCallsList().stream()
        .filter(MadeCall::hasTerms)
        .forEach(call -> known.put(call.getCall(), call));
    var unchanged = Set.copyOf(question.getCurrentTermsList());
    return execution.awaitedCalls().stream()
        .filter(it -> !unchanged.contains(termsOf(it)))
        .filter(it -> known.containsKey(it.getCall()) && !hasTermsOf(it, known.get(it.getCall())))
        .toList();
  }

  /** After a 202 the home no longer knows whether headers are read, and a reply has none. */
  private static boolean hasTermsOf(Intent call, MadeCall made) {
    return made.getAccepted()
        ? termsOf(withoutHeaders(call)).equals(termsOf(withoutHeaders(made.getTerms())))
        : termsOf(call).equals(made.getTerms());
  }

  private static Intent withoutHeaders(Intent call) {
    return call.toBuilder().setHttp(call.getHttp().toBuilder().clearReadsHeaders()).build();
  }

  /** A call that the workflow's own journal leads to is not made up for by a rewound one. */
  private List<MadeCall> missingCalls() {
    var current = Set.copyOf(question.getCurrentCallsList());
    var changed = notDerived().stream().filter(it -> current.contains(it.getCall())).toList();
    return Stream.concat(changed.stream(), missingInAllJournals().stream()).distinct().toList();
  }

  private List<MadeCall> missingInAllJournals() {
    var missing = notDerived();
    for (int number = question.getFacts().getRewoundCount(); number > 0; number--) {
      if (!missing.isEmpty()) {
        var execution = open(journal(number));
        long until = question.getFacts().getRewound(number - 1).getUntil();
        var forks = new ArrayList<NameNote>();
        execution.reportForksTo(
            fork -> {
              if (isFull() && execution.journal().position() <= until) {
                forks.add(fork);
              }
            });
        var _ = replay(execution);
        compareClaims(number, execution);
        var _ = execution.run(question.getWallMillis());
        var rest = notDerived();
        if (rest.size() < missing.size()) {
          cutOffNames.addAll(forks);
          execution.draws().stream()
              .filter(draw -> draw.event() <= until)
              .forEach(draw -> cutOffNames.add(draw.note()));
        }
        missing = rest;
      }
    }
    return missing;
  }

  private List<MadeCall> notDerived() {
    return question.getFacts().getCallsList().stream()
        .filter(call -> !derivedKeys.contains(call.getCall()))
        .toList();
  }

  private Execution open(History history) {
    var execution = Execution.resume(program, history);
    execution.reportKeysTo(derivedKeys::add);
    return execution;
  }

  private String describe(List<MadeCall> missing, Execution execution) {
    var first = missing.getFirst();
    var what = first.getTimer() ? "timer" : ("call " + first.getName()).strip();
    var closed = first.getCancelled() ? "cancelled " + what : what + " whose answer is recorded";
    var text =
        new StringBuilder("The new code does not make the ")
            .append(first.getOpen() ? "open " + what : closed)
            .append(missing.size() > 1 ? " (or " + (missing.size() - 1) + " more)" : "")
            .append(" with the same request, so it could be repeated.");
    var known =
        question.getFacts().getCallsList().stream()
            .map(MadeCall::getCall)
            .collect(Collectors.toSet());
    var waits = execution.waits(known);
    if (!waits.isEmpty()) {
      var need = waits.getFirst();
      text.append(" It waits at %s for %s %s".formatted(need.at(), need.verb(), need.subject()))
          .append(need.request() == null ? "." : " " + need.request() + ".");
    }
    return text.toString();
  }

  private static boolean isEmpty(Progress progress) {
    return progress.getSegment().getCount() == 0
        && progress.getIntentsList().stream().allMatch(it -> Notes.isKeyOfNotes(it.getCall()))
        && progress.getCancelsCount() == 0;
  }

  private static MigrationVerdict troubled(String trouble, String how) {
    return differs(how).toBuilder().addTroubles(trouble).build();
  }

  private static MigrationVerdict differs(String how) {
    return MigrationVerdict.newBuilder().setDifference(how).build();
  }
}
