package dev.fermata.core.archive;

import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.ArchiveSettings;
import java.time.Duration;
import java.time.Instant;

/**
 * What a cut promises: for a while, its cluster will not go on without the archive. A store that
 * was cut off holds the same bytes whether its cluster died or was then stopped by force, so only
 * this lease lets a promotion prove that it knows every deed.
 *
 * <p>Invariant: no archive is stopped by force until the lease of its last cut has run out on any
 * clock that is within {@link #CLOCK_SKEW} of the cluster's.
 */
public final class CutLease {
  public static final Duration LENGTH = Duration.ofMinutes(10);
  public static final Duration CLOCK_SKEW = Duration.ofMinutes(5);
  public static final Duration WAIT_BEFORE_FORCE = LENGTH.plus(CLOCK_SKEW);

  private CutLease() {}

  /** Whether no deed can have left between the last cut and this fence, unless it was waived. */
  static boolean heldAt(ArchiveCut fence) {
    long age = fence.getFencedWallMillis() - fence.getWallMillis();
    return age >= -CLOCK_SKEW.toMillis() && age <= LENGTH.toMillis();
  }

  /** When an archive that is stopping, and so begins no cut, may be stopped by force. */
  public static Instant allowsForceFrom(ArchiveSettings stopping) {
    return Instant.ofEpochMilli(stopping.getStoppingWallMillis()).plus(WAIT_BEFORE_FORCE);
  }
}
