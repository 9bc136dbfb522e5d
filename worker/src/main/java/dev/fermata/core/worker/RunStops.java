package dev.fermata.core.worker;

import dev.fermata.core.sandbox.ExecutionHandle;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Load;
import dev.fermata.core.worker.ClaimChecker.Purpose;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Ends or pauses a run that cannot go on, because of a limit, a missing grant or a bug. A false
 * view may have led it to a limit or a grant, so it is then retried instead.
 */
record RunStops(Run run) {
  void ranAway(String detail) {
    if (run.supervision.isBuiltIn()) {
      giveUpUnlessStale(Endings.TOO_COSTLY);
      return;
    }
    unlessStale(
        () -> {
          run.supervision.pausedAsRunaway();
          run.pause(Append.newBuilder(), "runaway", detail);
        });
  }

  void giveUpUnlessStale(Ending ending) {
    unlessStale(() -> giveUp(ending));
  }

  /** Stops a workflow that has gone beyond a limit, if its view was true. See {@link Retrial}. */
  private void unlessStale(Runnable stop) {
    unlessStale(stop, this::retry);
  }

  /** The same at a missing grant. The execution is sound there, so it can be reviewed. */
  void unlessStaleAtTheWall(Runnable stop) {
    boolean stopsAReview = run.isInAReview();
    unlessStale(
        stop,
        (stopped, stale) -> {
          if (stopsAReview || stopped.firstEventBehind(stale) >= stopped.reviewBefore()) {
            retry(stopped, stale);
            return;
          }
          run.reviewAtTheWall(stopped, stale, (_, _) -> stop.run());
        });
  }

  private void unlessStale(Runnable stop, BiConsumer<ExecutionHandle, List<Claim>> ifStale) {
    run.endReview();
    var stopped = run.execution();
    if (stopped == null || run.retrial.isAtOnePosition()) {
      stop.run();
      return;
    }
    run.conflictRetry.leave();
    var claims = stopped.claims();
    Runnable retryUnchecked = () -> retry(stopped, List.of());
    if (!stopped.knowsAllClaims()
        || ComparisonCost.of(claims, List.of()) > ComparisonCost.MAX_COMPARISONS) {
      retryUnchecked.run();
    } else if (claims.isEmpty()) {
      stop.run();
    } else {
      Consumer<ClaimChecker.Finding> judge =
          finding -> {
            switch (finding) {
              case ClaimChecker.AreTrue _, ClaimChecker.WereTrue _ -> stop.run();
              case ClaimChecker.Stale(var stale) -> ifStale.accept(stopped, stale);
              case ClaimChecker.TooCostly _ -> retryUnchecked.run();
            }
          };
      run.checker.check(Purpose.EFFECT, claims, false, run.then(judge));
    }
  }

  /** Starts from the home's history, since the execution may be broken, or drained in vain. */
  private void retry(ExecutionHandle stopped, List<Claim> stale) {
    run.checker.forgetView();
    if (stale.isEmpty()) {
      run.home.pending.rewound();
    } else if (!run.spaceReads.refuted(stale)) {
      run.home.pending.rewound(stopped.firstEventBehind(stale), stale);
    }
    run.conflictRetry.takeConflict();
    run.retrial.begin(stopped.firstEventBehind(stopped.claims()));
    run.loader.load(Load.newBuilder());
  }

  /** Aborts the workflow, or pauses it if its type asks for that. */
  void giveUp(Ending ending) {
    if (run.supervision.pausesOnFailure()) {
      run.pause(Append.newBuilder(), ending.getReason(), ending.getDetail());
      return;
    }
    run.conflictRetry.leave();
    run.append(Append.newBuilder().setEnding(ending));
  }
}
