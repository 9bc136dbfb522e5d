package dev.fermata.replication.microraft;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.port.Invariants;
import dev.fermata.core.port.timing.RaftTimings;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.Members;
import dev.fermata.replication.schema.Point;
import dev.fermata.replication.store.DurableLog;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.model.message.RaftMessage;
import io.microraft.report.RaftGroupMembers;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Wraps one MicroRaft node, through its public interfaces except in {@link #countOwnLog}. Every
 * call is synchronous. MicroRaft only advances the commit index and applies nothing, because its
 * handlers would swallow a state machine's exceptions.
 */
public final class Engine {
  /** The most entries in one append. */
  public static final int MAX_APPEND_ENTRIES = 512;

  /** Is called from inside MicroRaft, and so must not call back into the engine. */
  public interface Listener {
    void onSend(String to, RaftMessage message);

    /**
     * This replica has won an election, and the first entry of its term is about to be appended.
     */
    void onElected();

    /** Whether this replica, as the only voter, may lead on its own disk. Asked from outside. */
    boolean mayElectItself();
  }

  /**
   * With fewer than 20 entries between snapshots, MicroRaft keeps one entry behind each snapshot.
   * Keeping more breaks its ring buffer if it was started just before a snapshot.
   */
  private static final int ENTRIES_PER_SNAPSHOT = 16;

  /** Leaves room for one append, and for the entries of terms that end before they commit. */
  private static final int MAX_UNCOMMITTED = 1024;

  private final Host host;
  private final DurableLog log;
  private final Listener listener;
  private final EngineTasks tasks;
  private final RaftNode node;
  private final int uncommittedAtStart;
  private @Nullable RaftGroupMembers translated;
  private Members members;
  private long lastRun;
  private @Nullable Throwable failure;

  public Engine(Host host, int group, DurableLog log, Point applied, Listener listener) {
    this.host = host;
    this.log = log;
    this.listener = listener;
    tasks = new EngineTasks(host, log);
    members = applied.getMembers();
    lastRun = applied.getIndex();
    uncommittedAtStart = (int) (log.last() - lastRun);
    var callbacks = new Callbacks();
    node =
        RaftNode.newBuilder()
            .setGroupId(group)
            .setConfig(config(uncommittedAtStart))
            .setRestoredState(RaftMessages.restored(host.self, log, applied))
            .setStore(new EngineStore(log, this::checked))
            .setExecutor(tasks)
            .setClock(tasks.clock())
            .setRandom(new Random(0))
            .setTransport(callbacks)
            .setStateMachine(callbacks)
            .build();
  }

  private RaftConfig config(int uncommitted) {
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(1)
        .setLeaderHeartbeatTimeoutSecs(
            host.timings.raft().leaderTimeoutMillis / RaftTimings.HEARTBEAT_MILLIS)
        .setLeaderElectionTimeoutMillis(EngineTasks.ELECTION_MILLIS)
        .setCommitCountToTakeSnapshot(ENTRIES_PER_SNAPSHOT)
        .setMaxPendingLogEntryCount(MAX_UNCOMMITTED + uncommitted)
        .setAppendEntriesRequestBatchSize(MAX_APPEND_ENTRIES)
        .setTransferSnapshotsFromFollowersEnabled(false)
        .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE)
        .build();
  }

  public void start() {
    expectAccepted(node.start());
  }

  public void deliver(RaftMessage message) {
    node.handle(message);
  }

  public void append(Entry.Builder entry) {
    expectAccepted(node.replicate(wrap(entry)));
  }

  public void changeMembers(String member, MembershipChangeMode mode) {
    long current = node.getCommittedMembers().getLogIndex();
    expectAccepted(node.changeMembership(new Peer(member), mode, current));
  }

  public void tick() {
    // A sole voter that must not lead gets no ticks. It would elect itself from a timer, without
    // any message that the guard could stop.
    if (!isLoneVoter() || listener.mayElectItself()) {
      tasks.tick(leader());
    }
  }

  /** Acts as if the leader had been silent for too long. Its next message undoes that. */
  public void timeOutLeader() {
    tasks.skip(host.timings.raft().leaderTimeoutMillis);
    tick();
  }

  public void retryElection() {
    tasks.runElectionTimer();
  }

  /**
   * Commits what a sync has completed, and rethrows any failure. Call it after each use of the
   * engine.
   */
  public void finishCall() {
    countOwnLog();
    if (failure != null) {
      throw new IllegalStateException("replication failed inside MicroRaft", failure);
    }
    invariant(!RaftNodeStatus.isTerminal(node.getStatus()), "MicroRaft has stopped itself");
  }

  /**
   * Tells a leader how much of its log is durable. MicroRaft's own flush can only say that all of
   * it is, which a log that takes entries during its syncs may never be.
   */
  private void countOwnLog() {
    var raft = (RaftNodeImpl) node;
    var leading = raft.state().leaderState();
    if (leading == null) {
      return;
    }
    long synced = isLoneVoter() ? log.seal() : log.durableIndex();
    long durable = host.enforces(Rule.LEADER_COUNTS_ONLY_SYNCED) ? synced : log.last();
    if (durable > leading.flushedLogIndex()) {
      leading.flushedLogIndex(durable);
      raft.tryAdvanceCommitIndex();
    }
  }

  /**
   * Whether the engine should be replaced because its ring buffer, which cannot grow, is filling
   * up. That happens after many terms without a commit.
   */
  public boolean isNearlyFull() {
    return log.last() - commit() > uncommittedAtStart + MAX_UNCOMMITTED / 2;
  }

  public long commit() {
    return Math.max(lastRun, node.getCommittedMembers().getLogIndex());
  }

  public @Nullable String leader() {
    RaftEndpoint leader = node.getTerm().getLeaderEndpoint();
    return leader == null ? null : Peer.nameOf(leader);
  }

  /** The members according to the latest entry, committed or not. */
  public Members members() {
    RaftGroupMembers now = node.getEffectiveMembers();
    if (now != translated) {
      translated = now;
      members = RaftMessages.members(now.getLogIndex(), now.getMembers(), now.getVotingMembers());
    }
    return members;
  }

  public boolean areMembersCommitted() {
    return members().getIndex() <= commit();
  }

  public List<String> voters() {
    return members().getVotersList();
  }

  public int majority() {
    return voters().size() / 2 + 1;
  }

  public boolean isVoter() {
    return voters().contains(host.self);
  }

  public boolean isLoneVoter() {
    return voters().size() == 1 && isVoter();
  }

  public boolean isMember(String name) {
    return voters().contains(name) || members().getLearnersList().contains(name);
  }

  /** Runs a callback and keeps its failure for {@link #finishCall}. MicroRaft would only log it. */
  private void checked(Runnable callback) {
    try {
      callback.run();
    } catch (RuntimeException | Error e) {
      failure = failure == null ? e : failure;
      throw e;
    }
  }

  private RaftMessages.Payload wrap(Entry.Builder entry) {
    return new RaftMessages.Payload(entry.setTerm(log.term()).setPriorTerm(log.lastTerm()).build());
  }

  private static void expectAccepted(CompletableFuture<?> call) {
    if (call.isCompletedExceptionally()) {
      throw new Invariants.Broken("MicroRaft refused a call", call.exceptionNow());
    }
  }

  private final class Callbacks implements Transport, StateMachine {
    @Override
    public void send(RaftEndpoint to, RaftMessage message) {
      checked(() -> listener.onSend(Peer.nameOf(to), message));
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }

    @Override
    public Object runOperation(long index, Object operation) {
      lastRun = index;
      return operation;
    }

    @Override
    public Object getNewTermOperation() {
      checked(listener::onElected);
      return wrap(Entry.newBuilder());
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {
      chunks.accept(RaftMessages.SNAPSHOT);
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {}
  }
}
