package dev.fermata.core.home.leader;

import dev.fermata.core.home.machine.Home;
import dev.fermata.core.home.state.MessageLog;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.home.task.LeaderTask;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.Appended;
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
 * Holds the long polls of clients that wait for workflows to end, or to answer a message. The
 * commit ack is sent from here, as soon as the ending is applied.
 *
 * <p>Invariant: status reads are linearizable. A status that is read from the store is returned
 * only after leadership is confirmed. That includes an ending, since a later leader may have purged
 * the workflow and started another under its id. The ending's own commit is such a confirmation for
 * the polls that arrived before it was proposed. Those that arrived later need another.
 */
final class LongPolls implements LeaderTask {
  private final class Listener {
    final Consumer<HomeResponse> reply;
    final Await await;
    final Loop.Timer timer;
    final long arrivedAt = homeLog.now();

    Listener(Await await, Consumer<HomeResponse> reply) {
      this.reply = reply;
      this.await = await;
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
    if (await.hasGivenBy()) {
      homeLog.confirm(() -> reply.accept(openCallsOf(await)));
      return;
    }
    var workflow = workflows.find(await.getWorkflow());
    if (mustWait(await, workflow)) {
      listen(await, reply);
    } else if (!await.getMessage().isEmpty() && isFinal(responseTo(await, workflow))) {
      reply.accept(responseTo(await, workflow));
    } else {
      homeLog.confirm(() -> onConfirmed(await, reply));
    }
  }

  @Override
  public void onChange(WorkflowState workflow) {
    var waiting = listeners.get(workflow.id());
    if (waiting == null) {
      return;
    }
    var over = new ArrayList<Listener>(0);
    for (var listener : waiting) {
      if (!mustWait(listener.await, workflow)) {
        over.add(listener);
      }
    }
    if (over.size() == waiting.size()) {
      listeners.remove(workflow.id());
    } else if (!over.isEmpty()) {
      waiting.removeIf(listener -> !mustWait(listener.await, workflow));
    }
    for (var listener : over) {
      listener.timer.cancel();
      var response = responseTo(listener.await, workflow);
      // This uses only the order of the two times, so it holds even if the clock stood still.
      if (listener.arrivedAt < homeLog.lastAppliedStamp() || isFinal(response)) {
        listener.reply.accept(response);
      } else {
        homeLog.confirm(() -> listener.reply.accept(response));
      }
    }
  }

  @Override
  public void close() {
    listeners.values().forEach(waiting -> waiting.forEach(listener -> listener.timer.cancel()));
  }

  private HomeResponse openCallsOf(Await await) {
    var keys = workflows.keysGivenBy(await.getWorkflow(), await.getGivenBy());
    return HomeResponse.newBuilder().setAppended(Appended.newBuilder().addAllCalls(keys)).build();
  }

  private void onConfirmed(Await await, Consumer<HomeResponse> reply) {
    var workflow = workflows.find(await.getWorkflow());
    if (mustWait(await, workflow)) {
      listen(await, reply);
    } else {
      reply.accept(responseTo(await, workflow));
    }
  }

  private static boolean mustWait(Await await, @Nullable WorkflowState workflow) {
    return await.getWaitMillis() > 0
        && workflow != null
        && (!workflow.hasEnded()
            || (await.getUntilChildrenStart() && !workflow.children().isEmpty()))
        && !(await.getUntilPaused() && (workflow.isPaused() || workflow.awaitsFreeCopies()))
        && (await.getMessage().isEmpty()
            || new MessageLog(workflow).awaitsReply(await.getMessage()));
  }

  private void listen(Await await, Consumer<HomeResponse> reply) {
    listeners
        .computeIfAbsent(await.getWorkflow(), _ -> new ArrayList<>(1))
        .add(new Listener(await, reply));
  }

  private void answerNow(String id, Listener listener) {
    listeners.computeIfPresent(
        id, (_, waiting) -> waiting.remove(listener) && waiting.isEmpty() ? null : waiting);
    homeLog.confirm(() -> listener.reply.accept(responseTo(listener.await, workflows.find(id))));
  }

  private static HomeResponse responseTo(Await await, @Nullable WorkflowState workflow) {
    if (workflow == null) {
      return Home.refusal(Refusal.NO_SUCH_WORKFLOW);
    }
    var kept =
        await.hasTicket() && !workflow.hasEnded()
            ? workflow.calls().ticketsKeptInPlaceOf(await.getTicket())
            : null;
    if (kept != null) {
      return Home.statusOf(workflow).toBuilder().setKeptTickets(kept).build();
    }
    return await.getMessage().isEmpty()
        ? Home.statusOf(workflow)
        : Home.responseOf(new MessageLog(workflow).statusOf(await.getMessage()));
  }

  /** A message's key belongs to one workflow, and its reply never changes. */
  private static boolean isFinal(HomeResponse response) {
    return !response.getMessage().getReply().isEmpty();
  }
}
