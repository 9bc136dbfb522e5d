package dev.fermata.core.admission;

/** The {@link Tenant tenants} of one namespace on one lane. */
final class Team {
  final Share share;
  final Tenant clients;
  final Tenant children;
  final Tenant triggers;
  final Tenant sleepers;

  private final LaneScheduler lane;

  Team(LaneScheduler lane) {
    this.lane = lane;
    this.share = new Share(lane.shares, lane.loop);
    this.clients = new Tenant(lane, share, this);
    this.children = new Tenant(lane, share, this);
    this.triggers = new Tenant(lane, share, this);
    this.sleepers = new Tenant(lane, share, this);
  }

  /** Whether it has no work, and owes no time. */
  boolean isIdle() {
    return clients.isIdle()
        && children.isIdle()
        && triggers.isIdle()
        && sleepers.isIdle()
        && !share.isResting();
  }

  /** Whether the work of its sleepers comes faster than the lane gets through it. */
  boolean isCrowded() {
    return sleepers.hasAcceptedWorkFromBefore(lane.loop.millis() - lane.timings.answerQueueMillis);
  }
}
