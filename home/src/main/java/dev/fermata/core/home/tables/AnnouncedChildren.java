package dev.fermata.core.home.tables;

import dev.fermata.core.port.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The ids that parents have announced before their commits, and have not started yet.
 *
 * <p>Invariant: from its parent's commit until its start, a child is listed here.
 */
public final class AnnouncedChildren {
  public record Announcement(String child, String parent) {
    public static Announcement named(String name) {
      int separator = name.indexOf(SEPARATOR);
      return new Announcement(name.substring(0, separator), name.substring(separator + 1));
    }

    public String name() {
      return child + SEPARATOR + parent;
    }
  }

  /** No id has this character. */
  private static final char SEPARATOR = '\0';

  private static final byte[] NO_VALUE = {};

  private final Store store;

  public AnnouncedChildren(Store store) {
    this.store = store;
  }

  public void add(Announcement announcement) {
    store.put(Table.ANNOUNCED.key(announcement.name()), NO_VALUE);
  }

  public void remove(Announcement announcement) {
    store.delete(Table.ANNOUNCED.key(announcement.name()));
  }

  public List<Announcement> of(String child) {
    var end = Table.ANNOUNCED.key(child + (char) (SEPARATOR + 1));
    return scan(Table.ANNOUNCED.key(child + SEPARATOR), end, Integer.MAX_VALUE);
  }

  /** The first announcements whose names follow this one. */
  public List<Announcement> after(String name, int limit) {
    var key = Table.ANNOUNCED.key(name);
    return scan(Arrays.copyOf(key, key.length + 1), Table.ANNOUNCED.end(), limit);
  }

  private List<Announcement> scan(byte[] from, byte[] to, int limit) {
    var found = new ArrayList<Announcement>();
    store.scan(
        from,
        to,
        (key, _) -> found.add(Announcement.named(Table.workflowOf(key))) && found.size() < limit);
    return found;
  }
}
