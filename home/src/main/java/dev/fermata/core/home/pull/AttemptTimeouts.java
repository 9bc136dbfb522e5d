package dev.fermata.core.home.pull;

import dev.fermata.core.home.state.Leases;
import dev.fermata.core.home.state.Leases.DetachedAttempt;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.task.LeaderTask;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.Input;
import dev.fermata.core.schema.Reclaim;
import dev.fermata.core.service.CallResults;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Times out the leased attempts at detached calls, as their sender does with pushed ones. Otherwise
 * the heartbeats of a handler that hangs would keep its call for ever.
 *
 * <p>An attempt's time runs from the last reclaim of its lease, which comes just before the call
 * leaves. A new leader gives each attempt its whole time again.
 */
public final class AttemptTimeouts implements LeaderTask {
  private static final CallTransport.Broken TIMED_OUT =
      new CallTransport.Broken("no response within its timeout");

  private final WorkflowTable workflows;
  private final Loop loop;
  private final Consumer<Input> intake;

  /** When each attempt began, by workflow. The limit on detached calls in flight bounds it. */
  private final Map<String, Map<DetachedAttempt, Long>> beganAtMillis = new LinkedHashMap<>();

  public AttemptTimeouts(WorkflowTable workflows, Loop loop, Consumer<Input> intake) {
    this.workflows = workflows;
    this.loop = loop;
    this.intake = intake;
  }

  @Override
  public void onChange(WorkflowState workflow) {
    var attempts = new Leases(workflow.calls()).detachedAttempts();
    if (attempts.isEmpty()) {
      beganAtMillis.remove(workflow.id());
      return;
    }
    var before = beganAtMillis.getOrDefault(workflow.id(), Map.of());
    var now = new LinkedHashMap<DetachedAttempt, Long>();
    attempts.forEach(it -> now.put(it, before.getOrDefault(it, loop.millis())));
    beganAtMillis.put(workflow.id(), now);
  }

  /** The calls of this lease have not reached their worker yet. */
  public void onReclaim(Reclaim reclaim) {
    var attempts = beganAtMillis.get(reclaim.getWorkflow());
    if (attempts != null) {
      attempts.replaceAll((it, began) -> it.lease() == reclaim.getNonce() ? loop.millis() : began);
    }
  }

  @Override
  public void tick() {
    var due = new ArrayList<Runnable>(0);
    beganAtMillis.forEach(
        (id, attempts) -> {
          for (var entry : attempts.entrySet()) {
            var attempt = entry.getKey();
            if (loop.millis() - entry.getValue() >= attempt.timeoutMillis()) {
              entry.setValue(loop.millis());
              due.add(() -> fail(id, attempt));
            }
          }
        });
    due.forEach(Runnable::run);
  }

  private void fail(String id, DetachedAttempt attempt) {
    var workflow = workflows.find(id);
    if (workflow == null) {
      beganAtMillis.remove(id);
      return;
    }
    var intent =
        new Leases(workflow.calls()).intentOf(attempt.call(), attempt.lease(), Long.MIN_VALUE);
    if (intent != null) {
      var answer = new CallResults(intent, attempt.lease(), loop).answerOf(TIMED_OUT);
      intake.accept(Input.newBuilder().setWorkflow(id).addAnswers(answer).build());
    }
  }
}
