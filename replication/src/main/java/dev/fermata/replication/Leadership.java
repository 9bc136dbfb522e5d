package dev.fermata.replication;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toSet;

import dev.fermata.core.port.timing.RaftTimings;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.microraft.Engine;
import dev.fermata.replication.microraft.RaftMessages;
import dev.fermata.replication.schema.Accepted;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.schema.Members;
import dev.fermata.replication.schema.Proxy;
import dev.fermata.replication.schema.Rejected;
import dev.fermata.replication.schema.Signal;
import dev.fermata.replication.schema.Standing;
import dev.fermata.replication.store.DurableLog;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * A replica's state as leader for one term. It decides how much of each follower's answer MicroRaft
 * may count.
 */
final class Leadership {

  /** A flow control number that matches no append, so MicroRaft keeps waiting for its own. */
  private static final long NO_FLOW = -1;

  final int term;

  /** The index of the entry that opens the term. */
  final long firstIndex;

  final ReadIndexQueue readIndexQueue;
  final MembershipChanger membershipChanger;
  final FormatHandover formats;

  private final Guard guard;
  private final Host host;
  private final DurableLog log;
  private final Engine engine;
  private final AppendSender appendSender;
  private final Admissions admissions;
  private final Map<String, FollowerProgress> followers = new LinkedHashMap<>();

  Leadership(Guard guard) {
    this.guard = guard;
    host = guard.host;
    log = guard.log;
    engine = guard.engine;
    term = log.term();
    firstIndex = log.last() + 1;
    appendSender = new AppendSender(guard, this);
    admissions = new Admissions(guard, this);
    readIndexQueue = new ReadIndexQueue(guard, this);
    membershipChanger = new MembershipChanger(guard, this);
    formats = new FormatHandover(guard, this);
    others(engine.members()).forEach(this::follower);
  }

  FollowerProgress follower(String name) {
    FollowerProgress known = followers.get(name);
    if (known == null) {
      known = new FollowerProgress(name, guard.envelopes.round(), host.now());
      followers.put(name, known);
    }
    return known;
  }

  void forget(String name) {
    followers.remove(name);
  }

  private Stream<String> others(Members members) {
    return Stream.concat(members.getVotersList().stream(), members.getLearnersList().stream())
        .filter(name -> !name.equals(host.self));
  }

  List<String> silentMembers() {
    long timeout = host.timings.raft().leaderTimeoutMillis;
    return followers.values().stream()
        .filter(it -> engine.isMember(it.name) && it.silentMillis(host.now()) >= timeout)
        .map(it -> it.name)
        .toList();
  }

  void onUnanimousVote(String voter, Envelope vote) {
    follower(voter).start = vote.getStart();
    follower(voter).admission = new Admission(firstIndex, 0, true);
  }

  void replicate(String to, AppendEntriesRequest append) {
    appendSender.onAppend(follower(to), append);
  }

  void replicate(String to, InstallSnapshotRequest offer) {
    appendSender.onOffer(follower(to), offer);
  }

  /** Sends the entry that was just appended, though earlier ones are still unanswered. */
  void sendAhead() {
    for (FollowerProgress follower : followers.values()) {
      if (engine.isMember(follower.name)) {
        appendSender.sendAhead(follower);
      }
    }
  }

  Envelope.Builder envelopeFor(FollowerProgress follower) {
    return admissions.attach(follower, guard.envelopes.envelope(term));
  }

  /**
   * Sends without waiting for the leader's entries to be durable. Drops the message if the term is
   * not durable yet, which can happen to a sole voter.
   */
  void send(FollowerProgress follower, Envelope.Builder envelope, boolean bulk) {
    if (log.isTermDurable()) {
      follower.sentAtRealMillis = host.loop.millis();
      guard.envelopes.sendNow(follower.name, envelope, bulk);
    }
  }

  void ping(FollowerProgress follower) {
    follower.pingedAt = host.now();
    send(follower, envelopeFor(follower).setPing(Signal.getDefaultInstance()), false);
  }

  /** Has a follower write to its disk, so that it falls silent if that hangs. */
  void testDiskOf(FollowerProgress follower) {
    var ping = envelopeFor(follower).setPing(Signal.getDefaultInstance());
    send(follower, ping.setTestsDisk(true), false);
  }

