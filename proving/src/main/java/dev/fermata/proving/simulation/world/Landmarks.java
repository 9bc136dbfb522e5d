package dev.fermata.proving.simulation.world;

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
import java.util.function.Consumer;

/** Tells from an applied command which paths the protocols have taken. */
final class Landmarks {
  private final Consumer<Path> reached;

  private Landmarks(Consumer<Path> reached) {
    this.reached = reached;
  }

  static void of(Object command, Object result, Consumer<Path> reached) {
    var marks = new Landmarks(reached);
    if (command instanceof ControlCommand control) {
      marks.when(
          control.getNext().getGroupsList().stream().anyMatch(GroupInfo::getMoving), Path.MOVE);
    } else if (command instanceof Command shard && result instanceof HomeResponse response) {
      marks.home(shard.getHome(), response);
    } else if (command instanceof Command shard && result instanceof Verdict verdict) {
      marks.space(shard.getSpace(), verdict);
    }
  }

  private void space(SpaceCommand command, Verdict verdict) {
    when(command.hasSettle(), Path.SETTLEMENT);
    when(command.getExtendIndex().getCountedCount() > 0, Path.COUNTER_STEP);
    when(command.hasPrepare() && verdict == Verdict.GRANTED, Path.HOLD);
    when(command.hasPrepare() && verdict == Verdict.SETTLED, Path.PREPARE_AFTER_SETTLEMENT);
  }

  private void home(HomeCommand command, HomeResponse response) {
    var conflict = command.getDecide().getConflict().getVerdict();
    when(command.getDecide().getDecision().hasPosition(), Path.DECISION);
    when(conflict == Verdict.STALE, Path.STALE_PREPARE);
    when(conflict == Verdict.BUSY, Path.BUSY_PREPARE);
    when(conflict == Verdict.UNREACHABLE, Path.UNREACHABLE_SHARD);
    when(response.getReceipt() == Receipt.RECORDED, Path.ANSWER);
    when(response.getSends().getIntentsCount() > 0, Path.RECLAIMED_CALL);
    when(command.getInput().getAnswersList().stream().anyMatch(Answer::hasAttempt), Path.RETRY);
    when(command.hasResolveCalls() && response.hasStatus(), Path.RESENT_BY_OPERATOR);
    when(command.hasPause() && response.getStatus().hasPaused(), Path.PAUSED_BY_OPERATOR);
    when(command.hasMigrate() && response.getMigrated(), Path.MIGRATION);
    when(command.hasMigrate() && !response.getMigrated(), Path.MIGRATION_LOST_RACE);
    when(command.hasExpire(), Path.TIMEOUT);
    when(command.hasChildrenStarted(), Path.CHILD);
    when(command.hasPurge(), Path.PURGE);
    if (command.hasCancel()) {
      boolean lost = response.getStatus().getEnding().getCommitted();
      reached.accept(lost ? Path.CANCEL_TOO_LATE : Path.CANCEL);
    } else if (response.getAppended().getAccepted()) {
      append(command.getAppend());
    } else if (command.hasAppend()) {
      reached.accept(Path.FENCED_APPEND);
    }
  }

  private void append(Append append) {
    when(append.hasAttempt(), Path.ATTEMPT);
    when(append.hasPaused(), Path.PAUSED_ON_FAILURE);
    when(append.getHeldCallsCount() > 0, Path.HELD_CALL);
    when(append.hasBlocked(), Path.BLOCKED_TAKE);
    when(append.getProgress().getIntentsCount() > 0, Path.INTENT);
    when(append.getProgress().hasCheckpoint(), Path.CHECKPOINT);
    when(append.getResumes() > 0, Path.RESUME);
    when(append.getRewinds() > 0, Path.REWIND);
  }

  private void when(boolean taken, Path path) {
    if (taken) {
      reached.accept(path);
    }
  }
}
