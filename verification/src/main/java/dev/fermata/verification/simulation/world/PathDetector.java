package dev.fermata.verification.simulation.world;

import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.ControlCommand;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.workflow.Conflicts;
import java.util.function.Consumer;

/** Works out from an applied command which {@link CoveragePoint}s it has reached. */
final class PathDetector {
  private final Consumer<CoveragePoint> reached;

  private PathDetector(Consumer<CoveragePoint> reached) {
    this.reached = reached;
  }

  static void of(Object command, Object result, Consumer<CoveragePoint> reached) {
    var marks = new PathDetector(reached);
    if (command instanceof ControlCommand control) {
      marks.when(
          control.getNext().getGroupsList().stream().anyMatch(GroupInfo::getMoving),
          CoveragePoint.MOVE);
    } else if (command instanceof Command shard && result instanceof HomeResponse response) {
      marks.home(shard.getHome(), response);
    } else if (command instanceof Command shard && result instanceof Verdict verdict) {
      marks.space(shard.getSpace(), verdict);
    }
  }

  private void space(SpaceCommand command, Verdict verdict) {
    when(command.hasSettle(), CoveragePoint.SETTLEMENT);
    when(command.getExtendIndex().getCountedCount() > 0, CoveragePoint.COUNTER_STEP);
    when(command.hasTicket() && verdict == Verdict.GRANTED, CoveragePoint.TICKET);
    when(command.hasTicket() && verdict == Verdict.RESERVED, CoveragePoint.REFUSED_TICKET);
    when(command.hasPrepare() && verdict == Verdict.RESERVED, CoveragePoint.RESERVED_PREPARE);
    when(command.getExtendIndex().getSorted().getEveryKey(), CoveragePoint.INDEX_ACROSS_KEYS);
    when(command.hasApplyPuts(), CoveragePoint.COMMIT_SLICE);
    when(command.hasPrepare() && verdict == Verdict.GRANTED, CoveragePoint.HOLD);
    when(
        command.getPrepare().getMembersCount() > 0 && verdict == Verdict.GRANTED,
        CoveragePoint.COMBINED_HOLD);
    when(command.getPrepare().hasAfter() && verdict == Verdict.GRANTED, CoveragePoint.CHAINED_HOLD);
    when(
        command.hasPrepare() && verdict == Verdict.SETTLED, CoveragePoint.PREPARE_AFTER_SETTLEMENT);
  }

  private void home(HomeCommand command, HomeResponse response) {
    var conflict = command.getDecide().getConflict().getVerdict();
    when(command.getDecide().getDecision().hasPosition(), CoveragePoint.DECISION);
    when(conflict == Verdict.STALE, CoveragePoint.STALE_PREPARE);
    when(conflict == Verdict.BUSY, CoveragePoint.BUSY_PREPARE);
    when(conflict == Verdict.UNREACHABLE, CoveragePoint.UNREACHABLE_SHARD);
    when(response.getReceipt() == Receipt.RECORDED, CoveragePoint.ANSWER);
    when(response.getSends().getIntentsCount() > 0, CoveragePoint.RECLAIMED_CALL);
    when(
        command.getInput().getAnswersList().stream().anyMatch(Answer::hasAttempt),
        CoveragePoint.RETRY);
    when(command.hasResolveCalls() && response.hasStatus(), CoveragePoint.RESENT_BY_OPERATOR);
    when(command.hasPause() && response.getStatus().hasPaused(), CoveragePoint.PAUSED_BY_OPERATOR);
    when(command.hasMigrate() && response.getMigrated(), CoveragePoint.MIGRATION);
    when(command.hasMigrate() && !response.getMigrated(), CoveragePoint.MIGRATION_LOST_RACE);
    when(command.hasExpire(), CoveragePoint.TIMEOUT);
    when(command.hasChildrenStarted(), CoveragePoint.CHILD);
    when(command.hasPurge(), CoveragePoint.PURGE);
    if (command.hasCancel()) {
      boolean lost = response.getStatus().getEnding().getCommitted();
      reached.accept(lost ? CoveragePoint.CANCEL_TOO_LATE : CoveragePoint.CANCEL);
    } else if (response.getAppended().getAccepted()) {
      append(command.getAppend());
    } else if (command.hasAppend()) {
      reached.accept(CoveragePoint.FENCED_APPEND);
    }
  }

  private void append(Append append) {
    when(append.hasAttempt(), CoveragePoint.ATTEMPT);
    when(append.getPaused().getReason().equals("failed"), CoveragePoint.PAUSED_ON_FAILURE);
    when(append.getPaused().getReason().equals(Conflicts.REASON), CoveragePoint.CONFLICT);
    when(append.getHeldCallsCount() > 0, CoveragePoint.HELD_CALL);
    when(append.hasBlocked(), CoveragePoint.BLOCKED_TAKE);
    when(append.getProgress().getIntentsCount() > 0, CoveragePoint.INTENT);
    when(append.getProgress().hasCheckpoint(), CoveragePoint.CHECKPOINT);
    when(append.getResumes() > 0, CoveragePoint.RESUME);
    when(append.getRewinds() > 0, CoveragePoint.REWIND);
  }

  private void when(boolean taken, CoveragePoint path) {
    if (taken) {
      reached.accept(path);
    }
  }
}
