package dev.fermata.core.home.calls;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.PermitRequest;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.View;
import dev.fermata.core.service.ServiceLimits;
import org.jspecify.annotations.Nullable;

/**
 * One home's permits to call a service whose limits hold for the whole cluster. A permit is used
 * the moment that it comes, or not at all. Only the answer to the latest request counts, so that
 * request's report and its answer cover all that the home sends.
 */
final class Permits {
  private final Router router;
  private final Loop loop;
  private final Runnable use;
  private final PermitRequest.Builder request;
  private @Nullable PendingRequest open;
  private long askedAt;
  private int left;
  private @Nullable View lastView;
  private boolean needed;

  /** Until then the control group's leader counts the calls that this home has reported. */
  private long countedUntil = Long.MIN_VALUE;

  /**
   * @param use is run while there are permits
   */
  Permits(String service, int shard, Router router, Loop loop, Runnable use) {
    this.router = router;
    this.loop = loop;
    this.use = use;
    this.request = PermitRequest.newBuilder().setService(service).setShard(shard);
  }

  /** It is asked several times for each call, and each look at an empty protobuf map allocates. */
  @SuppressWarnings("ReferenceEquality") // Comparing two views costs more than asking one.
  boolean areNeeded() {
    if (router.view() != lastView) {
      lastView = router.view();
      needed = ServiceLimits.needsPermits(lastView, request.getService());
    }
    return needed;
  }

  int left() {
    return areNeeded() ? left : Integer.MAX_VALUE;
  }

  void spend() {
    left = Math.max(0, left - 1);
  }

  /** Lets calls have places that are still reported as in flight. A rate allows no such thing. */
  void reuse(int places, Runnable send) {
    if (ServiceLimits.rate(router.view(), request.getService()).getCalls() == 0
        && loop.millis() < countedUntil) {
      int granted = left;
      left = places;
      send.run();
      left = granted;
    }
  }

  /** Asks for permits or reports calls, unless the control group's leader knows enough. */
  void update(int due, int inFlight, PermitRequest.Ending ending) {
    int wanted = left > 0 ? 0 : due;
    boolean counts = ServiceLimits.isIndivisible(router.view(), request.getService());
    int counted = counts ? inFlight : 0;
    int shards = counts ? Groups.shardCount(router.view()) : 0;
    boolean isOld = loop.millis() - askedAt >= ControlTimings.PERMIT_RENEWAL_MILLIS;
    boolean isNews =
        ending != request.getEnding()
            || counted != request.getInFlight()
            || shards != request.getShards()
            || (wanted > 0 && request.getWanted() == 0);
    boolean matters =
        wanted + counted + request.getWanted() > 0 || ending != PermitRequest.Ending.NONE;
    if (isNews || (isOld && matters)) {
      close();
      askedAt = loop.millis();
      if (request.getSerial() == 0) {
        request.setAsker(loop.random().nextLong());
      }
      request
          .setSerial(request.getSerial() + 1)
          .setWanted(wanted)
          .setInFlight(counted)
          .setShards(shards)
          .setEnding(ending);
      open =
          router.ask(
              Groups.CONTROL,
              Request.newBuilder()
                  .setControl(ControlRequest.newBuilder().setPermits(request))
                  .build(),
              ControlTimings.PERMIT_RENEWAL_MILLIS,
              response -> granted(response.getControl().getPermits()));
    }
  }

  private void granted(int permits) {
    open = null;
    request.setWanted(0);
    if (ServiceLimits.isIndivisible(router.view(), request.getService())) {
      request.setInFlight(request.getInFlight() + permits);
    }
    countedUntil = askedAt + ControlTimings.PERMIT_LEASE_MILLIS;
    if (permits > 0 && loop.millis() < countedUntil) {
      left = permits;
      use.run();
      left = 0;
    }
  }

  void close() {
    if (open != null) {
      open.cancel();
    }
  }
}
