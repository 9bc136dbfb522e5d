package dev.fermata.replication;

import static java.util.stream.Collectors.toSet;

import dev.fermata.replication.disk.LogEnds;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.microraft.Engine;
import dev.fermata.replication.microraft.RaftMessages;
import dev.fermata.replication.schema.Candidacy;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.schema.Point;
import dev.fermata.replication.schema.Proxy;
import dev.fermata.replication.schema.Standing;
import dev.fermata.replication.schema.Vote;
import dev.fermata.replication.store.DurableLog;
import dev.fermata.replication.store.StateStore;
import dev.fermata.replication.store.Tombstones;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Filters votes and pre-votes. The votes that a candidate receives are withheld from MicroRaft
 * until they are enough to elect it.
 *
 * <p>Invariant: a candidate wins only with a majority's votes, among which the proven voters and
 * their proxies are enough as {@linkplain Quorums witnesses}; or if the vote is unanimous, and the
 * group is known not to have moved to other members since. Pre-voting is from Ongaro's dissertation
 * on Raft.
 */
final class ElectionGuard {
  private record EarlyRequest(String candidate, Envelope request, long arrivedAt) {}

  private final Guard guard;
  private final Host host;
  private final DurableLog log;
  private final Engine engine;
  private final Map<String, Envelope> granted = new LinkedHashMap<>();
  private final Set<String> unanswered = new LinkedHashSet<>();

  private final Map<String, Envelope> grantingNonVoters = new HashMap<>();

  /** For each peer, how many campaigns had begun when it last answered one. */
  private final Map<String, Long> heardIn = new HashMap<>();

  private long campaigns;

  /** The peers whose last answer to a campaign was not given as a proven replica. */
  private final Set<String> inDoubt = new LinkedHashSet<>();

  private @Nullable RaftMessage campaign;
  private long beganAt;
  private long askedAt;

  /**
   * The start id of the candidate that last got this replica's vote. No other start gets it again.
   */
  private long votedForStart;

  /** The commit index at which an operator declared this disk trusted, or 0. */
  private long trustedAtCommit;

  private long campaignRound;
  private long campaignsFrom;
  private boolean refused;
  private boolean yielding;

  /** The voter that should win the next election, or "". The others let it ask first. */
  private String successor = "";

  private long defersUntil;

  /**
   * Until when the successor wins a tie. Voters with different views may name different ones, and
   * would otherwise give way to each other for ever.
   */
  private long successorCountsUntil;

  /** The last request for a pre-vote that came while this replica still had a leader. */
  private @Nullable EarlyRequest early;

  ElectionGuard(Guard guard) {
    this.guard = guard;
    host = guard.host;
    log = guard.log;
    engine = guard.engine;
  }

  void holdBack(long millis) {
    campaignsFrom = host.now() + millis;
  }

  void nameSuccessor(String node) {
    successor = node;
  }

  /**
   * Acts as if the leader had timed out. A candidate that missed it a moment earlier was refused,
   * and is answered again. Otherwise the last node to notice a death would win every election.
   */
  void giveUpOnLeader() {
    successorCountsUntil = host.now() + 2 * host.timings.raft().resendMillis;
    if (!successor.isEmpty() && !successor.equals(host.self)) {
      defersUntil = host.now() + host.timings.raft().resendMillis;
    }
    engine.timeOutLeader();
    EarlyRequest refusedOne = early;
    early = null;
    if (refusedOne != null
        && host.now() - refusedOne.arrivedAt < host.timings.raft().leaderTimeoutMillis) {
      guard.receive(refusedOne.candidate, refusedOne.request);
    }
  }

  void trustDisk() {
    trustedAtCommit = engine.commit();
  }

  boolean wasEverTrusted() {
    return trustedAtCommit > 0;
  }

  private boolean isTrusted() {
    return trustedAtCommit == engine.commit()
        || (wasEverTrusted() && !host.enforces(Rule.TRUST_IS_SPENT));
  }

