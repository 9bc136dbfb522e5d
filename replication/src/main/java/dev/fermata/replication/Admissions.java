package dev.fermata.replication;

import dev.fermata.replication.Admission.Step;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.ReplicaEvent;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.microraft.Engine;
import dev.fermata.replication.schema.Admit;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.schema.Fences;
import dev.fermata.replication.store.DurableLog;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits a leader's unproven followers, each under a new incarnation, and spreads the fences.
 *
 * <p>Invariant: a follower is admitted only after enough {@linkplain Quorums witnesses}, all proven
 * and still in this leader's term, have stored its fence, and it holds the log as far as the leader
 * had it when the fence was raised. So it has all that an earlier disk of its node acknowledged.
 * Every quorum has a voter that knows the fence, so no forgotten vote can elect anybody, and no
 * earlier disk counts again. Compare the crash vectors of Michael, Ports, Sharma and Szekeres. The
 * model is journal/experiments/model/Five.java.
 */
final class Admissions {
  private static final Logger LOG = LoggerFactory.getLogger(Admissions.class);

  private final Guard guard;
  private final Leadership leadership;
  private final Host host;
  private final DurableLog log;
  private final Engine engine;
  private Fences fences;

  /** A follower that has answered a later round than this has the current fences. */
  private long fencesRound;

  /** Each follower's disk is tested until it has passed in a later round than this. */
  private long testRound = -1;

  /** The latest such round after which the leader's own disk has finished a write. */
  private long ownTestedRound = -1;

  Admissions(Guard guard, Leadership leadership) {
    this.guard = guard;
    this.leadership = leadership;
    host = guard.host;
    log = guard.log;
    engine = guard.engine;
    fences = log.fences();
  }

  /** Adds the fences and the admission step to a message, if the follower needs them. */
  Envelope.Builder attach(FollowerProgress follower, Envelope.Builder envelope) {
    if (!fences.equals(log.fences())) {
      fences = log.fences();
      fencesRound = envelope.getRound() - 1;
    }
    boolean entitled =
        host.enforces(Rule.FENCES_REACH_LATER_MEMBERS) || engine.voters().contains(follower.name);
    Admission admission = follower.proven ? null : follower.admission;
    if (admission != null || (follower.storedRound <= fencesRound && entitled)) {
      envelope.setFences(fences);
    }
    if (admission != null && follower.heldIndex >= admission.index) {
      envelope.addAllUnheard(leadership.silentMembers());
    }
    if (admission != null && admission.step == Step.CATCHING_UP) {
      testDisksAfter(admission.round);
    } else if (admission != null) {
      envelope.setAdmit(
          Admit.newBuilder()
              .setStart(follower.start)
              .setIncarnation(admission.incarnation)
              .setProven(admission.step == Step.ADMITTED));
    }
    return envelope
        .setTestsDisk(follower.testedRound <= testRound)
        .setToNonVoter(!engine.voters().contains(follower.name));
  }

  private void testDisksAfter(long round) {
    if (round > testRound) {
      testRound = round;
      log.testDisk();
      log.whenDurable(() -> ownTestedRound = round);
    }
  }

  /** Takes the next step of a follower's admission, if its acknowledgement allows that. */
  void onAccepted(FollowerProgress follower, Envelope reply) {
    Admission admission = follower.admission;
    if (admission == null
        || follower.proven
        || reply.getAccepted().getIndex() < admission.index
        || !othersHaveAnswered(admission, follower)) {
      return;
    }
    switch (admission.step) {
      case CATCHING_UP -> {
        if (ownTestedRound >= admission.round) {
          number(follower, admission, reply.getIncarnation());
        }
      }
      case NUMBERED -> {
        if (reply.getIncarnation() == admission.incarnation) {
          fence(follower, admission);
        }
      }
      case FENCED -> admit(follower, admission);
      case ADMITTED -> {}
    }
  }

  private void number(FollowerProgress follower, Admission admission, long current) {
    admission.step = Step.NUMBERED;
    admission.incarnation = guard.incarnations.next(follower.name, current, leadership.term);
    // Catching up may have taken long, so the other members must answer again. The fence stops any
    // other machine with this node id, which the group may still need for a quorum.
    admission.round = guard.envelopes.round();
    leadership.ping(follower);
  }

  private void fence(FollowerProgress follower, Admission admission) {
    log.raiseFence(follower.name, admission.incarnation);
    admission.step = Step.FENCED;
    admission.index = log.last();
    admission.round = guard.envelopes.round();
  }

  private void admit(FollowerProgress follower, Admission admission) {
    if (log.areFencesDurable()) {
      admission.step = Step.ADMITTED;
      LOG.info(
          "Group {}: admitting {} as incarnation {}",
          guard.group,
          follower.name,
          Incarnations.describe(admission.incarnation));
      host.count(ReplicaEvent.ADMITTED);
      leadership.ping(follower);
    }
  }

  private boolean othersHaveAnswered(Admission admission, FollowerProgress newcomer) {
    long round = admission.round;
    if (admission.unanimous
        && allHaveAnswered(guard.elections.unanimityMembers(), admission, newcomer)) {
      return true;
    }
    // A member whose removal is not yet committed could still win with a forgotten vote.
    return engine.areMembersCommitted()
        && allHaveAnswered(membersToHear(newcomer, round), admission, newcomer)
        && (witnessedRound(admission, newcomer) > round
            || !host.enforces(Rule.ADMISSION_NEEDS_PROVEN_MAJORITY));
  }

  /**
   * A proxy stands in for proof and not for a disk, so a majority of disks must have answered as
   * well.
   */
  private long witnessedRound(Admission admission, FollowerProgress newcomer) {
    var witnessed =
        leadership.byVoter(
            Long.MAX_VALUE,
            f ->
                f == newcomer
                    ? 0
                    : Math.max(f.proxyRound, f.proven ? admission.roundAnsweredBy(f) : 0));
    var stored = leadership.byVoter(Long.MAX_VALUE, admission::roundAnsweredBy);
    return Math.min(
        guard.quorums.reachedByWitnesses(witnessed),
        Math.min(guard.quorums.reachedByMajority(stored), guard.quorums.storedByNamedPair(stored)));
  }

  /**
   * The members that must answer, besides the witnesses. A learner waits for all who stay, so that
   * a restart makes no voter miss a move. One that is long gone must not prevent a rebuild.
   */
  private Stream<String> membersToHear(FollowerProgress newcomer, long round) {
    var members =
        Stream.concat(engine.voters().stream(), engine.members().getLearnersList().stream());
    boolean votes = engine.voters().contains(newcomer.name);
    if (guard.admitsByMajority()) {
      return votes ? Stream.empty() : members.filter(leadership.membershipChanger::isExpected);
    }
    var byProxy = leadership.byVoter(0, f -> f.proxyRound);
    return votes ? members.filter(member -> byProxy.applyAsLong(member) <= round) : members;
  }

  private boolean allHaveAnswered(
      Stream<String> names, Admission admission, FollowerProgress newcomer) {
    return names
        .filter(name -> !name.equals(host.self))
        .map(leadership::follower)
        .allMatch(other -> other == newcomer || admission.roundAnsweredBy(other) > admission.round);
  }
}