  void pingIfQuiet(FollowerProgress follower) {
    long now = host.now();
    if ((now - follower.answeredAt >= host.timings.raft().pingAfterMillis
            && now - follower.pingedAt >= RaftTimings.HEARTBEAT_MILLIS)
        || host.loop.millis() - follower.sentAtRealMillis >= host.timings.raft().maxSendGapMillis) {
      ping(follower);
    }
  }

  void tick() {
    for (FollowerProgress follower : followers.values()) {
      if (engine.isMember(follower.name)) {
        pingIfQuiet(follower);
      }
    }
    guard.elections.leavers().forEach(leaver -> pingIfQuiet(follower(leaver)));
    guard.wantedAbove = lowestIndexNeeded();
    turnToTheStore();
    boolean lostQuorum =
        guard.quorums.reachedByWitnesses(byVoter(Long.MAX_VALUE, f -> f.countedAt))
                < host.now() - host.timings.raft().leaderTimeoutMillis
            && host.enforces(Rule.LEADER_NEEDS_PROVEN_MAJORITY);
    if (lostQuorum || (log.isStalled() && !engine.isLoneVoter())) {
      endTerm();
    }
  }

  /**
   * Asks for the proxies of silent voters while another waits for its admission. A proxy commits
   * nothing, so those that are up may also need a verdict.
   */
  private void turnToTheStore() {
    if (host.tokenStore() == null || areAllFollowersUp()) {
      return;
    }
    var voters =
        engine.voters().stream().filter(not(host.self::equals)).map(this::follower).toList();
    var up = voters.stream().filter(voter -> voter.isUp(host)).toList();
    for (FollowerProgress waiting : up) {
      Admission admission = waiting.admission;
      if (!waiting.proven && admission != null) {
        voters.stream()
            .filter(not(up::contains))
            .forEach(
                it ->
                    guard.stopTokens.stored.askToWitness(
                        it.name, admission.round, this::recordProxy));
      }
    }
    if (voters.stream().anyMatch(voter -> voter.proxyRound > 0 && !up.contains(voter))) {
      var names = up.stream().map(voter -> voter.name);
      guard.quorums.seekToCommitWith(Stream.concat(Stream.of(host.self), names).collect(toSet()));
    }
  }

  private boolean areAllFollowersUp() {
    for (String voter : engine.voters()) {
      if (!voter.equals(host.self) && !follower(voter).isUp(host)) {
        return false;
      }
    }
    return true;
  }

  void onReply(String from, Envelope reply) {
    FollowerProgress follower = followers.get(from);
    if (follower == null) {
      return;
    }
    if (reply.getTerm() > term) {
      follower.answeredAt = host.now();
      if (engine.isMember(from)) {
        engine.deliver(RaftMessages.rejected(from, reply.getTerm()));
      }
    } else if (reply.getTerm() == term && recordAnswer(follower, reply) && engine.isMember(from)) {
      boolean proven = reply.getStanding() == Standing.PROVEN;
      if (!reply.hasPong()) {
        follower.onVerdict(reply.getAnswersRound());
      }
      if (reply.hasAccepted()) {
        long index = reply.getAccepted().getIndex();
        admissions.onAccepted(follower, reply);
        acknowledge(follower, proven, index, flowOf(follower, reply.getAccepted()));
      } else if (reply.hasRejected()) {
        follower.pipelineDeadline = 0;
        follower.sentIndex = 0;
        onRejected(follower, proven, reply);
      } else {
        reportMatch(follower, 0, NO_FLOW);
      }
    }
  }

  /**
   * The flow control number to give MicroRaft for an acknowledgement. While the log is pipelined,
   * any progress counts as the answer to the append that MicroRaft is waiting for.
   */
  private long flowOf(FollowerProgress follower, Accepted accepted) {
    if (!appendSender.isAhead(follower) || accepted.getIndex() <= follower.heldIndex) {
      return accepted.getFlow();
    }
    if (accepted.getIndex() < follower.sentIndex) {
      appendSender.restartPipelineTimeout(follower);
    } else {
      follower.pipelineDeadline = 0;
    }
    return follower.flow;
  }

