package dev.fermata.core.home.leader;

import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.Start;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Starts the workflows that commits have promised. Their ids make a repeated start harmless. */
final class ChildStarter implements LeaderTask {
  /** The most starts that one parent has out. */
  private static final int WINDOW = 64;

  /** One parent's children: those not yet asked for, and the starts that have no answer. */
  private record Starts(String parent, Iterator<Start> unsent, Map<String, PendingRequest> open) {}

  private final Router router;
  private final HomeLog homeLog;
  private final Map<String, Starts> starting = new LinkedHashMap<>();

  ChildStarter(Router router, HomeLog homeLog) {
    this.router = router;
    this.homeLog = homeLog;
  }

  @Override
  public void attend(WorkflowState parent) {
    if (parent.children().isEmpty()) {
      starting.remove(parent.id());
    } else if (!starting.containsKey(parent.id())) {
      var starts =
          new Starts(parent.id(), List.copyOf(parent.children()).iterator(), new LinkedHashMap<>());
      starting.put(parent.id(), starts);
      sendMore(starts);
    }
  }

  @Override
  public void close() {
    starting.values().forEach(starts -> starts.open.values().forEach(PendingRequest::cancel));
  }

  private void sendMore(Starts starts) {
    while (starts.open.size() < WINDOW && starts.unsent.hasNext()) {
      var child = starts.unsent.next();
      var id = child.getWorkflow();
      var request = HomeRequest.newBuilder().setChild(child);
      starts.open.put(id, router.askHome(id, request, _ -> onStarted(starts, id)));
    }
  }

  private void onStarted(Starts starts, String child) {
    starts.open.remove(child);
    sendMore(starts);
    if (starts.open.isEmpty()) {
      homeLog.propose(HomeCommand.newBuilder().setChildrenStarted(starts.parent).build());
    }
  }
}
