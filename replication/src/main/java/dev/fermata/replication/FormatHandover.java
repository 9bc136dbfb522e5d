package dev.fermata.replication;

import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.ReplicaEvent;
import dev.fermata.replication.microraft.Engine;
import dev.fermata.replication.schema.Entry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands a group from one release to the next, once and in one direction. A group has a format in
 * its log, and its state machine leads only in a build of that format. Any replica may still win an
 * election, since it may have the best log. If its format is another, it commits that log, and then
 * raises the group or hands over.
 *
 * <p>Invariant: a group is raised only while a majority of its voters run the later build. Before
 * that, every majority has a voter of the earlier build or can raise the group, and afterwards
 * every majority has a voter of the later one. So the loss of a minority stalls no group.
 */
final class FormatHandover {
  private static final Logger LOG = LoggerFactory.getLogger(FormatHandover.class);

  private final Guard guard;
  private final Leadership leadership;
  private final Host host;
  private final Engine engine;

  FormatHandover(Guard guard, Leadership leadership) {
    this.guard = guard;
    this.leadership = leadership;
    host = guard.host;
    engine = guard.engine;
  }

  /** Whether this voter's release could lead the group, as it is or after a raise. */
  boolean mayLead(String voter) {
    int format = leadership.follower(voter).format;
    return format == guard.owner.format() || mayRaiseTo(format);
  }

  /**
   * Whether a later release runs on a voter, and has not raised the group. That voter can give the
   * others its log but not its state, so the log is kept for absent members for as long as it fits.
   */
  boolean isTrial() {
    for (String voter : engine.voters()) {
      int format = voter.equals(host.self) ? host.format : leadership.follower(voter).format;
      if (format > guard.owner.format()) {
        return true;
      }
    }
    return false;
  }

  private boolean mayRaiseTo(int format) {
    var formats = leadership.byVoter(host.format, it -> it.isUp(host) ? it.format : 0);
    return format > guard.owner.format() && guard.quorums.reachedByMajority(formats) >= format;
  }

  /** Takes the next step for a leader whose own state machine may not lead. */
  void raiseOrHandOver() {
    MembershipChanger members = leadership.membershipChanger;
    // Until the log is committed, it may hold a raise that the group's format does not show.
    if (engine.commit() < guard.log.last() || !guard.log.isTermDurable() || members.act()) {
      return;
    }
    if (mayRaiseTo(host.format)) {
      LOG.info(
          "Group {} goes from format {} to {}, since most of its voters run this release",
          guard.group,
          guard.owner.format(),
          host.format);
      host.count(ReplicaEvent.FORMAT_RAISED);
      engine.append(Entry.newBuilder().setFormat(host.format));
    } else if (!awaitsTheMajorityThatItsPredecessorSaw()) {
      engine.voters().forEach(members::handOver);
      var _ = members.isHandingOver() && members.act();
    }
  }

  /** Without this, the lead would go back and forth whenever the earlier build answers first. */
  private boolean awaitsTheMajorityThatItsPredecessorSaw() {
    return leadership.wasHandedOver()
        && engine.voters().stream()
            .filter(voter -> !voter.equals(host.self))
            .map(leadership::follower)
            .anyMatch(
                it ->
                    it.format == 0
                        && it.silentMillis(host.now()) < host.timings.raft().handOverMillis);
  }
}
