package dev.fermata.core.backup;

import static dev.fermata.core.tuple.SerialOrder.isBefore;

import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.Decision;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Settle;
import dev.fermata.core.schema.SpaceCommand;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Collects the commands that a shard has applied since its image, and selects those that belong in
 * a backup.
 *
 * <p>A commit is prepared, and its attempt proposed, before it takes its position. So for every
 * commit in the backup, those commands precede the first command whose leader knew that the
 * backup's position had been given out. Whatever rests on a commit above that position, on any
 * shard, comes no earlier. Up to that command the whole log is kept. From it on, only cancels and
 * the commands that carry out a lower position are kept. A workflow that ends below the position
 * without an attempt also keeps all that led to its ending, which may have come in several appends.
 */
final class LogTail {
  private final List<Command> commands = new ArrayList<>();

  /** The indexes of the appends whose ending was refused. */
  private final Set<Integer> refusedEndings = new HashSet<>();

  private long bytes;

  void note(Command command, Object result) {
    var home = command.getHome();
    // Drop a cancel that came too late, or whose condition was false. It would take effect if it
    // were replayed without the commands before it.
    boolean lostCancel = home.hasCancel() && isUncancelled((HomeResponse) result);
    // A child's shard may have been sealed before the child arrived, so "children started" counts
    // only if its position is below the backup's. A restored starter may thus list a workflow that
    // was unpinned after the image, and so the pin must stay. So must an announcement.
    boolean mayBeTooLate =
        home.hasUnpin()
            || home.hasRetract()
            || (home.hasChildrenStarted() && !home.hasChildrenStartedAt());
    if (!lostCancel && !command.hasWriteMode() && !mayBeTooLate) {
      if (home.getAppend().hasEnding() && !((HomeResponse) result).getAppended().getAccepted()) {
        refusedEndings.add(commands.size());
      }
      commands.add(command);
      bytes += command.getSerializedSize();
    }
  }

  private static boolean isUncancelled(HomeResponse response) {
    var status = response.getStatus();
    return response.hasStatus() && (!status.hasEnding() || status.getEnding().hasPosition());
  }

  long bytes() {
    return bytes;
  }

  List<Command> below(Position cut) {
    var kept = new ArrayList<Command>();
    boolean passed = false;
    var endings = endingsBelow(cut);
    for (int i = 0; i < commands.size(); i++) {
      var command = commands.get(i);
      var positions = positionsIn(command).toList();
      passed |= !isBefore(command.getLatestPosition(), cut);
      // During an upgrade, a position may have come from a node that does not pass on its latest.
      passed |= positions.stream().anyMatch(position -> isBefore(cut, position));
      passed |= isBefore(cut, command.getHome().getAppend().getProgress().getSnapshot());
      passed |= isBefore(cut, command.getHome().getListedAt());
      // Keep a cancel that took effect, or the decision after it would commit the workflow in the
      // restore.
      if (!passed
          || command.getHome().hasCancel()
          || i <= endings.getOrDefault(workflowOf(command.getHome()), -1)) {
        kept.add(command);
      } else if (!refusedEndings.contains(i)
          && positions.stream().anyMatch(position -> isBefore(position, cut))) {
        kept.add(command.getSpace().hasSettle() ? settlingBelow(cut, command) : command);
      }
    }
    return kept;
  }

  /** For each workflow that an append ended below the position, the index of that append. */
  private Map<String, Integer> endingsBelow(Position cut) {
    var endings = new HashMap<String, Integer>();
    for (int i = 0; i < commands.size(); i++) {
      var append = commands.get(i).getHome().getAppend();
      if (append.getEnding().hasPosition()
          && isBefore(append.getEnding().getPosition(), cut)
          && !refusedEndings.contains(i)) {
        endings.put(append.getWorkflow(), i);
      }
    }
    return endings;
  }

  /** The running workflow that a command changes outside an attempt, or "" if there is none. */
  private static String workflowOf(HomeCommand command) {
    return switch (command.getKindCase()) {
      case APPEND -> command.getAppend().getWorkflow();
      case INPUT -> command.getInput().getWorkflow();
      case SEND -> command.getSend().getWorkflow();
      case RECLAIM -> command.getReclaim().getWorkflow();
      case LET_GO -> command.getLetGo().getWorkflow();
      case HEARTBEAT -> command.getHeartbeat().getWorkflow();
      case EXPIRE -> command.getExpire();
      case RESOLVE_CALLS -> command.getResolveCalls().getWorkflow();
      case PAUSE -> command.getPause().getWorkflow();
      case RESUME -> command.getResume();
      case MIGRATE -> command.getMigrate().getWorkflow();
      case START,
          CANCEL,
          CHILDREN_STARTED,
          DECIDE,
          FORGET,
          CLAIM,
          FORGET_CLAIMS,
          JUDGE_RESTORED_CALLS,
          PURGE,
          ANNOUNCE,
          RETRACT,
          UNPIN,
          FENCE,
          KIND_NOT_SET ->
          "";
    };
  }

  private static Stream<Position> positionsIn(Command command) {
    var home = command.getHome();
    return Stream.concat(
            command.getSpace().getSettle().getDecisionsList().stream().map(Decision::getPosition),
            Stream.of(
                command.getSpace().getApplyPuts().getPosition(),
                home.getDecide().getDecision().getPosition(),
                home.getAppend().getEnding().getPosition(),
                home.getChildrenStartedAt(),
                home.getStart().getPromisedAt()))
        .filter(position -> !position.equals(Position.getDefaultInstance()));
  }

  private static Command settlingBelow(Position cut, Command command) {
    var settle = Settle.newBuilder();
    command.getSpace().getSettle().getDecisionsList().stream()
        .filter(decision -> decision.hasPosition() && isBefore(decision.getPosition(), cut))
        .forEach(settle::addDecisions);
    return command.toBuilder().setSpace(SpaceCommand.newBuilder().setSettle(settle)).build();
  }
}
