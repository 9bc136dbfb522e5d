package dev.fermata.core.home.leader;

import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Sequencer;
import dev.fermata.core.port.timing.WorkflowTimings;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Position;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Gives a position to each answer, message and timeout that may race a tuple. A worker that comes
 * late, after a pause or in a backlog, can then tell which was first.
 *
 * <p>Invariant: one workflow's answers and timeouts are proposed in the order in which they came
 * here.
 */
final class StampingLog implements HomeLog {
  private record Waiting(long number, HomeCommand command, Consumer<HomeCommand> then) {}

  private final HomeLog log;
  private final WorkflowTable workflows;
  private final Sequencer positions;
  private final Loop loop;
  private final Map<String, Queue<Waiting>> waiting = new HashMap<>();
  private long lastNumber;
  private boolean closed;

  StampingLog(HomeLog log, WorkflowTable workflows, Sequencer positions, Loop loop) {
    this.log = log;
    this.workflows = workflows;
    this.positions = positions;
    this.loop = loop;
  }

  /** Calls back with the command to propose, unless the term ends first. */
  void stamp(HomeCommand command, Consumer<HomeCommand> then) {
    var id = workflowOf(command);
    var workflow = workflows.find(id);
    if (!waiting.containsKey(id) && (workflow == null || !workflow.mayAwaitATuple())) {
      then.accept(command);
    } else if (command.hasSend()) {
      positions.next(
          position -> {
            if (!closed) {
              then.accept(stamped(command, position));
            }
          });
    } else {
      stampInTurn(id, command, then);
    }
  }

  /** A message's sender can try again, but an answer would be lost if it waited for long. */
  private void stampInTurn(String id, HomeCommand command, Consumer<HomeCommand> then) {
    long number = ++lastNumber;
    waiting.computeIfAbsent(id, _ -> new ArrayDeque<>(1)).add(new Waiting(number, command, then));
    var timeout =
        loop.after(
            WorkflowTimings.MAX_STAMP_MILLIS, () -> release(id, number, SerialOrder.UNKNOWN));
    positions.next(
        position -> {
          timeout.cancel();
          release(id, number, position);
        });
  }

  void close() {
    closed = true;
    waiting.clear();
  }

  @Override
  public void propose(HomeCommand command, Consumer<HomeResponse> applied) {
    stamp(command, stamped -> log.propose(stamped, applied));
  }

  void proposeStamped(HomeCommand stamped, Consumer<HomeResponse> applied) {
    log.propose(stamped, applied);
  }

  @Override
  public long proposeBatched(HomeCommand stamped, Consumer<HomeResponse> applied) {
    return log.proposeBatched(stamped, applied);
  }

  @Override
  public void confirm(Runnable confirmed) {
    log.confirm(confirmed);
  }

  @Override
  public long now() {
    return log.now();
  }

  @Override
  public long lastAppliedStamp() {
    return log.lastAppliedStamp();
  }

  /** A position serves the earlier inputs too, since none of them has been acknowledged. */
  private void release(String id, long upTo, Position position) {
    for (var queue = waiting.get(id);
        queue != null && queue.element().number() <= upTo;
        queue = waiting.get(id)) {
      var next = queue.remove();
      if (queue.isEmpty()) {
        waiting.remove(id);
      }
      next.then().accept(stamped(next.command(), position));
    }
  }

  private static HomeCommand stamped(HomeCommand command, Position position) {
    var stamped = command.toBuilder();
    if (command.hasInput()) {
      stamped.getInputBuilder().getAnswersBuilderList().forEach(it -> it.setCameAt(position));
    } else if (command.hasSend()) {
      stamped.getSendBuilder().setCameAt(position);
    } else {
      stamped.setCameAt(position);
    }
    return stamped.build();
  }

  private static String workflowOf(HomeCommand command) {
    if (command.hasInput()) {
      return command.getInput().getWorkflow();
    }
    return command.hasSend() ? command.getSend().getWorkflow() : command.getExpire();
  }
}
