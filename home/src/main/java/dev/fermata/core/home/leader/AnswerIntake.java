package dev.fermata.core.home.leader;

import dev.fermata.core.admission.Flows;
import dev.fermata.core.home.machine.Home;
import dev.fermata.core.home.scheduling.StartGates;
import dev.fermata.core.home.scheduling.WorkflowScheduler;
import dev.fermata.core.home.state.AwaitedCall;
import dev.fermata.core.home.state.Leases;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Input;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the answers of outside calls to the log. It also forwards them to the worker
 * speculatively, before the log has applied them, unless they are likely to be rejected.
 *
 * <p>Invariant: a post is recorded only while its workflow has the program that checked it.
 */
final class AnswerIntake {
  private final WorkflowTable workflows;
  private final StampingLog homeLog;
  private final WorkflowScheduler scheduler;
  private final StartGates startGates;
  private final ReplyCheck replyCheck;

  /**
   * The workflows for which an append (a worker's report of progress) that cancels calls has been
   * proposed but not yet applied. The log may reject a later answer, so it is not forwarded early.
   */
  private final Set<String> cancelling = new HashSet<>();

  /**
   * For each workflow, how many of its inputs are being written without having been forwarded. A
   * later one is not forwarded either, since its worker must have them in the order of the log.
   */
  private final Map<String, Integer> notForwarded = new HashMap<>();

  private boolean closed;

  AnswerIntake(
      WorkflowTable workflows,
      StampingLog homeLog,
      WorkflowScheduler scheduler,
      StartGates startGates,
      ReplyCheck replyCheck) {
    this.startGates = startGates;
    this.replyCheck = replyCheck;
    this.workflows = workflows;
    this.homeLog = homeLog;
    this.scheduler = scheduler;
  }

  /**
   * Notes an append that is about to be proposed. Returns a task to run once the append has been
   * applied.
   */
  Runnable noteAppend(Append append) {
    var id = append.getWorkflow();
    boolean cancels = append.getProgress().getCancelsCount() > 0 && cancelling.add(id);
    return cancels ? () -> cancelling.remove(id) : () -> {};
  }

  /**
   * Records an answer. An answer to an unknown call is refused without a log entry, since anyone
   * can post a reply with a made-up token. Leadership is confirmed first, since a deposed leader
   * may not know the call.
   */
  void serve(Input input, Consumer<HomeResponse> reply) {
    if (namesKnownCall(input)) {
      recordIfReadable(input, reply);
      return;
    }
    homeLog.confirm(
        () -> {
          if (namesKnownCall(input)) {
            recordIfReadable(input, reply);
          } else {
            reply.accept(Home.responseToUnknownCall(workflows.find(input.getWorkflow()), input));
          }
        });
  }

  private boolean namesKnownCall(Input input) {
    var workflow = workflows.find(input.getWorkflow());
    return workflow != null
        && input.getAnswersCount() > 0
        && workflow.calls().has(input.getAnswers(0).getCall());
  }

  /**
   * Only the first answer counts, so a posted one that the program could not read is refused, and
   * its service can correct it. A response cannot be refused, so the program is told of that.
   */
  private void recordIfReadable(Input input, Consumer<HomeResponse> reply) {
    var workflow = Objects.requireNonNull(workflows.find(input.getWorkflow()));
    for (var answer : input.getAnswersList()) {
      if (answer.getKind() == Answer.Kind.VALUE) {
        startGates.answered(workflow, answer.getCall(), input.getPosted(), homeLog.now());
      }
    }
    if (!input.getPosted() || input.getAnswers(0).getKind() != Answer.Kind.VALUE) {
      record(input, reply);
      return;
    }
    var post = input.toBuilder().setProgram(workflow.start().getProgram()).build();
    checkFrom(0, workflow, post, reply);
  }

  /** Several posts are recorded only if all can be read. */
  private void checkFrom(
      int index, WorkflowState workflow, Input post, Consumer<HomeResponse> reply) {
    if (index == post.getAnswersCount()) {
      recordPost(post, reply);
      return;
    }
    var answer = post.getAnswers(index);
    var type = workflow.calls().answerType(answer.getCall());
    if (type.isEmpty()) {
      checkFrom(index + 1, workflow, post, reply);
      return;
    }
    check(
        workflow,
        type,
        answer,
        problem -> {
          if (problem.isEmpty()) {
            checkFrom(index + 1, workflow, post, reply);
          } else {
            var refusal = HomeResponse.newBuilder().setUnreadable(problem.get()).build();
            homeLog.confirm(() -> reply.accept(refusal));
          }
        });
  }

