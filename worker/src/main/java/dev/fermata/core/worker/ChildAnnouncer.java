package dev.fermata.core.worker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.Start;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Announces the ids of a run's children at their homes, before the run commits. Whoever learns an
 * id from the commit's effects is then not told that there is no such workflow.
 */
final class ChildAnnouncer {
  private final Router router;
  private final String parent;
  private final List<String> ids;

  /** By the first id of each. */
  private final Map<String, PendingRequest> open = new LinkedHashMap<>();

  ChildAnnouncer(Router router, String parent, List<Start> children) {
    this.router = router;
    this.parent = parent;
    this.ids = idsOf(children);
  }

  boolean covers(List<Start> children) {
    return open.isEmpty() && ids.equals(idsOf(children));
  }

  void announce(Runnable then) {
    announce(ids, then);
  }

  private void announce(List<String> some, Runnable then) {
    some.stream()
        .collect(groupingBy(router::homeOf, TreeMap::new, toList()))
        .values()
        .forEach(batch -> send(batch, then));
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

  private void send(List<String> batch, Runnable then) {
    var request = HomeRequest.newBuilder();
    request.getAnnounceBuilder().setParent(parent).addAllIds(batch);
    open.put(
        batch.getFirst(),
        router.askHome(
            batch.getFirst(),
            request,
            response -> {
              open.remove(batch.getFirst());
              announce(response.hasChildren() ? response.getChildren().getIdsList() : batch, then);
            }));
  }

  private static List<String> idsOf(List<Start> children) {
    return children.stream().map(Start::getWorkflow).distinct().toList();
  }
}
