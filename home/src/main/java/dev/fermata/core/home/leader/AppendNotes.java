package dev.fermata.core.home.leader;

import dev.fermata.core.home.state.Withholding;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.task.LeaderTask;
import dev.fermata.core.home.task.TriggerRuns;
import dev.fermata.core.rpc.Server;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Adds to an append what {@link Withholding} must know, and cannot find out while it applies the
 * log.
 */
final class AppendNotes implements LeaderTask {
  private final WorkflowTable workflows;
  private final TriggerRuns triggers;

  /**
   * The commits of restored workflows that wait for the triggers' channels. A workflow may have one
   * from each worker, and each must be answered.
   */
  private List<Consumer<Set<String>>> waiting = new ArrayList<>();

  private boolean reading;
  private boolean closed;

  AppendNotes(WorkflowTable workflows, TriggerRuns triggers) {
    this.workflows = workflows;
    this.triggers = triggers;
  }

  void serve(Request request, Consumer<Response> reply, Server next) {
    var append = request.getHome().getAppend();
    var workflow = request.getHome().hasAppend() ? workflows.find(append.getWorkflow()) : null;
    if (workflow == null) {
      next.serve(request, reply);
      return;
    }
    boolean binds = workflow.needsDeedsBound();
    // A transaction cannot pause. It ends as the cluster begins, while its trigger is still marked.
    if (workflows.restores().marks(workflow)
        && !workflow.start().getProgram().isEmpty()
        && channelsPutOn(append).findAny().isPresent()) {
      waiting.add(
          sources -> {
            boolean feeds = channelsPutOn(append).anyMatch(sources::contains);
            next.serve(noted(request, binds, feeds), reply);
          });
      tick();
    } else {
      next.serve(binds ? noted(request, true, false) : request, reply);
    }
  }

  @Override
  public void onChange(WorkflowState workflow) {}

  /** Those who come during a read share the next one, so every answer is newer than its append. */
  @Override
  public void tick() {
    if (reading || waiting.isEmpty()) {
      return;
    }
    var askers = waiting;
    waiting = new ArrayList<>();
    reading = true;
    triggers.readSources(
        sources -> {
          reading = false;
          if (sources.isEmpty()) {
            waiting.addAll(0, askers);
          } else if (!closed) {
            askers.forEach(asker -> asker.accept(sources.get()));
            tick();
          }
        });
  }

  @Override
  public void close() {
    closed = true;
  }

  private static Stream<String> channelsPutOn(Append append) {
    return append.getPartsList().stream()
        .flatMap(part -> part.getDeltasList().stream())
        .filter(delta -> delta.getChange() > 0)
        .map(delta -> delta.getChannel().getName());
  }

  private static Request noted(Request request, boolean bindsDeeds, boolean feedsTrigger) {
    var noted = request.toBuilder();
    noted
        .getHomeBuilder()
        .getAppendBuilder()
        .setBindsDeeds(bindsDeeds)
        .setFeedsTrigger(feedsTrigger);
    return noted.build();
  }
}
