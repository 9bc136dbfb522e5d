package dev.fermata.verification.history;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The events of one run, grouped by workflow. Not safe for many threads. */
public final class History {
  private final Map<String, WorkflowHistory> stories = new LinkedHashMap<>();
  private final List<Event> others = new ArrayList<>();

  public void add(Event event) {
    if (event instanceof Event.OfWorkflow part) {
      stories.computeIfAbsent(part.workflow(), WorkflowHistory::new).add(part);
    } else {
      others.add(event);
    }
  }

  public Collection<WorkflowHistory> stories() {
    return stories.values();
  }

  /** The events of a kind that belongs to no workflow, such as reads or faults. */
  public <E extends Event> List<E> all(Class<E> kind) {
    return others.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
