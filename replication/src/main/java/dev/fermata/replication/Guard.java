package dev.fermata.replication;

import dev.fermata.core.port.Invariants;
import dev.fermata.core.port.Log;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.microraft.Engine;
import dev.fermata.replication.microraft.RaftMessages;
import dev.fermata.replication.schema.Accepted;
import dev.fermata.replication.schema.Append;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.schema.Point;
import dev.fermata.replication.schema.Rejected;
import dev.fermata.replication.schema.Signal;
import dev.fermata.replication.schema.Standing;
import dev.fermata.replication.store.DurableLog;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Filters all messages between one MicroRaft node and the network. It answers leaders itself,
 * passes votes to the {@link ElectionGuard}, and while this replica leads passes followers' answers
 * to a {@link Leadership}.
 *
 * <p>Raft (Ongaro and Ousterhout) assumes that a disk never loses what it synced. Invariant: a
 * replica whose disk may be old or empty helps to commit nothing until it is proven, and helps to
 * elect a leader only in a unanimous vote, or beside enough proven witnesses: see {@link Quorums}.
 */
final class Guard implements Engine.Listener {
  /** What the guard needs of its replica. */
  interface Owner {
    /**
     * The last entry that the replica has processed as committed. Its state may be further behind.
     */
    Point applied();

    /** The group's format, as of that entry. */
    int format();

    /**
     * The leader has trimmed entries that this replica lacks, so the replica must copy the state.
     *
     * @param floor the leader's log starts above this index
     * @param majorityHoldsFloor whether a majority of the voters holds that index now
     */
    void needsCopyFrom(String leader, long floor, boolean majorityHoldsFloor);

    /** An entry that the log should have could not be read. */
    void onUnreadable(long index);

    /** A later incarnation of this node has replaced this one, so the replica needs a new guard. */
    void onSuperseded();

    /** Replaces the guard, since MicroRaft reads the log's term and vote only when it starts. */
    void restartEngine();

    /**
     * Takes the replica out until its next start, so that it can leave a stop token. Refuses if the
     * guard has been replaced, or a copy is being installed.
     */
    boolean stopsForToken(Guard asking);

    /**
     * Backpressure: whether so much waits for the disk that no entries should be made or accepted.
     */
    boolean isCongested();

    /** Whether the state is damaged, or is a fresh copy that has not caught up with the log. */
    boolean isRepairing();

    /** Call it whenever {@link #lastEntry} may have changed: see {@link Log#watchLastEntry}. */
    void tellWatcher();

    Filling filling();

    DiskProof proof();

    DiskTrust trust();

    /** The current leadership, if any. Ask here, since a replaced guard still has its old one. */
    @Nullable Leadership leadership();
  }

  final Host host;
  final int group;
  final DurableLog log;
  final Owner owner;
  final EnvelopeSender envelopes;
  final Engine engine;
  final ElectionGuard elections;
  final Incarnations incarnations;
  final StopTokens stopTokens;
  final Quorums quorums;
  final LastMove lastMove;

  /** The index above which some member still needs the log, according to the latest leader. */
  long wantedAbove = Long.MAX_VALUE;

  /** Whether the latest leader said that this replica is not a voter. */
  boolean toldNonVoter;

  /** The members whose silence may hold up this replica's admission, as the latest leader said. */
  List<String> unheardByLeader = List.of();

  /** The last term whose leader told this replica to take over. */
  int toldToTakeOverIn = -1;

  /** Whether the log has held all that a leader had committed, since it last knew of no leader. */
  boolean hasCaughtUp;

  private final LastEntries lastEntries;
  private @Nullable Leadership leadership;
  private Envelope handling = Envelope.getDefaultInstance();

  Guard(Host host, int group, DurableLog log, Owner owner) {
    this.host = host;
    this.group = group;
    this.log = log;
    this.owner = owner;
    quorums = new Quorums(this);
    lastEntries = new LastEntries(host.self);
    envelopes = new EnvelopeSender(host, group, log);
    incarnations = new Incarnations(host, group, log, envelopes);
    engine = new Engine(host, group, log, owner.applied(), this);
    elections = new ElectionGuard(this);
    stopTokens = new StopTokens(this);
    lastMove = new LastMove(this);
  }

  /** Null unless MicroRaft is the leader. */
  @Nullable Leadership leadership() {
    if (leadership != null
        && (leadership.term != log.term() || !host.self.equals(engine.leader()))) {
      leadership = null;
    }
    return leadership;
  }

  Log.@Nullable LastEntry lastEntry() {
    if (!log.isProven()
        || log.durableStanding() != Standing.PROVEN
        || !engine.isVoter()
        || quorums.isAbsentee(host.self)) {
      return null;
    }
    return lastEntries.of(log, engine.members(), quorums.survivors());
  }