  /** Sends MicroRaft's request for a vote or a pre-vote. All voters get the same request object. */
  void ask(String voter, RaftMessage request) {
    if (request != campaign) {
      begin(request);
      nonVotersToHear().forEach(other -> ask(other, request));
    }
    if (host.now() < campaignsFrom
        || (!engine.isVoter() && host.enforces(Rule.ONLY_VOTERS_STAND))) {
      return;
    }
    var candidacy = log.end().toBuilder();
    if (predatesTombstone(candidacy.build())) {
      return;
    }
    unanswered.add(voter);
    askedAt = host.now();
    if (request instanceof PreVoteRequest && host.now() < defersUntil) {
      return; // It is sent when it is due to be repeated.
    }
    var envelope = guard.envelopes.envelope(request.getTerm()).setFences(log.fences());
    if (request instanceof VoteRequest vote) {
      envelope.setVoteRequest(candidacy.setSticky(vote.isSticky()));
    } else {
      envelope.setPreVoteRequest(candidacy);
    }
    guard.envelopes.sendWhenDurable(voter, envelope);
  }

  /**
   * Starts a new campaign. Late answers to an earlier pre-vote for the same term still count, since
   * a pre-vote binds nobody.
   */
  private void begin(RaftMessage request) {
    boolean again =
        request instanceof PreVoteRequest
            && campaign instanceof PreVoteRequest last
            && last.getTerm() == request.getTerm();
    campaignRound =
        again ? Math.min(campaignRound, guard.envelopes.round()) : guard.envelopes.round();
    campaign = request;
    beganAt = host.now();
    granted.clear();
    grantingNonVoters.clear();
    campaigns++;
    unanswered.clear();
    refused = false;
    if (request instanceof VoteRequest
        && !log.isProven()
        && host.enforces(Rule.CANDIDATE_TAKES_AN_INCARNATION)) {
      guard.incarnations.renew(request.getTerm());
    }
  }

  /** The members whose votes make an election unanimous, including this replica. */
  Stream<String> unanimityMembers() {
    return Stream.concat(guard.quorums.votersForUnanimity().stream(), nonVotersToHear());
  }

  private Stream<String> nonVotersToHear() {
    return Stream.concat(learnersToHear().stream(), leavers().stream());
  }

  /**
   * The learners that must agree too. A learner whose promotion this replica missed refuses, and
   * campaigns itself.
   */
  private List<String> learnersToHear() {
    return mayMissAQuorum() && host.enforces(Rule.EVEN_UNANIMITY_HEARS_LEARNERS)
        ? engine.members().getLearnersList()
        : List.of();
  }

  /** Removed voters that must still agree, because their removal is not known to be committed. */
  List<String> leavers() {
    if (engine.areMembersCommitted()
        || !mayMissAQuorum()
        || !host.enforces(Rule.EVEN_UNANIMITY_HEARS_LEAVERS)) {
      return List.of();
    }
    return guard.owner.applied().getMembers().getVotersList().stream()
        .filter(voter -> !engine.isMember(voter))
        .toList();
  }

  /**
   * Whether a unanimous vote could miss a commit. If an even group has gained a voter unknown to
   * this replica, a quorum of the larger group may overlap this one only in damaged disks.
   */
  private boolean mayMissAQuorum() {
    return engine.voters().size() % 2 == 0 && !isTrusted();
  }

  /**
   * Whether this candidate's election is held open, since a store may be slower than its timeout.
   */
  boolean awaitsTheStore() {
    return campaign instanceof VoteRequest
        && host.now() - beganAt < host.timings.raft().tokenStoreMillis
        && guard.stopTokens.stored.isAnswerDue();
  }

  void tick(boolean storeHasAnswered) {
    var request = campaign;
    if (request == null) {
      return;
    }
    int from = request.getTerm() - (request instanceof PreVoteRequest ? 1 : 0);
    if (engine.leader() != null || from != log.term()) {
      campaign = null;
    } else if (storeHasAnswered && campaignRound != Long.MAX_VALUE) {
      countVotes(request instanceof VoteRequest);
    } else if (host.now() - askedAt >= host.timings.raft().resendMillis && log.isTermDurable()) {
      List.copyOf(unanswered).forEach(voter -> ask(voter, request));
    }
  }

