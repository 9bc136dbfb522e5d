package dev.fermata.core.archive;

import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.ArchiveMark;
import dev.fermata.core.schema.ArchiveSettings;
import java.time.Duration;

/**
 * What a cut promises: for a while, its cluster will not go on without the archive. A store that
 * was cut off holds the same bytes whether its cluster died or was then stopped by force, so only
 * this lease lets a promotion prove that it knows every deed.
 *
 * <p>Invariant: no archive is stopped by force until {@link #WAIT_BEFORE_FORCE} after its last cut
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
    return covers(fencedWallMillis - last.getWallMillis())
        && covers(archive.fencedAtMillis() - archive.writtenAtMillis(last.getNumber()));
  }

  /** Whether a shard must take no more writes, since all of them would be lost with its cluster. */
  public static boolean hasRunOut(ArchiveMark mark, ArchiveSettings settings, long shardTime) {
    return settings.getState() != ArchiveSettings.State.OFF
        && millisWithoutACut(mark, shardTime) > LENGTH.toMillis();
  }

  /** It is 0 before the first cut, since nobody can rely on the archive yet. */
  static long millisWithoutACut(ArchiveMark mark, long shardTime) {
    return mark.getWrittenCut() == 0 ? 0 : shardTime - mark.getWrittenSince();
  }

  private static boolean covers(long ageMillis) {
    return ageMillis >= -MARGIN.toMillis() && ageMillis <= LENGTH.toMillis();
  }
}
