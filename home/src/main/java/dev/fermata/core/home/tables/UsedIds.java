package dev.fermata.core.home.tables;

import dev.fermata.core.port.Store;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Start;

/**
 * The ids whose outcomes have been purged. They are kept for good, since nothing else tells a late
 * repeat from a first request.
 *
 * <p>Invariant: an id has a workflow or is here, from its first start on, unless it is that of a
 * transaction of the triggers' controller.
 */
public final class UsedIds {
  private final Store store;

  public UsedIds(Store store) {
    this.store = store;
  }

  /** Users learn the ids of children and of triggers' runs, and may repeat those too. */
  public static boolean isKept(Start start) {
    return start.hasStarter() || start.getParty() == Party.CLIENTS;
  }

  /**
   * Whether a user may have chosen the id, as anyone can foresee a schedule's. The cluster never
   * repeats its random ones too late.
   */
  private static boolean isChosen(Start start) {
    return start.getStarter().hasParent()
        ? !start.getSpareId().isEmpty()
        : start.getParty() == Party.CLIENTS
            || (start.getStarter().hasTrigger() && !start.hasTake());
  }

  public static byte[] first() {
    return Table.USED_IDS.first();
  }

  public static byte[] end() {
    return Table.USED_IDS.end();
  }

  public static String idOf(byte[] key) {
    return Table.workflowOf(key);
  }

  public boolean forbid(Start start) {
    return isChosen(start) && has(start.getWorkflow());
  }

  public boolean has(String id) {
    return store.get(Table.USED_IDS.key(id)) != null;
  }

  public void add(String id) {
    store.put(Table.USED_IDS.key(id), new byte[0]);
  }

  /** Only for an id that a split has given to another home. */
  public void discard(String id) {
    store.delete(Table.USED_IDS.key(id));
  }
}
