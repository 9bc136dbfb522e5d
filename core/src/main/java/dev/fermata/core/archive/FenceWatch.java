package dev.fermata.core.archive;

import dev.fermata.core.control.ControlRequests;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.ArchiveSettings.State;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.tuple.SerialOrder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks for a fence while no cuts are written. Every shard's leader has one, since a cluster that
 * has lost a shard gets to no write that would meet the fence, and its other shards go on
 * committing.
 */
final class FenceWatch {
  private static final Logger LOG = LoggerFactory.getLogger(FenceWatch.class);
  private static final long PATIENCE_MILLIS = 2_000;

  private final Router router;
  private final Loop loop;
  private final ArchiveAccess access;

  /** What the last look found, unless a cut was written since. It saves the next one a listing. */
  private @Nullable ArchiveCut latest;

  private long settingsSince;
  private @Nullable PendingRequest reporting;
  private long quietSinceMillis;
  private boolean looking;

  FenceWatch(Router router, Loop loop, ArchiveAccess access) {
    this.router = router;
    this.loop = loop;
    this.access = access;
    this.quietSinceMillis = loop.millis();
  }

  /** Tells the control group that the archive has ended with this cut. */
  static PendingRequest report(
      Router router, ArchiveSettings settings, ArchiveCut end, Runnable then) {
    boolean fenced = end.getEnd() == ArchiveCut.End.FENCED;
    if (fenced) {
      LOG.error(
          "Another cluster has been promoted from this one's archive, at {}. This one becomes"
              + " read-only, and what it committed above that position is lost",
          SerialOrder.text(Archive.positionOf(end)));
    }
    var ended = settings.toBuilder().setState(fenced ? State.FENCED : State.OFF);
    return ControlRequests.control(
        router, ControlRequest.newBuilder().setArchive(ended), _ -> then.run());
  }

  void onCut() {
    quietSinceMillis = loop.millis();
    latest = null;
  }

  void tick(ArchiveSettings settings) {
    long quietMillis = loop.millis() - quietSinceMillis;
    if (looking
        || settings.getState() != State.RUNNING
        || quietMillis < settings.getCutMillis() + PATIENCE_MILLIS) {
      return;
    }
    looking = true;
    var known = settings.getSince() == settingsSince ? latest : null;
    settingsSince = settings.getSince();
    access.use(
        settings.getUrl(),
        archive -> known == null ? archive.latest() : archive.latestFrom(known, Integer.MAX_VALUE),
        found -> {
          latest = found;
          if (found.getEnd() == ArchiveCut.End.FENCED) {
            reporting = report(router, settings, found, this::rest);
          } else {
            rest();
          }
        },
        _ -> rest());
  }

  void close() {
    if (reporting != null) {
      reporting.cancel();
    }
  }

  private void rest() {
    looking = false;
    quietSinceMillis = loop.millis();
  }
}
