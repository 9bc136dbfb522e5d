package dev.fermata.core.home.leader;

import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Input;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Takes outside answers to the log, and those that are likely to stand to a worker ahead of it. */
final class AnswerIntake {
  private final WorkflowTable workflows;
  private final HomeLog homeLog;
  private final WorkflowScheduler scheduler;

  /** Workflows with a cancel of calls on its way through the log, which an answer may lose to. */
  private final Set<String> cancelling = new HashSet<>();

  AnswerIntake(WorkflowTable workflows, HomeLog homeLog, WorkflowScheduler scheduler) {
    this.workflows = workflows;
    this.homeLog = homeLog;
    this.scheduler = scheduler;
  }

  /** An append is about to be proposed. Returns what to run once it has been applied. */
  Runnable noteAppend(Append append) {
    var id = append.getWorkflow();
    boolean cancels = append.getProgress().getCancelsCount() > 0 && cancelling.add(id);
    return cancels ? () -> cancelling.remove(id) : () -> {};
  }

  /** Anyone may post a reply, so one with a made-up token must cost the log nothing. */
  void serve(Input input, Consumer<HomeResponse> reply) {
    if (namesKnownCall(input)) {
      record(input, reply);
      return;
    }
    homeLog.confirm(
        () -> {
          if (namesKnownCall(input)) {
            record(input, reply);
          } else {
            reply.accept(Home.refusalOfUnknownCall(workflows.find(input.getWorkflow())));
          }
        });
  }

  private boolean namesKnownCall(Input input) {
    var workflow = workflows.find(input.getWorkflow());
    return workflow != null
        && input.getAnswersCount() > 0
        && workflow.calls().has(input.getAnswers(0).getCall());
  }

  private void record(Input input, Consumer<HomeResponse> reply) {
    var workflow = workflows.find(input.getWorkflow());
    var command = HomeCommand.newBuilder().setInput(input).build();
    var likely = workflow == null ? List.<Answer>of() : likelyToBeRecorded(workflow, input);
    if (workflow == null || likely.isEmpty()) {
      homeLog.proposeBatched(command, reply);
      return;
    }
    var applied = scheduler.forwardEarly(workflow, likely);
    // If the program has anything to do about the answers, its append takes them along.
    homeLog.proposeBatched(
        command,
        response -> {
          applied.run();
          reply.accept(response);
        });
  }

  private List<Answer> likelyToBeRecorded(WorkflowState workflow, Input input) {
    var likely = new ArrayList<Answer>();
    if (workflow.isOpen() && !cancelling.contains(workflow.id())) {
      for (var answer : input.getAnswersList()) {
        if (answer.getKind() != Answer.Kind.ACCEPTED
            && !answer.hasAttempt()
            && workflow.calls().isOpen(answer.getCall())
            && workflow.calls().hasRoomFor(answer)) {
          likely.add(answer);
        }
      }
    }
    return likely;
  }
}