  void onRequest(String candidate, Envelope request) {
    boolean binding = request.hasVoteRequest();
    int term = request.getTerm();
    boolean voted = binding && term == log.term() && !log.vote().isEmpty();
    if (voted && request.getStart() != votedForStart && host.enforces(Rule.VOTE_ONCE)) {
      return;
    }
    Candidacy candidacy = binding ? request.getVoteRequest() : request.getPreVoteRequest();
    if (predatesTombstone(candidacy) || (!binding && awaitsTheStore())) {
      return;
    }
    if (!binding && engine.leader() != null) {
      early = new EarlyRequest(candidate, request, host.now());
    } else if (!binding && campaign instanceof PreVoteRequest) {
      avoidSplitVote(candidate, candidacy);
    }
    yielding = yieldsTo(candidacy);
    if (yielding) {
      candidacy = candidacy.toBuilder().setLast(log.last()).setLastTerm(log.lastTerm()).build();
    }
    engine.deliver(
        binding
            ? RaftMessages.voteRequest(candidate, term, candidacy)
            : RaftMessages.preVoteRequest(candidate, term, candidacy));
    yielding = false;
  }

  private boolean predatesTombstone(Candidacy candidate) {
    return Tombstones.forbid(log.tombstone(), candidate) && host.enforces(Rule.RETURNER_REMEMBERS);
  }

  /**
   * Avoids a split vote between two pre-candidates, which is likely since followers detect a dead
   * leader at nearly the same time. The better log goes first, then the named successor, and then
   * the lower node name.
   */
  private void avoidSplitVote(String rival, Candidacy candidacy) {
    if (LogEnds.isBehind(candidacy, log.lastTerm(), log.last())) {
      if (refused || host.now() < defersUntil) {
        defersUntil = 0;
        engine.retryElection();
      }
    } else if (winsATie(rival)) {
      campaignRound = Long.MAX_VALUE;
    }
  }

  private boolean winsATie(String rival) {
    String first = host.now() < successorCountsUntil ? successor : "";
    return rival.equals(first) || (!host.self.equals(first) && rival.compareTo(host.self) < 0);
  }

  /**
   * Whether this learner votes for a candidate whose log is behind its own. A learner is asked when
   * the candidate's log has its promotion. It then votes as an unproven replica, and never for a
   * candidate that lacks an entry known to be committed.
   */
  private boolean yieldsTo(Candidacy candidate) {
    Point applied = guard.owner.applied();
    return !engine.isVoter()
        && LogEnds.isBehind(candidate, log.lastTerm(), log.last())
        && !LogEnds.isBehind(candidate, applied.getTerm(), applied.getIndex())
        && host.enforces(Rule.LEARNER_YIELDS);
  }

  /** Sends MicroRaft's answer to a request for a vote or a pre-vote. */
  void answer(String candidate, Envelope request, RaftMessage answer) {
    var envelope = guard.envelopes.answer(request, answer.getTerm()).setFences(log.fences());

    Candidacy candidacy =
        request.hasVoteRequest() ? request.getVoteRequest() : request.getPreVoteRequest();
    if (log.isProven() && (yielding || !guard.owner.proof().countsFor(candidacy))) {
      envelope.setStanding(Standing.UNPROVEN);
    }
    var verdict = Vote.newBuilder().setAwaitsLastMove(guard.owner.proof().awaitsTheLastMove());
    if (answer instanceof VoteResponse vote) {
      votedForStart = vote.isGranted() ? request.getStart() : votedForStart;
      envelope.setVote(verdict.setGranted(vote.isGranted()));
    } else {
      envelope.setPreVote(verdict.setGranted(((PreVoteResponse) answer).isGranted()));
    }
    guard.envelopes.sendWhenDurable(candidate, envelope);
  }

  void onVote(String voter, Envelope vote) {
    heardIn.put(voter, campaigns);
    if (vote.getAnswersRound() > campaignRound) {
      unanswered.remove(voter);
    }
    if (vote.getStanding() == Standing.PROVEN) {
      inDoubt.remove(voter);
    } else {
      inDoubt.add(voter);
    }
    if (vote.getVote().getGranted() || vote.getPreVote().getGranted()) {
      onGranted(voter, vote);
    } else if (vote.hasVote()) {
      deliver(voter, vote, false);
    } else if (vote.getTerm() > log.term() + 1 && host.enforces(Rule.LEARN_TERM_FROM_PRE_VOTE)) {
      // Makes MicroRaft adopt the higher term, by a vote request with an empty log that it will
      // refuse.
      engine.deliver(
          RaftMessages.voteRequest(voter, vote.getTerm(), Candidacy.getDefaultInstance()));
    } else {
      refused = true;
    }
  }