  void receive(String from, Envelope envelope) {
    incarnations.mergeFences(envelope);
    if (retireIfSuperseded() || envelope.hasSuperseded() || incarnations.refuses(from, envelope)) {
      return;
    }

    log.commandAge.hear(envelope);
    if (envelope.getTestsDisk()) {
      log.testDisk();
    }
    if (envelope.hasAdmit()) {
      incarnations.onAdmit(envelope.getAdmit(), owner.proof());
    }
    handling = envelope;
    int term = envelope.getTerm();
    if ((envelope.hasAppend() || envelope.hasPing()) && term >= log.term()) {
      toldNonVoter = envelope.getToNonVoter();
      unheardByLeader = envelope.getUnheardList();
    }
    switch (envelope.getBodyCase()) {
      case APPEND -> onAppend(from, term, envelope.getAppend());
      // MicroRaft gets a ping as an empty append below its commit index, which it always accepts.
      case PING -> engine.deliver(RaftMessages.append(from, term, Append.getDefaultInstance()));
      case ACCEPTED, REJECTED, PONG -> {
        Leadership leading = leadership();
        if (leading != null) {
          leading.onReply(from, envelope);
        }
      }
      case PRE_VOTE_REQUEST, VOTE_REQUEST -> elections.onRequest(from, envelope);
      case PRE_VOTE, VOTE -> elections.onVote(from, envelope);
      case TAKE_OVER -> {
        toldToTakeOverIn = term;
        elections.holdBack(0);
        engine.deliver(RaftMessages.takeOver(from, term, envelope.getTakeOver()));
      }

      case FETCH, CHUNK, DIFF, WANTS_DIFFS_FROM, SUPERSEDED, BODY_NOT_SET -> {}
    }
    handling = Envelope.getDefaultInstance();
  }

  /** Returns whether a later incarnation is known, and this guard has therefore been replaced. */
  boolean retireIfSuperseded() {
    boolean superseded = incarnations.retireIfSuperseded();
    if (superseded) {
      owner.onSuperseded();
    }
    return superseded;
  }

  private void onAppend(String leader, int term, Append append) {
    wantedAbove = append.hasWantedAbove() ? append.getWantedAbove() : Long.MAX_VALUE;
    engine.deliver(RaftMessages.append(leader, term, append));
  }

  void tick() {
    boolean storeHasAnswered = stopTokens.stored.takeAnswers();
    if (storeHasAnswered && retireIfSuperseded()) {
      return;
    }
    if (!elections.awaitsTheStore()) {
      engine.tick();
    }
    hasCaughtUp &= engine.leader() != null;
    storeHasAnswered |= owner.proof().tick();
    elections.tick(lastMove.tick() || storeHasAnswered);
    Leadership leading = leadership();
    if (leading != null) {
      leading.tick();
    }
    stopTokens.tick(); // Last, since nothing may follow the leaving of a token.
  }

  /**
   * Whether an admission can do without silent members. With fewer than five voters, a majority
   * without the newcomer is all the others in any case.
   */
  boolean admitsByMajority() {
    return engine.voters().size() >= 5;
  }

  /** A replica that is being filled may be a voter in the old part of the log that it has. */
  boolean knowsItVotes() {
    return log.standing() != Standing.LOST && engine.isVoter() && !toldNonVoter;
  }

  boolean isHeldAsLoneVoter() {
    return engine.isLoneVoter()
        && log.standing() == Standing.UNPROVEN
        && owner.trust().holdsLoneVoter();
  }

  @Override
  public boolean mayElectItself() {
    return log.standing() != Standing.LOST && !isHeldAsLoneVoter();
  }

  @Override
  public void onElected() {
    owner.proof().prove(DiskProof.Evidence.ELECTION);
    toldNonVoter = false;
    hasCaughtUp = true;
    leadership = new Leadership(this);
    elections.unanimousVoters().forEach(leadership::onUnanimousVote);
  }

  @Override
  public void onSend(String to, RaftMessage message) {
    switch (message) {
      case AppendEntriesRequest append -> Objects.requireNonNull(leadership).replicate(to, append);
      case InstallSnapshotRequest offer -> Objects.requireNonNull(leadership).replicate(to, offer);
      case AppendEntriesSuccessResponse success -> accept(to, success);
      case AppendEntriesFailureResponse failure -> reject(to, failure);
      case PreVoteRequest _, VoteRequest _ -> elections.ask(to, message);
      case PreVoteResponse _, VoteResponse _ -> elections.answer(to, handling, message);
      default -> throw new Invariants.Broken("MicroRaft was not expected to send " + message);
    }
  }

  private void accept(String leader, AppendEntriesSuccessResponse success) {
    Envelope.Builder answer = envelopes.answer(handling, success.getTerm());
    answer.setRepairing(owner.isRepairing());

    if (!owner.filling().isOver()) {
      answer.setRoomBytes(owner.filling().roomBytes());
    }
    if (handling.hasPing()) {
      answer.setStanding(log.durableStanding()).setPong(Signal.getDefaultInstance());
      // A disk that hangs stores no fence, so the leader must see a silent member, and drop it.
      if (!log.isStalled()) {
        envelopes.sendNow(leader, answer.setFencesUnsynced(!log.areFencesDurable()), false);
      }
      if (handling.getTestsDisk()) {
        envelopes.sendWhenDurable(leader, answer.setDiskWorks(true));
      }
      return;
    }
    hasCaughtUp |= success.getLastLogIndex() >= handling.getAppend().getCommit();
    answer.setDiskWorks(handling.getTestsDisk());
    answer.setAccepted(
        Accepted.newBuilder()
            .setIndex(success.getLastLogIndex())
            .setFlow(success.getFlowControlSequenceNumber()));
    envelopes.sendWhenDurable(leader, answer);
  }

  private void reject(String leader, AppendEntriesFailureResponse failure) {
    Append append = handling.getAppend();
    if (append.getFloor() > engine.commit() && handling.getTerm() == log.term()) {
      owner.needsCopyFrom(leader, append.getFloor(), append.getMajorityHoldsFloor());
    }
    var rejected =
        Rejected.newBuilder()
            .setPriorIndex(append.getPriorIndex())
            .setCommit(engine.commit())
            .setFlow(append.getFlow());
    envelopes.sendWhenDurable(
        leader, envelopes.answer(handling, failure.getTerm()).setRejected(rejected));
  }
}