  /** Records a follower's answer. Returns false if it is to or from an earlier start. */
  private boolean recordAnswer(FollowerProgress follower, Envelope reply) {
    long round = reply.getAnswersRound();
    boolean latest = round > follower.answeredRound;
    if (reply.getAnswersStart() != guard.envelopes.start
        || round <= follower.firstRound
        || (reply.getStart() != follower.start && !latest)) {
      return false;
    }
    if (reply.getStart() != follower.start) {
      follower.start = reply.getStart();
      follower.admission = null;
      follower.heldIndex = 0;
      follower.storedRound = 0;
      follower.testedRound = 0;
    }
    follower.format = reply.getFormat();
    if (reply.getDiskWorks()) {
      follower.testedRound = Math.max(follower.testedRound, round);
    }
    if (!reply.getFencesUnsynced()) {
      follower.storedRound = Math.max(follower.storedRound, round);
    }
    boolean proven = reply.getStanding() == Standing.PROVEN;
    if (latest) {
      follower.answeredRound = round;
      follower.proven = proven;
      follower.repairing = reply.getRepairing();
      if (reply.hasRoomBytes()) {
        follower.roomBytes = reply.getRoomBytes();
      }
    }
    if (!proven && follower.admission == null) {
      follower.admission = new Admission(log.last(), guard.envelopes.round(), false);
    }
    if (proven || !host.enforces(Rule.UNPROVEN_DOES_NOT_CONFIRM)) {
      follower.confirmedRound = Math.max(follower.confirmedRound, round);
    }
    if (proven || (follower.admission != null && follower.admission.unanimous && hearsAll())) {
      follower.countedAt = host.now();
    }
    follower.answeredAt = host.now();
    return true;
  }

  /**
   * An admission after a unanimous vote needs all who voted. Without one, this term is of no use.
   */
  private boolean hearsAll() {
    return guard.elections.unanimityMembers().noneMatch(silentMembers()::contains);
  }

  /** Notes that a stopped voter has answered this round, through the token store. */
  private void recordProxy(Proxy proxy, long round) {
    if (proxy.getTerm() <= term) {
      FollowerProgress stopped = follower(proxy.getNode());
      stopped.proxyRound = Math.max(stopped.proxyRound, round);
      stopped.countedAt = host.now();
    }
  }

  private void onRejected(FollowerProgress follower, boolean proven, Envelope reply) {
    Rejected rejected = reply.getRejected();
    boolean forgot =
        rejected.getPriorIndex() <= follower.matchIndex
            && reply.getAnswersRound() > follower.matchRound;
    if (forgot && host.enforces(Rule.NEW_TERM_AFTER_ROLLBACK)) {
      endTerm();
    } else if (rejected.getCommit() > follower.matchIndex
        && host.enforces(Rule.SKIP_TO_COMMIT_INDEX)) {
      // What a follower knows to be committed matches every later leader's log.
      acknowledge(follower, proven, rejected.getCommit(), rejected.getFlow());
    } else {
      reportMatch(follower, 0, NO_FLOW);
    }
  }

  /**
   * Passes an acknowledgement to MicroRaft, lowered to the index that may count towards a commit.
   */
  private void acknowledge(FollowerProgress follower, boolean proven, long index, long flow) {
    if (index > log.last()) {
      return; // Possible only if an operator has trusted the wrong disk.
    }
    follower.heldIndex = Math.max(follower.heldIndex, index);
    if (proven || !host.enforces(Rule.UNPROVEN_DOES_NOT_COMMIT)) {
      follower.provenIndex = Math.max(follower.provenIndex, index);
      reportMatch(follower, isWithheld(follower) ? Math.min(index, heldByQuorum()) : index, flow);
      if (guard.admitsByMajority()) {
        releaseWithheld();
      }
    } else {
      reportMatch(follower, Math.min(index, harmlessIndex()), flow);
    }
  }

  /** Passes on the acknowledgements that a sync or a later answer has made part of a quorum. */
  void releaseWithheld() {
    for (String voter : engine.voters()) {
      FollowerProgress follower = followers.get(voter);
      if (follower != null && follower.provenIndex > follower.matchIndex && isWithheld(follower)) {
        long index = Math.min(follower.provenIndex, heldByQuorum());
        if (index > follower.matchIndex) {
          reportMatch(follower, index, NO_FLOW);
        }
      }
    }
  }

  private void reportMatch(FollowerProgress follower, long index, long flow) {
    if (index > follower.matchIndex) {
      follower.matchIndex = index;
      follower.matchRound = guard.envelopes.round();
    }
    engine.deliver(RaftMessages.accepted(follower.name, term, index, flow));
  }

