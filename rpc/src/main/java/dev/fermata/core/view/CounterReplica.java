package dev.fermata.core.view;

import dev.fermata.core.port.Log;
import dev.fermata.core.schema.Offer;
import dev.fermata.core.schema.Position;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of the counter from which {@link Positions} come: an epoch and a tick, in
 * memory, which only rise. It answers only as a proven voter of the control group, and names the
 * membership at the end of its log. Raft's own rules thus keep an outdated majority from answering,
 * and the counter needs no membership protocol and no disk of its own.
 *
 * <p>All lanes share it, so that no request waits for the control group's lane. That lane tells it
 * of each change before the log acknowledges one.
 *
 * <p>Invariant: a voter's counter is above all that its node has offered before. A restart loses
 * the counter, so a process first <em>enrols</em>: it has a new entry of the control log committed,
 * and takes that as its epoch. The model is described in journal/leaderless-counter.md.
 */
public final class CounterReplica {
  private static final long NEVER = -1;

  private Log.@Nullable LastEntry entry;
  private long epoch;
  private long tick;
  private long enrolledIncarnation = NEVER;
  private long lastMembership = NEVER;

  /** Learns the control log's last entry, or that this node is no proven voter. */
  synchronized void follow(Log.@Nullable LastEntry last) {
    entry = last;
  }

  /** The last entry, if this replica could take part but has yet to enrol. */
  synchronized Log.@Nullable LastEntry lacksEnrolment() {
    return entry == null || entry.incarnation() == enrolledIncarnation ? null : entry;
  }

  synchronized void enrolled(long incarnation, long newEpoch) {
    enrolledIncarnation = incarnation;
    raiseTo(newEpoch, 0);
  }

  /** Raises the counter, and takes so many ticks. An empty offer says that it cannot take part. */
  synchronized Offer increment(Position atLeast, int ticks) {
    if (entry == null || entry.incarnation() != enrolledIncarnation) {
      return Offer.getDefaultInstance();
    }
    // Starts a new epoch, since after two changes of members a majority may not know the last
    // position.
    if (entry.membership() != lastMembership) {
      lastMembership = entry.membership();
      raiseTo(epochOf(entry), 0);
    }
    raiseTo(atLeast.getTerm(), atLeast.getCounter());
    tick += ticks;
    return Offer.newBuilder()
        .setMembership(lastMembership)
        .setTaken(ticks > 0)
        .setReached(Position.newBuilder().setTerm(epoch).setCounter(tick))
        .setVoter(entry.self())
        .addAllIncarnations(entry.incarnations())
        .build();
  }

  /** Epochs are ordered as Raft orders logs: by the last entry's term, and then by its index. */
  public static long epochOf(Log.LastEntry entry) {
    return entry.term() << Integer.SIZE | Integer.toUnsignedLong(Math.toIntExact(entry.index()));
  }

  private void raiseTo(long otherEpoch, long otherTick) {
    if (otherEpoch > epoch || (otherEpoch == epoch && otherTick > tick)) {
      epoch = otherEpoch;
      tick = otherTick;
    }
  }
}
