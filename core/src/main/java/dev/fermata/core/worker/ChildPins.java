package dev.fermata.core.worker;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.Start;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Pins the ids of a run's children at their homes, before the run commits. Whoever learns an id
 * from the commit's effects is then not told that there is no such workflow.
 */
final class ChildPins {
  private static final int WINDOW = 64;

  private final Router router;
  private final String parent;
  private final List<String> ids;
  private final Map<String, PendingRequest> open = new LinkedHashMap<>();
  private int sent;

  ChildPins(Router router, String parent, List<Start> children) {
    this.router = router;
    this.parent = parent;
    this.ids = idsOf(children);
  }

  boolean covers(List<Start> children) {
    return sent == ids.size() && open.isEmpty() && ids.equals(idsOf(children));
  }

  void pin(Runnable then) {
    while (open.size() < WINDOW && sent < ids.size()) {
      send(ids.get(sent++), then);
    }
    if (open.isEmpty()) {
      then.run();
    }
  }

  boolean needsLeaderlessShard() {
    return open.keySet().stream()
        .anyMatch(id -> router.isLeaderless(Groups.ofShard(router.homeOf(id))));
  }

  void cancel() {
    open.values().forEach(PendingRequest::cancel);
  }

  private void send(String id, Runnable then) {
    var request = HomeRequest.newBuilder();
    request.getPinBuilder().setWorkflow(id).getStarterBuilder().setParent(parent);
    open.put(
        id,
        router.askHome(
            id,
            request,
            response -> {
              if (response.hasRefusal()) {
                send(id, then);
              } else {
                open.remove(id);
                pin(then);
              }
            }));
  }

  private static List<String> idsOf(List<Start> children) {
    return children.stream().map(Start::getWorkflow).distinct().toList();
  }
}
