package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.MadeCall;
import dev.fermata.core.schema.MigrationQuestion;
import dev.fermata.core.schema.MigrationVerdict;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Progress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a workflow may continue with another program. It sends and stores nothing.
 *
 * <p>The new program must replay the whole journal, and must not fail straight after it. It must
 * also derive the same key for every call that the workflow has made, or a service would be called
 * twice. The journal proves that only for calls whose answers were used. So the check collects the
 * keys that the program derives, along the journal and along each journal that a rewind has cut.
 *
 * <p>The staged effects may differ, since that is the purpose of a fix. But a match sees them, so
 * the same finding may then rest on other claims. Those would be false, and the rewind that follows
 * could change the requests. So the new program may claim no more than the old one did.
 */
public final class MigrationCheck {
  private final Program program;
  private final MigrationQuestion question;
  private final Set<ByteString> derivedKeys = new HashSet<>();
  private @Nullable Claim newClaim;

  private MigrationCheck(Program program, MigrationQuestion question) {
    this.program = program;
    this.question = question;
  }

  /** Runs the check. It replays the whole workflow, so it takes as much CPU as that has used. */
  public static MigrationVerdict of(Program program, MigrationQuestion question) {
    var check = new MigrationCheck(program, question);
    return question.getClaimsOnly() ? check.claims() : check.check(question.getHistory());
  }

  private MigrationVerdict claims() {
    var verdict = MigrationVerdict.newBuilder();
    for (int number = 0; number <= question.getFacts().getRewoundCount(); number++) {
      var execution = open(journal(number));
      var _ = replay(execution);
      if (execution.journal().expected() == null) {
        verdict.addClaimsBuilder().setJournal(number).addAllClaims(execution.claims());
      }
    }
    return verdict.build();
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
    // The checkpoint is unusable if there are cancels, since the home has not recorded them.
    if (progress.hasCheckpoint()
        && progress.getCheckpoint().getAt() == history.getUntil()
        && progress.getCancelsCount() == 0) {
      verdict.setCheckpoint(progress.getCheckpoint());
    }
    if (pause instanceof Pause.Preempted || pause instanceof Pause.Yielded) {
      // Run one more slice, as far as the recorded answers reach.
      pause = execution.run(question.getWallMillis());
    }
    boolean quiet = isEmpty(progress) && isEmpty(execution.drain());
    if (pause instanceof Pause.Aborted(var ending)) {
      var why = ending.getDetail().split("\\s*Nothing was committed", 2)[0];
      boolean diverged = ending.getReason().equals(Stop.DIVERGED);
      if (diverged && question.getFailed() && journal.hasOnlyJoinsToReplay()) {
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
    }
    var missing = missingCalls();
    if (!missing.isEmpty()) {
      return differs(describe(missing, execution));
    }
    if (newClaim != null) {
      return differs(
          "The new code puts or takes other tuples before a match, which would then find something"
              + " else, so a call could be repeated with another request. It would need "
              + Descriptions.claim(newClaim)
              + " from the space.");
    }
    boolean waits = pause instanceof Pause.Waiting(var blockedOn) && blockedOn.isEmpty();
    return verdict.setIdle(waits && quiet).build();
  }

  private List<MadeCall> missingCalls() {
    var missing = notDerived();
    for (int number = question.getFacts().getRewoundCount(); number > 0; number--) {
      if (!missing.isEmpty()) {
        var execution = open(journal(number));
        var _ = replay(execution);
        compareClaims(number, execution);
        var _ = execution.run(question.getWallMillis());
        missing = notDerived();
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
    var text =
        new StringBuilder("The new code does not make the ")
            .append(first.getOpen() ? "open " + what : what + " whose answer is recorded")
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

  private static MigrationVerdict differs(String how) {
    return MigrationVerdict.newBuilder().setDifference(how).build();
  }
}
