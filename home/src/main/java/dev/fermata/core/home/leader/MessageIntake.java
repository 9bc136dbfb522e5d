package dev.fermata.core.home.leader;

import dev.fermata.core.home.machine.Home;
import dev.fermata.core.home.state.MessageLog;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.MessageStatus;
import dev.fermata.core.schema.Send;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks clients' messages against their workflows' programs, and proposes them to the log.
 *
 * <p>Invariant: a message is recorded only while its workflow has the program that checked it.
 */
final class MessageIntake {
  private final WorkflowTable workflows;
  private final StampingLog homeLog;
  private final AnswerIntake answers;
  private final Monitor monitor;

  /** By workflow, how many messages are proposed. Only the first one's number can be foreseen. */
  private final Map<String, Integer> proposed = new HashMap<>();

  MessageIntake(
      WorkflowTable workflows, StampingLog homeLog, AnswerIntake answers, Monitor monitor) {
    this.workflows = workflows;
    this.homeLog = homeLog;
    this.answers = answers;
    this.monitor = monitor;
  }

  /** A repeat or a refusal needs no log entry, but a deposed leader must not give either. */
  void serve(Send send, Consumer<HomeResponse> reply) {
    var workflow = workflows.find(send.getWorkflow());
    if (workflow == null || verdictOn(send) != null) {
      confirm(send, null, reply);
      return;
    }
    var checked = send.toBuilder().setProgram(workflow.start().getProgram()).build();
    answers.check(
        workflow,
        "",
        new MessageLog(workflow).asAnswer(send),
        problem ->
            problem.ifPresentOrElse(
                why -> confirm(checked, why, reply), () -> propose(checked, reply)));
  }

  private void confirm(Send send, @Nullable String problem, Consumer<HomeResponse> reply) {
    homeLog.confirm(
        () -> {
          var verdict = verdictOn(send);
          var workflow = workflows.find(send.getWorkflow());
          if (verdict != null) {
            answer(send, verdict, reply);
          } else if (problem != null
              && workflow != null
              && workflow.start().getProgram().equals(send.getProgram())) {
            reply.accept(HomeResponse.newBuilder().setUnreadable(problem).build());
          } else {
            serve(send, reply);
          }
        });
  }

  private @Nullable HomeResponse verdictOn(Send send) {
    var workflow = workflows.find(send.getWorkflow());
    if (workflow == null) {
      return Home.refusal(HomeResponse.Refusal.NO_SUCH_WORKFLOW);
    }
    var verdict = new MessageLog(workflow).verdictOn(send);
    return verdict == null ? null : Home.responseOf(verdict);
  }

  private void propose(Send send, Consumer<HomeResponse> reply) {
    homeLog.stamp(HomeCommand.newBuilder().setSend(send).build(), it -> proposeStamped(it, reply));
  }

  private void proposeStamped(HomeCommand command, Consumer<HomeResponse> reply) {
    var send = command.getSend();
    var id = send.getWorkflow();
    var workflow = workflows.find(id);
    boolean isFirst = proposed.merge(id, 1, Integer::sum) == 1;
    answers.propose(
        command,
        workflow,
        isFirst && workflow != null && workflow.isOpen()
            ? List.of(new MessageLog(workflow).asAnswer(send))
            : List.of(),
        response -> {
          proposed.computeIfPresent(id, (_, count) -> count == 1 ? null : count - 1);
          if (response.getMessage().getState() == MessageStatus.State.MIGRATED) {
            confirm(send, null, reply);
          } else {
            answer(send, response, reply);
          }
        });
  }

  private void answer(Send send, HomeResponse response, Consumer<HomeResponse> reply) {
    var workflow = workflows.find(send.getWorkflow());
    var state = response.getMessage().getState();
    if (workflow != null && response.getMessage().getFresh()) {
      monitor.message(workflow.start().getType(), Monitor.MessageEvent.RECORDED);
    } else if (workflow != null
        && (state == MessageStatus.State.FULL || state == MessageStatus.State.EXHAUSTED)) {
      monitor.message(workflow.start().getType(), Monitor.MessageEvent.FULL);
    }
    reply.accept(response);
  }
}
