package dev.fermata.replication;

import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.ReplicaEvent;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.schema.Admit;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.schema.Signal;
import dev.fermata.replication.schema.Standing;
import dev.fermata.replication.store.DurableLog;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells apart the machines that have run under one node id, with fencing tokens. Each admission
 * gives a replica a higher incarnation, and each member stores a fence for each node: the lowest
 * incarnation that still counts. Fences only rise, so any two sets of them can be merged.
 *
 * <p>Invariant: before an incarnation counts, every quorum that an older incarnation could be in
 * has a member that has stored the fence durably. {@link Admissions} and {@link ElectionGuard}
 * enforce this. An older incarnation that learns of the fence marks its disk as lost, and is then
 * refilled like any other.
 */
final class Incarnations {
  private static final Logger LOG = LoggerFactory.getLogger(Incarnations.class);

  private final int group;
  private final Host host;
  private final DurableLog log;
  private final EnvelopeSender post;

  /**
   * For each fenced node, the last start id whose refusal was logged, so that it is logged once.
   */
  private final Map<String, Long> refusedStarts = new HashMap<>();

  Incarnations(Host host, int group, DurableLog log, EnvelopeSender post) {
    this.host = host;
    this.group = group;
    this.log = log;
    this.post = post;
  }

  /**
   * A new incarnation for a node that now has {@code current}. It starts with the term, so that it
   * also exceeds those that earlier leaders gave out without storing their fences.
   */
  long next(String node, long current, int term) {
    return Math.max((long) term << Integer.SIZE, Math.max(current, log.fenceOf(node))) + 1;
  }

  /** Takes a new incarnation for this replica, and fences its older ones. */
  void renew(int term) {
    log.setIncarnation(next(host.self, log.incarnation(), term));
    log.raiseFence(host.self, log.incarnation());
  }

  void mergeFences(Envelope envelope) {
    if (envelope.hasFences()) {
      envelope.getFences().getLowestMap().forEach(log::raiseFence);
    }
  }

  /** Marks this replica as lost if it is below its own fence, and returns whether it did. */
  boolean retireIfSuperseded() {
    if (!isSuperseded(host.self, log.incarnation(), log.standing())) {
      return false;
    }
    LOG.warn(
        "Group {}: node {} has since run on another machine or disk (incarnation {}; this one is"
            + " {}). This replica must be refilled before it counts. If both run, stop one",
        group,
        host.self,
        describe(log.fenceOf(host.self)),
        describe(log.incarnation()));
    host.count(ReplicaEvent.SUPERSEDED);
    log.markLost();
    return true;
  }

  /** Returns whether a message comes from a fenced incarnation, and if so tells the sender. */
  boolean refuses(String from, Envelope envelope) {
    if (!isFenced(from, envelope)) {
      return false;
    }
    host.count(ReplicaEvent.OLD_INCARNATION_REFUSED);
    Long logged = refusedStarts.put(from, envelope.getStart());
    if (logged == null || logged != envelope.getStart()) {
      LOG.warn(
          "Group {}: refusing an old machine or disk of node {} (incarnation {}, superseded by {})",
          group,
          from,
          describe(envelope.getIncarnation()),
          describe(log.fenceOf(from)));
    }
    var notice = post.envelope(log.term()).setSuperseded(Signal.getDefaultInstance());
    // Waits for the sync: if this replica's own fence were sent before it is durable, a crash would
    // leave the replica below that fence.
    post.sendWhenDurable(from, notice.setFences(log.fences()));
    return true;
  }

  /** Whether a message comes from an incarnation that is below its node's fence. */
  boolean isFenced(String from, Envelope envelope) {
    return isSuperseded(from, envelope.getIncarnation(), envelope.getStanding());
  }

  /**
   * A lost replica is never refused, whatever its incarnation, because it claims to hold nothing.
   */
  private boolean isSuperseded(String node, long incarnation, Standing standing) {
    return standing != Standing.LOST
        && incarnation < log.fenceOf(node)
        && host.enforces(Rule.REFUSE_OLD_INCARNATIONS);
  }

  /** Carries out the step of this replica's admission that the leader has sent. */
  void onAdmit(Admit admit, DiskProof proof) {
    if (admit.getStart() != post.start || log.isProven()) {
      return;
    }
    if (admit.getIncarnation() > log.incarnation()) {
      log.setIncarnation(admit.getIncarnation());
    } else if (admit.getProven() && admit.getIncarnation() == log.incarnation()) {
      proof.prove(DiskProof.Evidence.ADMISSION);
    }
  }

  /** Formats an incarnation as the term in which it was given and a count within that term. */
  static String describe(long incarnation) {
    return (incarnation >>> Integer.SIZE) + "." + (int) incarnation;
  }
}
