package dev.fermata.core.home.leader;

import dev.fermata.core.home.calls.ReopenedCalls;
import dev.fermata.core.home.children.MissingWorkflows;
import dev.fermata.core.home.children.StartGuard;
import dev.fermata.core.rpc.Server;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import java.util.function.Consumer;

/** Shows each request to the guards that concern its kind, before it goes on to the shard. */
record HomeGuards(
    StartGuard starts,
    MissingWorkflows missing,
    ReopenedCalls reopenedCalls,
    AppendNotes notes,
    Server next)
    implements Server {

  @Override
  public void serve(Request request, Consumer<Response> reply) {
    if (!request.hasHome() && !request.hasInspect()) {
      next.serve(request, reply);
      return;
    }
    switch (request.getHome().getKindCase()) {
      case START, CHILD -> starts.serve(request, reply, next);
      case APPEND ->
          reopenedCalls.admit(
              request.getHome().getAppend(), () -> notes.serve(request, reply, next));
      default -> missing.serve(request, reply, next);
    }
  }
}
