package dev.fermata.core.home.leader;

import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.Await;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.HomeResponse.Refusal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the long polls of clients that wait for workflows to end. The commit ack is sent from here,
 * as soon as the ending is applied.
 *
 * <p>Invariant: status reads are linearizable. A status that is read from the store is returned
 * only after leadership is confirmed. That includes an ending, since a later leader may have purged
 * the workflow and started another under its id. The ending's own commit is such a confirmation for
 * the polls that arrived before it was proposed. Those that arrived later need another.
 */
final class LongPolls implements LeaderTask {
  private final class Listener {
    final Consumer<HomeResponse> reply;
    final boolean untilPaused;
    final Loop.Timer timer;
    final long arrivedAt = homeLog.now();

    Listener(Await await, Consumer<HomeResponse> reply) {
      this.reply = reply;
      this.untilPaused = await.getUntilPaused();
      this.timer = loop.after(await.getWaitMillis(), () -> answerNow(await.getWorkflow(), this));
    }
  }

  private final WorkflowTable workflows;
  private final HomeLog homeLog;
  private final Loop loop;
  private final Map<String, List<Listener>> listeners = new LinkedHashMap<>();

  LongPolls(WorkflowTable workflows, HomeLog homeLog, Loop loop) {
    this.workflows = workflows;
    this.homeLog = homeLog;
    this.loop = loop;
  }

  void await(Await await, Consumer<HomeResponse> reply) {
    var workflow = workflows.find(await.getWorkflow());
    if (mustWait(await, workflow)) {
      listen(await, reply);
    } else {
      homeLog.confirm(() -> onConfirmed(await, reply));
    }
  }

  @Override
  public void onChange(WorkflowState workflow) {
    if (workflow.isPaused()) {
      for (var listener : List.copyOf(listeners.getOrDefault(workflow.id(), List.of()))) {
        if (listener.untilPaused) {
          listener.timer.cancel();
          answerNow(workflow.id(), listener);
        }
      }
    }
    var waiting = workflow.hasEnded() ? listeners.remove(workflow.id()) : null;
    if (waiting != null) {
      var status = Home.statusOf(workflow);
      for (var listener : waiting) {
        listener.timer.cancel();
        // This uses only the order of the two times, so it holds even if the clock stood still.
        if (listener.arrivedAt < homeLog.lastAppliedStamp()) {
          listener.reply.accept(status);
        } else {
          homeLog.confirm(() -> listener.reply.accept(status));
        }
      }
    }
  }

  @Override
  public void close() {
    listeners.values().forEach(waiting -> waiting.forEach(listener -> listener.timer.cancel()));
  }

  private void onConfirmed(Await await, Consumer<HomeResponse> reply) {
    var workflow = workflows.find(await.getWorkflow());
    if (mustWait(await, workflow)) {
      listen(await, reply);
    } else {
      reply.accept(statusOf(workflow));
    }
  }

  private static boolean mustWait(Await await, @Nullable WorkflowState workflow) {
    return await.getWaitMillis() > 0
        && workflow != null
        && !workflow.hasEnded()
        && !(await.getUntilPaused() && workflow.isPaused());
  }

  private void listen(Await await, Consumer<HomeResponse> reply) {
    listeners
        .computeIfAbsent(await.getWorkflow(), _ -> new ArrayList<>(1))
        .add(new Listener(await, reply));
  }

  private void answerNow(String id, Listener listener) {
    listeners.computeIfPresent(
        id, (_, waiting) -> waiting.remove(listener) && waiting.isEmpty() ? null : waiting);
    homeLog.confirm(() -> listener.reply.accept(statusOf(workflows.find(id))));
  }

  private static HomeResponse statusOf(@Nullable WorkflowState workflow) {
    return workflow == null ? Home.refusal(Refusal.NO_SUCH_WORKFLOW) : Home.statusOf(workflow);
  }
}