  /** Whether MicroRaft would commit too early with this follower: on half, or with absentees. */
  private boolean isWithheld(FollowerProgress follower) {
    return (engine.voters().size() % 2 == 0 && host.enforces(Rule.TRUE_MAJORITY_WHEN_EVEN))
        || guard.quorums.isAbsentee(follower.name)
        || guard.quorums.isAbsentee(host.self);
  }

  private long heldByQuorum() {
    return Math.max(
        harmlessIndex(),
        guard.quorums.reachedByQuorum(byVoter(log.durableIndex(), f -> f.provenIndex)));
  }

  /**
   * The highest index whose acknowledgement commits nothing: it is committed, or of an earlier
   * term.
   */
  private long harmlessIndex() {
    return Math.max(engine.commit(), firstIndex - 1);
  }

  /** A value for each voter: the leader's own, and one from each follower's progress. */
  ToLongFunction<String> byVoter(long own, ToLongFunction<FollowerProgress> value) {
    return voter -> voter.equals(host.self) ? own : value.applyAsLong(follower(voter));
  }

  /** Whether a majority of the voters is up and sound now, and has reached this index. */
  boolean majorityHolds(long index) {
    long own = guard.owner.isRepairing() ? 0 : log.last();
    return guard.quorums.reachedByMajority(byVoter(own, it -> it.isSound(host) ? it.heldIndex : 0))
        >= index;
  }

  boolean wasHandedOver() {
    return guard.toldToTakeOverIn == term - 1;
  }

  /** Where a silent voter will be left out, that is awaited: only then can the others reboot. */
  boolean areVotersProvenExcept(List<String> lost) {
    boolean leavesOut = engine.voters().size() == 3 && host.tokenStore() != null;
    List<String> excused =
        leavesOut ? lost.stream().filter(guard.quorums::isAbsentee).toList() : lost;
    return engine.voters().stream()
        .allMatch(
            name -> name.equals(host.self) || excused.contains(name) || follower(name).proven);
  }

  /** The voters that are up, and have no room for this much state, or for what the leader has. */
  List<String> votersWithoutRoomFor(long bytes) {
    long needed = Math.max(bytes, host.disk.stateBytes(guard.group));
    return engine.voters().stream()
        .filter(
            name ->
                name.equals(host.self)
                    ? guard.owner.filling().roomBytes() < needed
                    : follower(name).isUp(host) && follower(name).roomBytes < needed)
        .toList();
  }

  long replicationLag() {
    long commit = engine.commit();
    return commit
        - others(engine.members())
            .mapToLong(name -> follower(name).heldIndex)
            .filter(held -> held > 0)
            .reduce(commit, Math::min);
  }

  /** The followers that are up, and have the log as far as this index. */
  Stream<String> holdersOf(long index) {
    return followers.values().stream()
        .filter(follower -> follower.isUp(host) && follower.heldIndex >= index)
        .map(follower -> follower.name);
  }

  /**
   * The index above which some follower needs the log. A follower that has not reported its match
   * index may need all of it. So may a follower that is below the log's floor and answers, because
   * it is copying a state, perhaps from an earlier leader.
   *
   * <p>A log that outgrows the state is kept only for a follower that catches up from a copy.
   * Another copy would take as long as that one, and the log would outgrow it again for as long as
   * the load lasts. The disk's budget overrules all of this.
   */
  private long lowestIndexNeeded() {
    long lowest = Long.MAX_VALUE;
    long patience = formats.isTrial() ? Long.MAX_VALUE : host.settings.absenceMillis();
    boolean tooLong = log.outgrowsTheState();
    for (FollowerProgress follower : followers.values()) {
      follower.catchesUpFromCopy =
          follower.silentMillis(host.now()) < host.timings.raft().leaderTimeoutMillis
              && (follower.matchIndex < log.floor() || (follower.catchesUpFromCopy && tooLong));
      boolean usesLog =
          follower.matchIndex == 0 || follower.matchIndex >= log.floor() || follower.isUp(host);
      if ((tooLong ? follower.catchesUpFromCopy : usesLog)
          && follower.silentMillis(host.now()) < patience) {
        lowest = Math.min(lowest, Math.max(follower.matchIndex, log.floor()));
      }
    }
    return lowest;
  }

  void endTerm() {
    endTermsUpTo(term);
  }

  /** Makes MicroRaft step down, by giving it a rejection from the term after this one. */
  void endTermsUpTo(int last) {
    engine.deliver(RaftMessages.rejected(host.self, last + 1));
  }
}
