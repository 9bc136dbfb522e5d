package dev.fermata.core.home;

import dev.fermata.core.journal.Workflow;
import dev.fermata.core.route.Asking;
import dev.fermata.core.route.Router;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.Start;
import java.util.LinkedHashMap;
import java.util.Map;

/** Starts the workflows that commits have promised. Their ids make a repeated start harmless. */
final class Children implements Duty {
  private final Router router;
  private final Office office;

  /** By parent, the starts that have not been answered. */
  private final Map<String, Map<String, Asking>> starting = new LinkedHashMap<>();

  Children(Router router, Office office) {
    this.router = router;
    this.office = office;
  }

  @Override
  public void attend(Workflow parent) {
    if (parent.children().isEmpty()) {
      starting.remove(parent.id());
    } else if (!starting.containsKey(parent.id())) {
      var open = new LinkedHashMap<String, Asking>();
      starting.put(parent.id(), open);
      parent.children().forEach(child -> start(parent.id(), child, open));
    }
  }

  @Override
  public void close() {
    starting.values().forEach(open -> open.values().forEach(Asking::cancel));
  }

  private void start(String parent, Start child, Map<String, Asking> open) {
    var id = child.getWorkflow();
    var asking =
        router.askHome(
            id,
            HomeRequest.newBuilder().setChild(child),
            _ -> {
              open.remove(id);
              if (open.isEmpty()) {
                office.propose(HomeCommand.newBuilder().setChildrenStarted(parent).build());
              }
            });
    open.put(id, asking);
  }
}
