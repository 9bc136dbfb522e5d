package dev.fermata.core.worker;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.admission.Flows;
import dev.fermata.core.admission.Priority;
import dev.fermata.core.home.state.BackupFence;
import dev.fermata.core.sandbox.ExecutionHandle;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Conflict;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.workflow.Pause;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Takes a program that has returned or aborted to its last append, or finds that it must rewind.
 * After any wait the program is asked again, and so comes here again.
 *
 * <p>Invariant: an ending is appended only with an attempt that has all its claims, or after a
 * check of them.
 */
record Finish(Run run, Worker worker, ExecutionHandle execution) {
  void returned(Pause.Returned returned) {
    if (returned.ending().getCommitActions().getWorkflowsCount() == 0) {
      order(returned.ending(), returned.deltas());
      return;
    }
    int bytes = returned.ending().getCommitActions().getSerializedSize();
    if (run.permit.isTooSmallFor(bytes)) {
      queueAsLarge(bytes);
      return;
    }
    var children = returned.ending().getCommitActions().getWorkflowsList();
    if (run.announcer == null || !run.announcer.covers(children)) {
      announce(children);
      return;
    }
    Consumer<LatestDeploy> loaded = run.then(latest -> order(latest.apply(), returned.deltas()));
    worker.grants.withCurrentView(
        () -> {
          var latest = new LatestDeploy(worker, returned.ending());
          latest.load(() -> loaded.accept(latest));
        });
  }

  /** It keeps its permit, which bounds the ids under way, but no turn, since a home may be down. */
  private void announce(List<Start> children) {
    run.conflictRetry.leave();
    var announcer = new ChildAnnouncer(worker.router, run.id, children);
    run.announcer = announcer;
    run.cancelRequest = announcer::cancel;
    Consumer<Boolean> announced = run.then(_ -> {});
    announcer.announce(() -> announced.accept(true));
  }

  /**
   * An ending that changes nothing needs only a check. But a {@link BackupFence} refuses it if a
   * cut comes between that check and the append, and an archive's cuts may always do so. It then
   * makes an attempt, since cuts wait for those.
   */
  private void order(Ending ending, List<Delta> deltas) {
    if (ending.hasPosition() && execution.claims().isEmpty()) {
      endReadOnly(ending);
      return;
    }
    if (deltas.isEmpty() && !run.keepsBeingRefused()) {
      endAtSnapshot(ending);
      return;
    }
    var parts = run.conflictRetry.parts(execution.claims(), deltas);
    if (parts.isEmpty()) {
      parts = List.of(Part.newBuilder().setShard(worker.router.homeOf(run.id)).build());
    }
    int bytes = 0;
    for (var part : parts) {
      bytes += part.getSerializedSize();
    }
    if (run.permit.isTooSmallFor(bytes)) {
      queueAsLarge(bytes);
      return;
    }
    var conflict = run.conflictRetry.takeConflict();
    if (conflict != null) {
      tryAgain(conflict, ending, parts);
    } else if (run.conflictRetry.takeMustCheck()) {
      // An attempt that fails spends the turn, and by the next one the debit is false again.
      run.verify(execution, () -> {});
    } else if (worker.speculativeReads.distrusts(execution.claims())) {
      // A claim is probably false, so check first. A check costs a fraction of a failed attempt.
      run.verify(execution, () -> worker.speculativeReads.trust(execution.claims()));
    } else {
      attempt(ending, parts);
    }
  }

  /** It is ordered at its snapshot, which passes any fence once the home has recorded it. */
  private void endReadOnly(Ending ending) {
    if (run.keepsBeingRefused()) {
      run.append(Append.newBuilder().setProgress(execution.drain()));
    } else {
      end(ending);
    }
  }

  private void tryAgain(Conflict conflict, Ending ending, List<Part> parts) {
    var verdict = conflict.getVerdict();
    var contested =
        parts.stream().filter(part -> part.getShard() == conflict.getShard()).findFirst();
    if (verdict == Verdict.OVERFLOW && run.supervision.pausesOnFailure()) {
      aborted(Endings.OVERFLOW.toBuilder().setPause(true).build());
    } else if (verdict == Verdict.OVERFLOW) {
      run.verify(execution, () -> end(Endings.OVERFLOW));
    } else if (verdict == Verdict.RESERVED && contested.isPresent()) {
      lookForFreeCopies(contested.get());
    } else if ((verdict == Verdict.STALE || verdict == Verdict.BUSY) && contested.isPresent()) {
      run.permit.release();
      run.conflictRetry.queue(
          TurnPart.of(contested.get(), List.of()), run.then(stale -> onTurn(stale)));
    } else {
      attempt(ending, parts);
    }
  }

  /** Makes the part's takes again, unless that has been in vain. */
  private void lookForFreeCopies(Part refused) {
    var takes = refused.getDeltasList().stream().filter(it -> it.getChange() < 0).toList();
    var tuples = takes.stream().map(RefusedTakes::tupleOf).collect(Collectors.toSet());
    var claims =
        refused.getClaimsList().stream().filter(it -> tuples.contains(it.getPattern())).toList();
    if (run.spaceReads.refusedTakes.isFinal(takes)) {
      run.verify(execution, () -> end(Endings.RESERVED));
    } else {
      takes.forEach(take -> worker.speculativeReads.doubt(take.getChannel().getName()));
      run.rewind(execution, claims);
    }
  }

  private void attempt(Ending ending, List<Part> parts) {
    var attempt = Append.newBuilder().setFollows(run.conflictRetry.follow(parts));
    var contender = run.conflictRetry.attempt(parts, worker.loop.wallMillis());
    end(ending, attempt.setContender(contender).addAllParts(parts));
  }

  /**
   * Waits among the large requests. If others are waiting too, the execution is dropped and later
   * replayed, so that the queue holds no staged tuples.
   */
  private void queueAsLarge(int bytes) {
    run.conflictRetry.leave();
    if (worker.scheduler.hasWaiting(Priority.START, Flows.LARGE)) {
      run.drop();
    }
    Consumer<Boolean> admitted = run.then(_ -> {});
    run.permit.acquireLarge(worker.scheduler, bytes, () -> admitted.accept(true));
  }

  /**
   * Continues after a turn is granted. If the shard has reported false claims, the run rewinds
   * without a check, which would delay the shard's queue.
   */
  private void onTurn(List<Claim> stale) {
    if (stale.isEmpty()) {
      run.verify(execution, () -> {});
    } else {
      run.rewind(execution, stale);
    }
  }

  void aborted(Ending ending) {
    if (ending.getPause()) {
      // Check the claims first. A failure that was caused by a stale read is rewound like any other
      // outcome.
      run.verify(
          execution,
          () ->
              run.pause(
                  Append.newBuilder().setProgress(execution.drain()),
                  ending.getReason(),
                  ending.getDetail()));
    } else if (execution.claims().isEmpty() && !ending.hasPosition()) {
      end(ending);
    } else {
      order(ending, List.of());
    }
  }

  private void endAtSnapshot(Ending ending) {
    run.check(
        execution, ClaimChecker.Purpose.ENDING, (position, _) -> end(Endings.at(position, ending)));
  }

  private void end(Ending ending) {
    run.conflictRetry.leave();
    end(ending, Append.newBuilder());
  }

  private void end(Ending ending, Append.Builder attempt) {
    run.supervision.ended();
    var progress = execution.drain();
    invariant(!progress.hasReport(), "%s shows its last report before its ending holds", run.id);
    run.append(attempt.setProgress(progress).setEnding(ending));
  }
}
