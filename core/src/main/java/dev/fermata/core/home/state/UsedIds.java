package dev.fermata.core.home.state;

import dev.fermata.core.port.Store;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Start;

/**
 * The ids whose outcomes have been purged. They are kept for good, since nothing else tells a late
 * repeat from a first request.
 *
 * <p>Invariant: an id that a user has chosen has a workflow or is here, from its first start on.
 */
public final class UsedIds {
  private final Store store;

  UsedIds(Store store) {
    this.store = store;
  }

  /** Whether a user chose the id. The cluster's own need no record, since it never repeats them. */
  static boolean isChosen(Start start) {
    return start.getStarter().hasParent()
        ? !start.getSpareId().isEmpty()
        : start.getParty() == Party.CLIENTS;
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
    return isChosen(start) && store.get(Table.USED_IDS.key(start.getWorkflow())) != null;
  }

  void add(String id) {
    store.put(Table.USED_IDS.key(id), new byte[0]);
  }

  /** Only for an id that a split has given to another home. */
  public void discard(String id) {
    store.delete(Table.USED_IDS.key(id));
  }
}
