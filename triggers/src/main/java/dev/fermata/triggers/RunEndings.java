package dev.fermata.triggers;

import static dev.fermata.core.port.timing.WorkflowTimings.CONSUMER_RETRY;
import static dev.fermata.core.port.timing.WorkflowTimings.FAILED_MOVE_MILLIS;

import dev.fermata.core.schema.Ending;
import dev.fermata.triggers.RunWatcher.RunStatus;

/**
 * Strikes off the runs that have ended, in every round, and decides when a consumer's tuple is
 * tried again.
 *
 * <p>Invariant: a tuple keeps the deeds of its attempts until it is consumed or gone. A run's home
 * keeps its outcome until it is struck off here.
 *
 * @param attempts after this many failures a tuple waits no longer, and is a dead letter
 */
record RunEndings(Round round, int attempts) {
  void collect() {
    for (var run : round.state.runs.stream().filter(Run::isOpen).toList()) {
      var status = round.statusOf(run);
      if (status.hasEnded()) {
        round.state.runs.remove(run);
        end(run, status, true);
      } else if (!run.hasTuple() && status instanceof RunWatcher.Missing it && it.wasPurged()) {
        // A schedule's time has run so long ago that nobody knows how it ended.
        round.state.runs.remove(run);
        round.state.skipped++;
      }
    }
    var endedAside =
        round.setAside.all().stream()
            .filter(Run::isOpen)
            .filter(run -> isOver(round.statusOf(run)))
            .limit(TriggerSpec.MAX_RUNS);
    for (var run : endedAside.toList()) {
      round.takeBack(run);
      end(run, round.statusOf(run), false);
    }
  }

  /**
   * For a run that was seen to run. A restore, or an earlier release, can have lost its outcome.
   */
  private static boolean isOver(RunStatus status) {
    return status.hasEnded() || status instanceof RunWatcher.Missing;
  }

  private void end(Run run, RunStatus how, boolean hadPlace) {
    switch (how) {
      case RunWatcher.Committed _ -> round.state.committed++;
      case RunWatcher.Failed failed ->
          fail(run.withDeeds(failed.deeds().orElse(run.deeds())), failed, hadPlace);
      // It keeps its series, since the cluster that a backup came from may have started it.
      case RunWatcher.Abandoned _ ->
          keep(run.awaitingRetry(run.failures(), round.nowMillis), hadPlace);
      case RunWatcher.Missing _ ->
          keep(run.withUnknownDeeds().awaitingRetry(run.failures(), round.nowMillis), hadPlace);
      case RunWatcher.Pending _, RunWatcher.Running _ ->
          throw new IllegalStateException(run.id() + " has not ended");
    }
  }

  private void fail(Run run, RunWatcher.Failed how, boolean hadPlace) {
    round.state.noteError(run.id() + ": " + how.why());
    round.logAfterCommit(run.id() + " failed: " + how.why().lines().findFirst().orElse(""));
    boolean refused = how.cause() == Ending.Cause.COPIES_RESERVED && run.hasTuple();
    if (refused && !run.hasDeeds()) {
      round.state.refused++;
      if (run.failures() == 0) {
        round.skipped.add(run.digest()); // There is nothing to remember, so any number can wait.
      } else {
        keep(run.awaitingRetry(run.failures(), round.nowMillis + FAILED_MOVE_MILLIS), false);
      }
      return;
    }
    round.state.failed++;
    if (how.cause() == Ending.Cause.NO_MATCH) {
      // An equal tuple that is there by the retry of a lost one is another, and begins anew.
      keep(run.unattempted(round.nowMillis + CONSUMER_RETRY.millisAfter(0)), hadPlace);
      return;
    }
    // One that was set aside has waited for a person, and needs no backoff.
    long backoff = hadPlace ? CONSUMER_RETRY.millisAfter(run.failures()) : 0;
    long wait = refused ? Math.max(backoff, FAILED_MOVE_MILLIS) : backoff;
    int failures = run.failures() + 1;
    keep(
        run.awaitingRetry(failures, round.nowMillis + (failures < attempts ? wait : 0)),
        hadPlace && !refused);
  }

  private void keep(Run retry, boolean inItsPlace) {
    if (retry.hasTuple() && inItsPlace) {
      round.place(retry);
    } else if (retry.hasTuple()) {
      round.setAsideIfRoom(retry);
    }
  }
}