  /** Does not call back once the term is over, since the request then goes to the next leader. */
  void check(WorkflowState workflow, String type, Answer answer, Consumer<Optional<String>> then) {
    replyCheck.check(
        workflow.start(),
        type,
        answer,
        problem -> {
          if (!closed) {
            then.accept(problem);
          }
        });
  }

  void close() {
    closed = true;
    homeLog.close();
  }

  private void recordPost(Input post, Consumer<HomeResponse> reply) {
    record(
        post,
        response -> {
          if (response.getUnchecked()) {
            homeLog.confirm(() -> serve(post, reply));
          } else {
            reply.accept(response);
          }
        });
  }

  private void record(Input input, Consumer<HomeResponse> reply) {
    var command = HomeCommand.newBuilder().setInput(withLeasesResolved(input));
    homeLog.stamp(command.build(), it -> recordStamped(it, reply));
  }

  /** A worker's answer under its lease stands for a response. A 202 would have ended that lease. */
  private Input withLeasesResolved(Input input) {
    var workflow = workflows.find(input.getWorkflow());
    var resolved = input;
    for (int i = 0; i < input.getAnswersCount(); i++) {
      var answer = input.getAnswers(i);
      if (answer.getUnderLease() != 0) {
        boolean isResponse =
            workflow != null
                && new Leases(workflow.calls())
                        .intentOf(
                            answer.getCall(), answer.getUnderLease(), homeLog.lastAppliedStamp())
                    != null;
        var plain = answer.toBuilder().clearUnderLease().setPosted(!isResponse);
        resolved = resolved.toBuilder().setAnswers(i, plain).build();
      }
    }
    return resolved;
  }

  private void recordStamped(HomeCommand command, Consumer<HomeResponse> reply) {
    var input = command.getInput();
    var workflow = workflows.find(input.getWorkflow());
    var likely = workflow == null ? List.<Answer>of() : likelyToBeRecorded(workflow, input);
    propose(command, workflow, likely, reply);
  }

  /** Proposes a command, and shows the worker the answers that it is likely to record. */
  void propose(
      HomeCommand command,
      @Nullable WorkflowState workflow,
      List<Answer> likely,
      Consumer<HomeResponse> reply) {
    if (workflow == null || likely.isEmpty()) {
      homeLog.proposeBatched(command, reply);
      return;
    }
    // A large answer or a large workflow may have to wait for memory.
    boolean waitsForTheLog =
        notForwarded.containsKey(workflow.id())
            || Flows.isLarge(command.getSerializedSize())
            || scheduler.mustWait(workflow)
            || (command.hasInput() && scheduler.mayGather(workflow, likely.size()));
    var applied =
        waitsForTheLog
            ? holdBackLaterOnes(workflow.id())
            : scheduler.forwardEarly(workflow, likely);
    Consumer<HomeResponse> then =
        response -> {
          applied.run();
          reply.accept(response);
        };
    // A post holds one of its sender's connections until it has its receipt. Only the last is
    // likely to cause an append.
    if (command.getInput().getPosted() && AwaitedCall.countIn(workflow.calls()) > likely.size()) {
      homeLog.proposeStamped(command, then);
    } else {
      // Batch the answers, so that they can share a log entry with the append that they cause.
      homeLog.proposeBatched(command, then);
    }
  }

  /** Returns a task to run once this input has been applied. */
  private Runnable holdBackLaterOnes(String id) {
    notForwarded.merge(id, 1, Integer::sum);
    return () -> notForwarded.computeIfPresent(id, (_, count) -> count == 1 ? null : count - 1);
  }

  private List<Answer> likelyToBeRecorded(WorkflowState workflow, Input input) {
    var likely = new ArrayList<Answer>();
    if (workflow.isOpen()
        && !cancelling.contains(workflow.id())
        && !Home.isOutdated(input, workflow)) {
      for (var answer : input.getAnswersList()) {
        if (answer.getKind() != Answer.Kind.ACCEPTED
            && !answer.hasAttempt()
            && workflow.calls().takesAsItIs(answer)) {
          likely.add(answer);
        }
      }
    }
    return likely;
  }
}
