package dev.fermata.core.home.state;

import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Starter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The workflows whose parent or trigger may still repeat their start. Only its outcome shows that a
 * start is a repeat, so {@link Retention} keeps that for as long as the workflow is pinned.
 */
public final class Pins {
  /** A pinned workflow, and what started it. */
  public record Pin(String workflow, Starter starter) {}

  private final Store store;

  Pins(Store store) {
    this.store = store;
  }

  public void add(String workflow, Starter starter) {
    store.put(Table.PINS.key(workflow), starter.toByteArray());
  }

  public void remove(String workflow) {
    if (has(workflow)) {
      store.delete(Table.PINS.key(workflow));
    }
  }

  boolean has(String workflow) {
    return store.get(Table.PINS.key(workflow)) != null;
  }

  /** The first pins whose ids follow this one. */
  public List<Pin> after(String workflow, int limit) {
    var key = Table.PINS.key(workflow);
    var page = new ArrayList<Pin>();
    store.scan(
        Arrays.copyOf(key, key.length + 1),
        Table.PINS.end(),
        (found, value) -> {
          page.add(new Pin(Table.workflowOf(found), Stored.parse(Starter.parser(), value)));
          return page.size() < limit;
        });
    return page;
  }
}
