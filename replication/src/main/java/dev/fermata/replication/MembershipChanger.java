package dev.fermata.replication;

import static io.microraft.MembershipChangeMode.ADD_LEARNER;
import static io.microraft.MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
import static io.microraft.MembershipChangeMode.REMOVE_MEMBER;

import dev.fermata.core.port.Formats;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.ReplicaEvent;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.microraft.Engine;
import dev.fermata.replication.schema.Candidacy;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.Survivors;
import dev.fermata.replication.store.DurableLog;
import io.microraft.MembershipChangeMode;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes a group's members, one at a time as in Ongaro's dissertation on Raft, and transfers
 * leadership. A new member is a learner until it is proven. A leader never removes itself: it hands
 * over the lead, and its successor removes it.
 *
 * <p>Invariant: two successive sets of voters differ by at most one, so their majorities overlap.
 */
final class MembershipChanger {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipChanger.class);

  /** MicroRaft's own limit. */
  private static final int MAX_LEARNERS = 2;

  /** A replica that lacks no more entries than this has caught up. */
  private static final int NEAR_ENTRIES = 64;

  private record Step(String member, MembershipChangeMode mode) {}

  private final Guard guard;
  private final Leadership leadership;
  private final Host host;
  private final Engine engine;
  private List<String> target = List.of();
  private long plannedAt;

  /** Whether a voter has been reported as down since survivors were last considered. */
  private boolean missesAVoter;

  private @Nullable String transferTarget;
  private boolean targetTold;
  private long handOverUntil;

  /** The round after which members were last pinged before a drop; and below, when that expires. */
  private long checkRound;

  private long checkExpiresAt;

  MembershipChanger(Guard guard, Leadership leadership) {
    this.guard = guard;
    this.leadership = leadership;
    host = guard.host;
    engine = guard.engine;
  }

  void moveTo(List<String> voters) {
    target = List.copyOf(voters);
  }

  /** A voter that still answers may have a disk that hangs. A test of that disk silences it. */
  void noteDown(String voter) {
    if (!mayNameSurvivors() || !engine.voters().contains(voter) || voter.equals(host.self)) {
      return;
    }
    if (isGone(voter)) {
      missesAVoter |= goneVoters().size() == engine.voters().size() - engine.majority();
    } else {
      leadership.testDiskOf(leadership.follower(voter));
    }
  }

  void handOver(String node) {
    if (transferTarget == null
        && !node.equals(host.self)
        && engine.voters().contains(node)
        && isFit(node)
        && leadership.formats.mayLead(node)) {
      transferTarget = node;
      targetTold = false;
      handOverUntil = host.now() + host.timings.raft().handOverMillis;
    }
  }

  /** Whether a member is to stay, as far as this leader has been told, and is not long gone. */
  boolean isExpected(String member) {
    return member.equals(host.self)
        || ((target.isEmpty() || target.contains(member)) && !isLongGone(member));
  }

  boolean isIdle() {
    return transferTarget == null && target.isEmpty() && !missesAVoter && !hasAbsenteeReturned();
  }

  boolean isHandingOver() {
    return transferTarget != null;
  }

  /**
   * Takes the next step, and returns whether new commands must wait. The whole log must be
   * committed.
   */
  boolean act() {
    if (transferTarget != null) {
      return continueHandOver(leadership.follower(transferTarget));
    }
    if (plannedAt == host.now()) {
      return false;
    }
    plannedAt = host.now();
    if (changeSurvivors()) {
      return true;
    }
    if (target.isEmpty() || !couldCommit()) {
      return false;
    }
    Optional<Step> step = dropLearner().or(this::promote).or(this::addLearner).or(this::dropVoter);
    if (step.isPresent()) {
      take(step.get());
    } else if (engine.voters().containsAll(target) && !target.contains(host.self)) {
      target.forEach(this::handOver);
    } else if (engine.voters().containsAll(target)
        && target.containsAll(engine.voters())
        && host.now() >= checkExpiresAt) {
      target = List.of();
    }
    return step.isPresent();
  }

  /**
   * Tells the successor to campaign once it holds the whole log. MicroRaft's own transfer is not
   * used, because it polls slowly and hangs after a change of members.
   */
  private boolean continueHandOver(FollowerProgress successor) {
    DurableLog log = guard.log;
    if (host.now() >= handOverUntil) {
      transferTarget = null;
    } else if (!targetTold && successor.provenIndex == log.last()) {
      targetTold = true;
      var candidacy = Candidacy.newBuilder().setLast(log.last()).setLastTerm(log.lastTerm());
      leadership.send(successor, leadership.envelopeFor(successor).setTakeOver(candidacy), false);
    }
    return transferTarget != null;
  }

  /** A leader may rest on a proxy. No admission passes a change that is not committed. */
  private boolean couldCommit() {
    return guard.quorums.reachedByQuorum(it -> it.equals(host.self) || isProvenAndUp(it) ? 1 : 0)
        > 0;
  }

  private void take(Step step) {
    if (step.mode != ADD_OR_PROMOTE_TO_FOLLOWER) {
      leadership.forget(step.member);
    }
    if (step.mode == ADD_LEARNER) {
      leadership.follower(step.member);
    }
    checkExpiresAt = 0;
    engine.changeMembers(step.member, step.mode);
    host.count(ReplicaEvent.MEMBERS_CHANGED);
    LOG.info(
        "Group {}: the voters become {}, and the learners {}",
        guard.group,
        engine.voters(),
        learners());
  }

  /** Names the bare majority that is left, or ends that, and returns whether it did either. */
  private boolean changeSurvivors() {
    boolean reportedDown = missesAVoter;
    missesAVoter = false;
    if (hasAbsenteeReturned()) {
      LOG.info("Group {}: a voter has returned, so any majority is a quorum again", guard.group);
      appendSurvivors(Survivors.newBuilder().setId(host.uniqueNumber()));
      return true;
    }
    Survivors named = guard.quorums.survivors();
    // Any candidate may have asked for a verdict. A new naming leaves both open again.
    if (named.getVotersCount() > 0
        && (named.getIndex() < leadership.firstIndex || guard.quorums.isNamingJudged())) {
      return nameSurvivors(named.getVotersList());
    }
    if (!reportedDown || !mayNameSurvivors()) {
      return false;
    }
    List<String> gone = goneVoters();
    var left = engine.voters().stream().filter(voter -> !gone.contains(voter)).toList();
    if (left.size() != engine.majority()
        || !haveJustAnswered(left.stream())
        || !nameSurvivors(left)) {
      return false;
    }
    LOG.warn(
        "Group {}: {} have stayed away. Until one is back, a quorum takes two of {}, so that one"
            + " of those can reboot",
        guard.group,
        gone,
        left);
    host.count(ReplicaEvent.SURVIVORS_NAMED);
    return true;
  }

  private boolean mayNameSurvivors() {
    return host.tokenStore() != null
        && (engine.voters().size() == 3 || engine.voters().size() == 5)
        && guard.quorums.survivors().getVotersCount() == 0;
  }

  private List<String> goneVoters() {
    return engine.voters().stream().filter(it -> !it.equals(host.self) && isGone(it)).toList();
  }

  /** It must be proven, since until then the group may need two survivors alone to admit it. */
  private boolean hasAbsenteeReturned() {
    List<String> survivors = guard.quorums.survivors().getVotersList();
    return !survivors.isEmpty()
        && engine.voters().stream()
            .filter(voter -> !survivors.contains(voter))
            .anyMatch(voter -> voter.equals(host.self) || isProvenAndUp(voter));
  }

  private boolean isProvenAndUp(String node) {
    FollowerProgress follower = leadership.follower(node);
    return follower.proven && follower.isUp(host);
  }

  private boolean nameSurvivors(List<String> voters) {
    OptionalLong id = guard.quorums.verdicts.takeNamingId();
    var naming = Survivors.newBuilder().addAllVoters(voters).setRegistered(true);
    id.ifPresent(it -> appendSurvivors(naming.setId(it)));
    return id.isPresent();
  }

  private void appendSurvivors(Survivors.Builder naming) {

    checkExpiresAt = 0;
    engine.append(Entry.newBuilder().setSurvivors(naming.setIndex(guard.log.last() + 1)));
  }

  private Optional<Step> dropLearner() {
    return learners().stream()
        .filter(learner -> !target.contains(learner) || isInTheWay(learner))
        .findFirst()
        .map(learner -> new Step(learner, REMOVE_MEMBER));
  }

  /**
   * Whether a silent learner blocks an admission, or the unanimous vote that two voters may need.
   */
  private boolean isInTheWay(String learner) {
    return (isGone(learner) && someVoterWaits())
        || (isLongGone(learner) && engine.voters().size() == 2);
  }

  private Optional<Step> promote() {
    return learners().stream()
        .filter(learner -> (canVote(learner) || mayVoteAtOnce(learner)) && suitsRelease(learner))
        .filter(_ -> mayGrow())
        .findFirst()
        .map(learner -> new Step(learner, ADD_OR_PROMOTE_TO_FOLLOWER));
  }

  /**
   * Whether a learner need not catch up first, because its disk is proven. A group of two needs two
   * votes either way, and with a third voter it survives a loss.
   */
  private boolean mayVoteAtOnce(String learner) {
    FollowerProgress follower = leadership.follower(learner);
    return engine.voters().size() == 2
        && follower.proven
        && (follower.isSound(host) || (follower.isUp(host) && isOutdated(learner)));
  }

  /**
   * A node of an earlier release may become a voter only if most voters will still be of the
   * group's release. Otherwise the loss of one could leave nobody to lead.
   */
  private boolean suitsRelease(String learner) {
    return !isOutdated(learner)
        || 2 * target.stream().filter(this::isOutdated).count() < target.size();
  }

  /** Such a node stores the log and votes, but it has no state, and says that it is repairing. */
  private boolean isOutdated(String node) {
    return !node.equals(host.self)
        && Formats.named(leadership.follower(node).format) < guard.owner.format();
  }

  /**
   * A fifth voter is added only once all who stay know of the fourth. Five voters must survive two
   * old disks, which would be a majority to a member that still counts three.
   */
  private boolean mayGrow() {
    return engine.voters().size() != 4
        || !host.enforces(Rule.FIFTH_VOTER_WAITS_FOR_ALL)
        || othersWhoStay().allMatch(voter -> voter.heldIndex >= engine.members().getIndex());
  }

  /** Adds a learner, but only a node that answers, since a silent member blocks all admissions. */
  private Optional<Step> addLearner() {
    for (String node : target) {
      if (!engine.isMember(node) && learners().size() < MAX_LEARNERS) {
        FollowerProgress candidate = leadership.follower(node);
        if (candidate.isUp(host)) {
          return Optional.of(new Step(node, ADD_LEARNER));
        }
        leadership.pingIfQuiet(candidate);
      }
    }
    return Optional.empty();
  }

  /**
   * Removes a voter after its replacement has been promoted. One that is down and in the way is
   * removed earlier, while all remaining voters are up.
   */
  private Optional<Step> dropVoter() {
    boolean replaced = engine.voters().containsAll(target);
    boolean inTheWay = isSilentVoterInTheWay();
    return engine.voters().stream()
        .filter(voter -> !target.contains(voter) && !voter.equals(host.self))
        .filter(voter -> replaced || (inTheWay && isLongGone(voter) && allWhoStayAreUp()))
        .filter(this::keepsMajorityWithout)
        .filter(voter -> replaced || othersHaveJustAnswered(voter))
        .findFirst()
        .map(voter -> new Step(voter, REMOVE_MEMBER));
  }

  /**
   * Where an admission hears everyone, a silent voter blocks a replica that is ready for it.
   * Elsewhere it blocks nothing, and is kept until five are left without it, in case it returns.
   */
  private boolean isSilentVoterInTheWay() {
    if (guard.admitsByMajority()) {
      return engine.voters().size() > 5;
    }
    return someVoterWaits()
        || (!learners().isEmpty()
            && learners().stream().allMatch(it -> isNear(it) && suitsRelease(it)));
  }

  /**
   * Pings the members that stay, and says whether all have answered. A member counts as up for a
   * whole timeout after its death, and a group that drops a voter meanwhile is two voters short.
   */
  private boolean othersHaveJustAnswered(String leaver) {
    return haveJustAnswered(
        target.stream().filter(node -> engine.isMember(node) && !node.equals(leaver)));
  }

  private boolean haveJustAnswered(Stream<String> members) {
    var others = members.filter(it -> !it.equals(host.self)).map(leadership::follower).toList();
    if (host.now() >= checkExpiresAt) {
      checkRound = guard.envelopes.round();
      checkExpiresAt = host.now() + host.timings.raft().leaderTimeoutMillis;
      others.forEach(leadership::ping);
    }
    return others.stream().allMatch(other -> other.answeredRound > checkRound);
  }

  private boolean allWhoStayAreUp() {
    return othersWhoStay().allMatch(voter -> voter.isUp(host));
  }

  private Stream<FollowerProgress> othersWhoStay() {
    return engine.voters().stream()
        .filter(voter -> target.contains(voter) && !voter.equals(host.self))
        .map(leadership::follower);
  }

  private boolean keepsMajorityWithout(String leaver) {
    long fit =
        engine.voters().stream()
            .filter(voter -> !voter.equals(leaver) && (voter.equals(host.self) || canVote(voter)))
            .count();
    return fit > (engine.voters().size() - 1) / 2;
  }

  private boolean someVoterWaits() {
    return engine.voters().stream()
        .filter(voter -> !voter.equals(host.self))
        .map(leadership::follower)
        .anyMatch(voter -> voter.isUp(host) && !voter.proven);
  }

  private List<String> learners() {
    return engine.members().getLearnersList();
  }

  private boolean canVote(String node) {
    return isFit(node) || (isNear(node) && leadership.follower(node).proven && isOutdated(node));
  }

  private boolean isFit(String node) {
    FollowerProgress follower = leadership.follower(node);
    return isNear(node) && follower.proven && !follower.repairing;
  }

  private boolean isNear(String node) {
    FollowerProgress follower = leadership.follower(node);
    long needed = Math.max(leadership.firstIndex, engine.commit() - NEAR_ENTRIES);
    // A follower below the log's floor needs a copy, however few entries it lacks.
    return follower.isUp(host) && follower.heldIndex >= Math.max(needed, guard.log.floor());
  }

  private boolean isGone(String node) {
    return leadership.follower(node).silentMillis(host.now())
        >= 2 * host.timings.raft().leaderTimeoutMillis;
  }

  private boolean isLongGone(String node) {
    return leadership.follower(node).silentMillis(host.now())
        >= host.timings.raft().dropVoterMillis;
  }
}
