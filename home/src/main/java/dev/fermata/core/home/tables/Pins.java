package dev.fermata.core.home.tables;

import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Starter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The workflows whose parent or trigger may still repeat their start. Only its outcome shows that a
 * start is a repeat, so {@code Retention} keeps that for as long as the workflow is pinned.
 *
 * <p>Parents that choose the same id each have a pin. Invariant: while a workflow has any, one of
 * them is under its id alone.
 */
public final class Pins {
  /**
   * @param name the workflow's id, and for all but one of its pins also the starter
   */
  public record Pin(String name, Starter starter) {
    public String workflow() {
      return name.contains(FURTHER) ? name.substring(0, name.indexOf(FURTHER)) : name;
    }
  }

  /** No id has this character. */
  private static final String FURTHER = "\0";

  private final Store store;

  public Pins(Store store) {
    this.store = store;
  }

  public void add(String workflow, Starter starter) {
    var first = store.get(Table.PINS.key(workflow));
    boolean isFirst = first == null || Arrays.equals(first, starter.toByteArray());
    var name =
        isFirst
            ? workflow
            : String.join(FURTHER, workflow, starter.getParent(), starter.getTrigger());
    store.put(Table.PINS.key(name), starter.toByteArray());
  }

  public void remove(String name) {
    if (has(name)) {
      store.delete(Table.PINS.key(name));
      for (var next : after(name, 1)) {
        if (next.workflow().equals(name)) {
          store.delete(Table.PINS.key(next.name()));
          add(name, next.starter());
        }
      }
    }
  }

  public void removeAll(String workflow) {
    while (has(workflow)) {
      remove(workflow);
    }
  }

  public boolean has(String workflow) {
    return store.get(Table.PINS.key(workflow)) != null;
  }

  /** The first pins whose names follow this one. */
  public List<Pin> after(String name, int limit) {
    var key = Table.PINS.key(name);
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
