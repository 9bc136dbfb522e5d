package dev.fermata.core.archive;

import dev.fermata.core.schema.ArchiveMark;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.ArchiveSettings.State;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's right to take writes and to let calls leave, while its cluster's archive is a standby. A
 * cluster that is cut off from the store cannot hear of a promotion, so it has to stop by itself.
 * All lanes share it, and {@link FenceWatch} renews it.
 *
 * <p>Invariant: it is held for at most {@link #LENGTH} from the moment at which the node began a
 * look that found no fence. So it has run out on every node that long after a fence was written.
 */
public final class ArchiveLease {
  public static final Duration LENGTH = Duration.ofSeconds(30);

  /** One look, under the settings of that version. Times are monotonic. */
  private record Look(long settingsSince, long atMillis) {}

  private volatile @Nullable Look unfenced;
  private volatile @Nullable Look stopping;

  /**
   * Whether a shard with this mark may act. Its node's view may be older or newer than the mark.
   */
  public boolean allows(ArchiveMark mark, ArchiveSettings settings, long nowMillis) {
    boolean hasNone =
        !mark.hasRule()
            || (settings.getState() == State.OFF && settings.getSince() > mark.getSettingsSince());
    return settings.getState() != State.FENCED
        && (hasNone || covers(mark.getSettingsSince(), nowMillis));
  }

  /** A look under earlier settings does not count, since it may have gone to an earlier archive. */
  boolean covers(long settingsSince, long nowMillis) {
    var last = unfenced;
    return last != null
        && last.settingsSince >= settingsSince
        && nowMillis - last.atMillis < LENGTH.toMillis();
  }

  /** Looks for a fence, renews the lease if there is none, and then says whether there is one. */
  void renew(
      ArchiveAccess access,
      String url,
      long settingsSince,
      long nowMillis,
      Consumer<Boolean> fenced,
      Consumer<String> failed) {
    access.use(
        url,
        Archive::isFenced,
        found -> {
          if (!found) {
            extend(new Look(settingsSince, nowMillis));
          }
          fenced.accept(found);
        },
        failed);
  }

  private synchronized void extend(Look look) {
    var last = unfenced;
    if (last == null
        || last.settingsSince < look.settingsSince
        || (last.settingsSince == look.settingsSince && last.atMillis < look.atMillis)) {
      unfenced = look;
    }
  }

  /**
   * How long this node must still wait before it may stop by force an archive that is stopping. The
   * wait begins with the first call. See {@link CutLease}.
   */
  public synchronized long millisUntilForce(ArchiveSettings settings, long nowMillis) {
    var first = stopping;
    if (first == null || first.settingsSince < settings.getSince()) {
      first = new Look(settings.getSince(), nowMillis);
      stopping = first;
    }
    return first.atMillis + CutLease.WAIT_BEFORE_FORCE.toMillis() - nowMillis;
  }
}
