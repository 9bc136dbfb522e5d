package dev.fermata.core.archive;

import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.ArchiveMark;

/** A shard's replicated {@link ArchiveMark}. It lies below the keys that an image holds. */
public final class StoredMark {
  private static final byte[] KEY = {0x04};

  private final Store store;
  private ArchiveMark mark;

  public StoredMark(Store store) {
    this.store = store;
    this.mark = read(store);
  }

  /** The index above which a replica with this state must keep its log. */
  public static long keepsLogAbove(Store state) {
    var mark = read(state);
    return isRunning(mark) ? mark.getKeepAbove() : Long.MAX_VALUE;
  }

  /** Whether the shard has an archive, in either mode. */
  public static boolean isRunning(ArchiveMark mark) {
    return mark.getRunning() || mark.hasRule();
  }

  public ArchiveMark get() {
    return mark;
  }

  public void apply(ArchiveMark next) {
    if (next.getSettingsSince() >= mark.getSettingsSince() && !next.equals(mark)) {
      mark = next;
      store.put(KEY, mark.toByteArray());
    }
  }

  private static ArchiveMark read(Store store) {
    var stored = store.get(KEY);
    return stored == null
        ? ArchiveMark.getDefaultInstance()
        : Stored.parse(ArchiveMark.parser(), stored);
  }
}
