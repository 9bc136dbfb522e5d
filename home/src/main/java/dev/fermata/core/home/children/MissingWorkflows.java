package dev.fermata.core.home.children;

import dev.fermata.core.home.machine.Home;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.tables.AnnouncedChildren.Announcement;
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
 * Answers a client's request about a workflow that its home does not have. If that is a child whose
 * parent has committed, the request waits until it has started. A parent announces its children's
 * ids before it commits, so no other id can be such a child's.
 *
 * <p>Invariant: no client is told that there is no such workflow, if a commit has promised it or
 * its outcome was purged.
 */
public final class MissingWorkflows {
  private final WorkflowTable workflows;
  private final Starters starters;
  private final Loop loop;
  private boolean closed;

  public MissingWorkflows(WorkflowTable workflows, Starters starters, Loop loop) {
    this.workflows = workflows;
    this.starters = starters;
    this.loop = loop;
  }

  public void serve(Request request, Consumer<Response> reply, Server next) {
    // Of a home's own requests, only those of clients have a deadline.
    boolean isExtract = request.getInspect().hasExtract();
    if (!isExtract && (!request.hasHome() || request.getTimeoutMillis() == 0)) {
      next.serve(request, reply);
      return;
    }
    next.serve(
        request,
        response -> {
          if (closed || !isMissing(request, response)) {
            reply.accept(response);
            return;
          }
          var id = Objects.requireNonNull(RoutingKeys.workflowOf(request));
          Consumer<Response> answer =
              last ->
                  reply.accept(
                      !closed && isMissing(request, last) && workflows.usedIds().has(id)
                          ? refusal(Refusal.ID_USED)
                          : last);
          var announcements = workflows.announced().of(id);
          // A start that was applied just after the request has removed its announcement.
          if (announcements.isEmpty() && workflows.find(id) == null) {
            answer.accept(response);
          } else {
            new Wait(id, request, answer, next).ask(announcements);
          }
        });
  }

  private static boolean isMissing(Request request, Response response) {
    return request.hasHome()
        ? response.getHome().getRefusal() == Refusal.NO_SUCH_WORKFLOW
        : !response.getInspect().getExtracted().hasStatus();
  }

  private static Response refusal(Refusal why) {
    return Response.newBuilder().setHome(Home.refusal(why)).build();
  }

  public void close() {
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
      this.deadlineMillis =
          loop.millis()
              + (request.hasHome()
                  ? request.getTimeoutMillis()
                  : loop.timings().request().timeoutMillis);
    }

    void ask(List<Announcement> announcements) {
      possibleParents = announcements.size();
      for (var announcement : announcements) {
        starters.ask(
            Starter.newBuilder().setParent(announcement.parent()).build(),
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
        reply.accept(refusal(Refusal.OVERLOADED));
      } else if (possibleParents == 0 || workflows.find(id) != null) {
        next.serve(request, reply);
      } else {
        loop.after(loop.timings().rpc().retryPauseMillis, this::poll);
      }
    }
  }
}