  private void onGranted(String voter, Envelope vote) {
    if (vote.getAnswersStart() != guard.envelopes.start
        || vote.getAnswersRound() <= campaignRound
        || engine.leader() != null
        || !(engine.isMember(voter) || leavers().contains(voter))) {
      return;
    }
    if (engine.voters().contains(voter)) {
      granted.put(voter, vote);
    } else {
      grantingNonVoters.put(voter, vote);
    }
    countVotes(vote.hasVote());
  }

  private void countVotes(boolean binding) {
    if (host.enforces(Rule.FENCED_VOTES_ARE_DISCARDED)) {
      granted.entrySet().removeIf(it -> guard.incarnations.isFenced(it.getKey(), it.getValue()));
    }
    if (isWitnessed(binding) || (isUnanimous() && !isMostlyLost() && hasNotMovedSince())) {
      new LinkedHashMap<>(granted).forEach((name, held) -> deliver(name, held, true));
    } else if (hasMajority()) {
      Set<String> proven = provenVoters(binding);
      guard.quorums.seekVerdictFor(
          proven, engine.voters().stream().filter(this::hasGranted).collect(toSet()));
      engine.voters().stream()
          .filter(voter -> !hasGranted(voter) && !proven.contains(voter))
          .forEach(voter -> guard.stopTokens.stored.askForVote(voter, binding));
    }
  }

  /**
   * Members that have left could return on old disks, and be unanimous among themselves. The token
   * store knows whether they are, and without one it usually takes an operator's word.
   */
  private boolean hasNotMovedSince() {
    if (isTrusted() || !host.enforces(Rule.UNANIMITY_ASKS_FOR_THE_LAST_MOVE)) {
      return true;
    }
    if (host.tokenStore() == null) {
      return membersThatMayHaveForgotten() <= 1;
    }
    var starts = new HashSet<>(Set.of(guard.envelopes.start));
    granted.values().forEach(vote -> starts.add(vote.getStart()));
    grantingNonVoters.values().forEach(vote -> starts.add(vote.getStart()));
    return guard.lastMove.allows(starts)
        || (guard.lastMove.isUnknown() && membersThatMayHaveForgotten() <= 1);
  }

  /**
   * Counts the unproven members that can have voted. It takes two to move a group, so a single one
   * has not done that behind the backs of the others. This lets a group that is down to two voters
   * during a rebuild survive the loss of one disk.
   */
  private long membersThatMayHaveForgotten() {
    return unanimityMembers()
        .filter(member -> !votedAsProven(member) && !hasNeverBeenProven(member))
        .count();
  }

  private boolean isProvenForItself() {
    return guard.owner.proof().countsFor(log.end());
  }

  private boolean votedAsProven(String member) {
    Envelope vote = granted.getOrDefault(member, grantingNonVoters.get(member));
    return vote == null ? isProvenForItself() : vote.getStanding() == Standing.PROVEN;
  }

  /** A learner is promoted only once it is proven, and its admission leaves a fence. */
  private boolean hasNeverBeenProven(String member) {
    return engine.members().getLearnersList().contains(member)
        && log.fenceOf(member) == 0
        && !guard.owner.trust().isInitialMember(member);
  }

  private boolean hasGranted(String voter) {
    return voter.equals(host.self) || granted.containsKey(voter);
  }

  private void deliver(String voter, Envelope vote, boolean isGranted) {
    engine.deliver(
        vote.hasVote()
            ? RaftMessages.vote(voter, vote.getTerm(), isGranted)
            : RaftMessages.preVote(voter, vote.getTerm(), isGranted));
  }

  /**
   * The witnesses show that this log has every commit. An unproven voter adds nothing to that, but
   * the term must be on a majority of disks, or one lost disk could make the group forget it.
   */
  private boolean isWitnessed(boolean binding) {
    return !host.enforces(Rule.UNPROVEN_VOTES_NEED_UNANIMITY)
        || (hasMajority()
            && guard.quorums.storedByNamedPair(voter -> hasGranted(voter) ? 1 : 0) > 0
            && guard.quorums.areWitnesses(provenVoters(binding))
            && !provenVoters(binding).stream().allMatch(this::awaitsTheLastMove));
  }

