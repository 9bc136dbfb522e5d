package dev.fermata.core.archive;

import dev.fermata.core.schema.ArchiveCut;
import java.time.Duration;

/**
 * What a standby's cut promises: for a while, its cluster will not go on without the archive. A
 * store that was cut off holds the same bytes whether its cluster died or was then stopped by
 * force, so only this lease lets a promotion prove that it loses nothing.
 *
 * <p>Invariant: no standby is stopped by force until {@link #WAIT_BEFORE_FORCE} after its last cut
 * was begun, by a monotonic clock.
 */
public final class CutLease {
  public static final Duration LENGTH = Duration.ofMinutes(10);
  private static final Duration MARGIN = Duration.ofMinutes(5);
  public static final Duration WAIT_BEFORE_FORCE = LENGTH.plus(MARGIN);

  private CutLease() {}

  /**
   * Whether the lease of the last cut held at this fence. The store's own clock must say so, which
   * needs to agree with no other. The clocks of the two writers must too, since a write that hung
   * can reach the store long after its cut was made.
   */
  static boolean heldAt(long fencedWallMillis, ArchiveCut last, Archive archive) {
    return holdsAt(fencedWallMillis, last)
        && covers(archive.fencedAtMillis() - archive.writtenAtMillis(last.getNumber()));
  }

  /** The same by the writers' clocks alone, which can be told before there is a fence. */
  static boolean holdsAt(long wallMillis, ArchiveCut last) {
    return covers(wallMillis - last.getWallMillis());
  }

  private static boolean covers(long ageMillis) {
    return ageMillis >= -MARGIN.toMillis() && ageMillis <= LENGTH.toMillis();
  }
}
