package dev.fermata.core.home.calls;

import dev.fermata.core.home.state.CallQueue;
import dev.fermata.core.home.state.CallQueue.Section;
import dev.fermata.core.schema.ServiceCensus;

/** Sums over the sections of one service's calls. */
record CallCounts(CallQueue queue, String service) {
  long in(Section section) {
    return queue.count(service, section);
  }

  long inFlight() {
    return in(Section.SENDING) + in(Section.DETACHED_SENDING);
  }

  /** Those that will be sent when their turn comes. */
  boolean hasQueued() {
    return awaited() + detached() + in(Section.ENDING_REFUSED) + in(Section.DETACHED_REFUSED) > 0;
  }

  boolean hasAny() {
    return hasQueued()
        || inFlight() + in(Section.DETACHED_FAILED) + in(Section.VOTED) + in(Section.ACCEPTED) > 0;
  }

  ServiceCensus.Builder census() {
    return ServiceCensus.newBuilder()
        .setService(service)
        .setInFlight(inFlight())
        .setWaiting(awaited())
        .setPending(detached() + in(Section.DETACHED_SENDING))
        .setFailed(in(Section.DETACHED_FAILED))
        .setAccepted(in(Section.ACCEPTED));
  }

  private long awaited() {
    return in(Section.HELD) + in(Section.EARLY_RETRY) + in(Section.RETRY);
  }

  private long detached() {
    return in(Section.DETACHED_NEW)
        + in(Section.DETACHED_RETRY)
        + in(Section.ENDING_NEW)
        + in(Section.ENDING_RETRY);
  }
}
