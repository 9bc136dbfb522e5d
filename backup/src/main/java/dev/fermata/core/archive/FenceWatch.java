package dev.fermata.core.archive;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.ObjectStores;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.ArchiveSettings.State;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.view.ControlRequests;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's {@link ArchiveLease} renewed, and reports a fence. Every node has one, so a new
 * leader holds the lease already, and a lost shard hides no fence.
 */
public final class FenceWatch {
  private static final Logger LOG = LoggerFactory.getLogger(FenceWatch.class);
  private static final long LOOK_EVERY_MILLIS = 1_000;

  /** Looks overlap, so that one request that hangs does not cost the lease. */
  private static final int MAX_OPEN_LOOKS = 16;

  private final Router router;
  private final Loop loop;
  private final ArchiveLease lease;
  private final ArchiveAccess access;
  private long lookAtMillis = Long.MIN_VALUE;
  private long warnAtMillis = Long.MIN_VALUE;
  private int openLooks;
  private boolean reporting;

  public FenceWatch(Router router, Loop loop, ArchiveLease lease, ObjectStores stores) {
    this.router = router;
    this.loop = loop;
    this.lease = lease;
    this.access = new ArchiveAccess(stores, () -> router.view().getCluster());
  }

  /** Tells the control group how the archive has ended. */
  static PendingRequest report(
      Router router, ArchiveSettings settings, ArchiveCut.End end, Runnable then) {
    boolean fenced = end == ArchiveCut.End.FENCED;
    if (fenced) {
      LOG.warn(
          "Another cluster has been promoted from this one's archive. This one becomes read-only for"
              + " good, and adds a last recovery point if it still can");
    }
    var ended = settings.toBuilder().setState(fenced ? State.FENCED : State.OFF);
    return ControlRequests.control(
        router, ControlRequest.newBuilder().setArchive(ended), _ -> then.run());
  }

  public void tick() {
    var settings = router.view().getArchive();
    long now = loop.millis();
    if (settings.getState() == State.STOPPING) {
      var _ = lease.millisUntilForce(settings, now);
    }
    if (Cutter.isWanted(settings) && now >= lookAtMillis && openLooks < MAX_OPEN_LOOKS) {
      lookAtMillis = now + LOOK_EVERY_MILLIS;
      openLooks++;
      lease.renew(
          access,
          settings.getUrl(),
          settings.getSince(),
          now,
          fenced -> onLook(settings, fenced),
          why -> onFailure(settings, why));
    }
  }

  private void onLook(ArchiveSettings settings, boolean fenced) {
    openLooks--;
    if (fenced && !reporting) {
      reporting = true;
      report(router, settings, ArchiveCut.End.FENCED, () -> reporting = false);
    }
  }

  private void onFailure(ArchiveSettings settings, String why) {
    openLooks--;
    long now = loop.millis();
    if (ArchiveModes.isStandby(settings)
        && !lease.covers(settings.getSince(), now)
        && now >= warnAtMillis) {
      warnAtMillis = now + ArchiveLease.LENGTH.toMillis();
      LOG.warn(
          "This node cannot tell whether another cluster has been promoted, so the shards that it"
              + " leads take no writes and send no calls: {}",
          why);
    }
  }
}
