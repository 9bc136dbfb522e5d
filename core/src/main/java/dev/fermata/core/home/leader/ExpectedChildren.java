package dev.fermata.core.home.leader;

import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.RoutingKeys;
import dev.fermata.core.rpc.Server;
import dev.fermata.core.schema.HomeResponse.Refusal;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.Starter;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Holds a client's request about a child whose parent has committed, until the child has started. A
 * parent pins its children's ids before it commits, so only a pinned id can be such a child's.
 *
 * <p>Invariant: no client is told that there is no workflow which a commit has promised.
 */
final class ExpectedChildren {
  private final WorkflowTable workflows;
  private final Starters starters;
  private final Loop loop;
  private boolean closed;

  ExpectedChildren(WorkflowTable workflows, Starters starters, Loop loop) {
    this.workflows = workflows;
    this.starters = starters;
    this.loop = loop;
  }

  void serve(Request request, Consumer<Response> reply, Server next) {
    // Only clients' requests have a deadline.
    if (!request.hasHome() || request.getTimeoutMillis() == 0) {
      next.serve(request, reply);
      return;
    }
    next.serve(
        request,
        response -> {
          if (closed || response.getHome().getRefusal() != Refusal.NO_SUCH_WORKFLOW) {
            reply.accept(response);
            return;
          }
          var id = Objects.requireNonNull(RoutingKeys.workflowOf(request));
          var parents = workflows.pins().parentsOf(id);
          if (parents.isEmpty()) {
            reply.accept(response);
          } else {
            new Wait(id, request, reply, next).ask(parents);
          }
        });
  }

  void close() {
    closed = true;
  }

  private final class Wait {
    private final String id;
    private final Request request;
    private final Consumer<Response> reply;
    private final Server next;
    private final long deadlineMillis;

    /** The parents that have not denied that they have committed with this child. */
    private int possibleParents;

    Wait(String id, Request request, Consumer<Response> reply, Server next) {
      this.id = id;
      this.request = request;
      this.reply = reply;
      this.next = next;
      this.deadlineMillis = loop.millis() + request.getTimeoutMillis();
    }

    void ask(List<Starter> parents) {
      possibleParents = parents.size();
      for (var parent : parents) {
        starters.ask(
            parent,
            listed -> {
              if (listed.isPresent() && !listed.get().ids().contains(id)) {
                possibleParents--;
              }
            });
      }
      poll();
    }

    /** A parent also denies a child that has started since, so the request is served anew. */
    private void poll() {
      if (closed) {
        return;
      }
      if (loop.millis() > deadlineMillis) {
        reply.accept(Response.newBuilder().setHome(Home.refusal(Refusal.OVERLOADED)).build());
      } else if (possibleParents == 0 || workflows.find(id) != null) {
        next.serve(request, reply);
      } else {
        loop.after(loop.timings().rpc().retryPauseMillis, this::poll);
      }
    }
  }
}
