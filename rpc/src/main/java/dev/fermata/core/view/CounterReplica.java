package dev.fermata.core.view;

import dev.fermata.core.port.Log;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.Offer;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Position;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of the counter from which {@link Positions} come: an epoch and a tick, in
 * memory, which only rise. It answers only as a proven voter of the control group, and names the
 * membership at the end of its log. Raft's own rules thus keep an outdated majority from answering,
 * and the counter needs no membership protocol and no disk of its own.
 *
 * <p>Invariant: a voter's counter is above all that its node has offered before. A restart loses
 * the counter, so a process first <em>enrols</em>: it has a new entry of the control log committed,
 * and takes that as its epoch. The model is described in journal/leaderless-counter.md.
 */
public final class CounterReplica {
  private static final long NEVER = -1;

  private final Router router;
  private long epoch;
  private long tick;
  private long enrolledIncarnation = NEVER;
  private long lastMembership = NEVER;
  private boolean enrolling;

  public CounterReplica(Router router) {
    this.router = router;
  }

  /** Enrols this replica if it has not yet, so that it is available when another replica fails. */
  public void enrolIfNeeded() {
    var entry = lastEntry();
    if (entry == null || entry.incarnation() == enrolledIncarnation || enrolling) {
      return;
    }
    enrolling = true;
    ControlRequests.control(
        router,
        ControlRequest.newBuilder().setEnrol(true),
        response -> {
          enrolling = false;
          if (response.getEpoch() != 0) {
            enrolledIncarnation = entry.incarnation();
            raiseTo(response.getEpoch(), 0);
          }
        });
  }

  /** Raises the counter as asked, and answers. An empty answer says that it cannot take part. */
  public void onIncrement(String asker, Packet packet) {
    var offer = Offer.newBuilder();
    var entry = lastEntry();
    if (entry != null && entry.incarnation() == enrolledIncarnation) {
      // Starts a new epoch, since after two changes of members a majority may not know the last
      // position.
      if (entry.membership() != lastMembership) {
        lastMembership = entry.membership();
        raiseTo(epochOf(entry), 0);
      }
      var increment = packet.getIncrement();
      raiseTo(increment.getAtLeast().getTerm(), increment.getAtLeast().getCounter());
      tick += increment.getTicks();
      offer.setMembership(lastMembership).setTaken(increment.getTicks() > 0);
      offer.setReached(Position.newBuilder().setTerm(epoch).setCounter(tick));
      offer.setVoter(entry.self()).addAllIncarnations(entry.incarnations());
    } else {
      enrolIfNeeded();
    }
    var answer = Packet.newBuilder().setLane(packet.getReplyLane()).setId(packet.getId());
    router.send(asker, answer.setOffer(offer).build());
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

  private Log.@Nullable LastEntry lastEntry() {
    var log = router.replicaHere(Groups.CONTROL);
    return log == null ? null : log.lastEntry();
  }
}