  /** Witnesses that have all just restarted could be former members. A proxy has asked already. */
  private boolean awaitsTheLastMove(String witness) {
    Envelope vote = granted.get(witness);
    return vote == null
        ? witness.equals(host.self) && guard.owner.proof().awaitsTheLastMove()
        : vote.getVote().getAwaitsLastMove() || vote.getPreVote().getAwaitsLastMove();
  }

  boolean hasMajority() {
    return granted.size() + 1 >= engine.majority();
  }

  /** Those that have granted the request while proven, themselves or by proxy. */
  private Set<String> provenVoters(boolean binding) {
    var proven = new LinkedHashSet<String>();
    if (isProvenForItself()) {
      proven.add(host.self);
    }
    granted.keySet().stream().filter(this::votedAsProven).forEach(proven::add);
    guard.stopTokens.stored.voting(binding).stream()
        .filter(it -> grants(it, binding))
        .map(Proxy::getNode)
        .forEach(proven::add);
    return proven;
  }

  /** A pre-vote ignores the term, or a candidate that is behind the proxy's would never pass it. */
  private boolean grants(Proxy proxy, boolean binding) {
    return guard.stopTokens.stored.counts(proxy)
        && (!binding || proxy.getTerm() < log.term())
        && !(LogEnds.isBehind(log.end(), proxy.getLastTerm(), proxy.getLast())
            && host.enforces(Rule.PROXY_COMPARES_LOGS));
  }

  private boolean isUnanimous() {
    return missingVoters().isEmpty();
  }

  /**
   * Whether a majority has lost data, so that a commit may have been on lost disks only. There are
   * two exceptions: an initial member that knows of no commit, whose peers missed the bootstrap and
   * never held anything; and a new group, whose bootstrap any replica may have missed.
   */
  boolean isMostlyLost() {
    boolean initialMember =
        log.standing() != Standing.LOST && engine.commit() == StateStore.GENESIS;
    return count(Standing.LOST) >= engine.majority()
        && !initialMember
        && !guard.owner.trust().isNewGroup()
        && !isTrusted()
        && host.enforces(Rule.LOST_MAJORITY_WAITS);
  }

  private long count(Standing standing) {
    long others = granted.values().stream().filter(vote -> vote.getStanding() == standing).count();
    return others + (log.standing() == standing ? 1 : 0);
  }

  /** The members that a unanimous vote needs and that have not granted the latest request. */
  List<String> missingVoters() {
    return unanimityMembers()
        .filter(voter -> !hasGranted(voter))
        .filter(other -> !grantingNonVoters.containsKey(other))
        .toList();
  }

  /**
   * The silent voters, if the others cannot form a proven majority because too many have lost data.
   * Trusting a sound disk does not help then. Only a unanimous vote does.
   */
  List<String> indispensableVoters() {
    var silent = silentVoters();
    long sound = engine.voters().size() - silent.size() - count(Standing.LOST);
    return sound < engine.majority() ? silent : List.of();
  }

  /** Whether a majority answers, but too few of those are proven. */
  boolean lacksOnlyProof() {
    var heard = engine.voters().stream().filter(voter -> !isSilent(voter)).toList();
    long proven =
        heard.stream()
            .filter(
                voter -> voter.equals(host.self) ? isProvenForItself() : !inDoubt.contains(voter))
            .count();
    return heard.size() >= engine.majority() && proven < engine.majority();
  }

  List<String> silentVoters() {
    return engine.voters().stream().filter(this::isSilent).toList();
  }

  /** Nobody has answered a campaign that has just begun, so the previous one counts too. */
  private boolean isSilent(String voter) {
    return unanswered.contains(voter) && heardIn.getOrDefault(voter, -1L) < campaigns - 1;
  }

  /** The votes of the election just won, if every voter gave one; otherwise none. */
  Map<String, Envelope> unanimousVoters() {
    return isUnanimous() && !engine.isLoneVoter() ? granted : Map.of();
  }
}
