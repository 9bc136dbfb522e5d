package dev.fermata.core.home.calls;

import dev.fermata.core.home.state.CallsBySender;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Intent;
import java.util.List;
import java.util.Map;

/**
 * Holds back an append that wants a given-up call again, while the sender of that call's last
 * attempt has a response that is not recorded yet. It may have a {@code Retry-After}.
 */
public final class ReopenedCalls {
  private final WorkflowTable workflows;
  private final Router router;
  private final Loop loop;
  private boolean closed;

  public ReopenedCalls(WorkflowTable workflows, Router router, Loop loop) {
    this.workflows = workflows;
    this.router = router;
    this.loop = loop;
  }

  public void admit(Append append, Runnable then) {
    var intents = append.getProgress().getIntentsList();
    var workflow =
        intents.stream().anyMatch(Intent::getReopen) ? workflows.find(append.getWorkflow()) : null;
    if (workflow == null) {
      then.run();
    } else {
      new Wait(CallsBySender.givenUp(workflow.calls(), intents), then).ask();
    }
  }

  public void close() {
    closed = true;
  }

  private final class Wait {
    private final Map<String, List<String>> calls;
    private final Runnable then;
    private boolean over;

    Wait(Map<String, List<String>> calls, Runnable then) {
      this.calls = calls;
      this.then = then;
    }

    void ask() {
      if (!over && !closed) {
        loop.after(loop.timings().workflow().overduePollMillis, this::ask);
        calls.keySet().removeIf(router.pinger()::isSuspect);
        router.overdueCalls().ifUnanswered(calls, this::end);
      }
    }

    private void end() {
      if (!over && !closed) {
        over = true;
        then.run();
      }
    }
  }
}
