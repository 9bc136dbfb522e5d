package dev.fermata.replication.library;

import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Plain MicroRaft nodes on one thread in virtual time. It uses nothing of Fermata. */
final class BareGroup implements RaftNodeExecutor, Transport, StateMachine {
  static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

  record Name(String id) implements RaftEndpoint {
    @Override
    public Object getId() {
      return id;
    }
  }

  interface Links {
    boolean pass(String from, String to, RaftMessage message);
  }

  private record Event(long at, long order, Runnable task) {}

  final Map<String, RaftNode> nodes = new HashMap<>();
  final List<RaftMessage> sentToNull = new ArrayList<>();
  RaftConfig config = RaftConfig.DEFAULT_RAFT_CONFIG;
  Links links = (_, _, _) -> true;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
  private long now = 1_000_000;
  private long order;

  /** Starts nodes named by letters, of which the first leads. */
  RaftNode found(String members, String voters) {
    for (RaftEndpoint name : names(members)) {
      var builder = RaftNode.newBuilder().setLocalEndpoint(name);
      start(builder.setInitialGroupMembers(names(members), names(voters)));
    }
    runFor(20_000);
    leaderAmong(voters).transferLeadership(names(members).getFirst());
    runFor(20_000);
    return leaderAmong(members.substring(0, 1));
  }

  /** Starts a node from a snapshot and this many entries after it, all of term 1. */
  RaftNode restore(String name, boolean voting, int term, SnapshotChunk snapshot, int entries) {
    long first = snapshot.getIndex() + 1;
    var state =
        new RestoredRaftState(
            MODELS
                .createRaftEndpointPersistentStateBuilder()
                .setLocalEndpoint(new Name(name))
                .setVoting(voting)
                .build(),
            members(0, "ABC"),
            MODELS.createRaftTermPersistentStateBuilder().setTerm(term).build(),
            MODELS
                .createSnapshotEntryBuilder()
                .setIndex(snapshot.getIndex())
                .setTerm(1)
                .setGroupMembersView(snapshot.getGroupMembersView())
                .setSnapshotChunks(List.of(snapshot))
                .build(),
            LongStream.range(first, first + entries).mapToObj(BareGroup::entry).toList());
    return start(RaftNode.newBuilder().setRestoredState(state));
  }

  private RaftNode start(RaftNode.RaftNodeBuilder builder) {
    InstantSource time = () -> Instant.ofEpochMilli(now);
    RaftNode node =
        builder
            .setGroupId("group")
            .setConfig(config)
            .setExecutor(this)
            .setTransport(this)
            .setStateMachine(this)
            .setRandom(new Random(nodes.size()))
            .setClock(time.withZone(ZoneOffset.UTC))
            .build();
    nodes.put(id(node.getLocalEndpoint()), node);
    node.start();
    runFor(300);
    return node;
  }

  static SnapshotChunk snapshot(long index, RaftGroupMembersView members) {
    return MODELS
        .createSnapshotChunkBuilder()
        .setIndex(index)
        .setTerm(1)
        .setGroupMembersView(members)
        .setSnapshotChunkCount(1)
        .setOperation("state")
        .build();
  }

  static RaftGroupMembersView members(long index, String voters) {
    return MODELS
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(index)
        .setMembers(names(voters))
        .setVotingMembers(names(voters))
        .build();
  }

  private static LogEntry entry(long index) {
    return MODELS.createLogEntryBuilder().setIndex(index).setTerm(1).setOperation("x").build();
  }

  static List<RaftEndpoint> names(String letters) {
    return letters.chars().<RaftEndpoint>mapToObj(c -> new Name(Character.toString(c))).toList();
  }

  private static String id(RaftEndpoint endpoint) {
    return (String) endpoint.getId();
  }

  /** Null if none of them leads. */
  RaftNode leaderAmong(String side) {
    return names(side).stream()
        .map(name -> nodes.get(id(name)))
        .filter(node -> node.getLocalEndpoint().equals(node.getTerm().getLeaderEndpoint()))
        .findFirst()
        .orElse(null);
  }

  /** The index at which a write was acknowledged, or 0 if it was not. */
  long write(RaftNode leader) {
    var reply = leader.replicate("x");
    runFor(3000);
    return reply.isDone() && !reply.isCompletedExceptionally() ? reply.join().getCommitIndex() : 0;
  }

  void connectOnly(String side) {
    links = (from, to, _) -> side.contains(from) && side.contains(to);
  }

  void runFor(long millis) {
    long end = now + millis;
    while (!events.isEmpty() && events.element().at <= end) {
      now = events.element().at;
      events.remove().task.run();
    }
    now = end;
  }

  @Override
  public void send(RaftEndpoint to, RaftMessage message) {
    if (to == null) {
      sentToNull.add(message);
    } else if (nodes.containsKey(id(to)) && links.pass(id(message.getSender()), id(to), message)) {
      schedule(() -> nodes.get(id(to)).handle(message), 1, TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  @Override
  public void execute(Runnable task) {
    submit(task);
  }

  @Override
  public void submit(Runnable task) {
    schedule(task, 0, TimeUnit.MILLISECONDS);
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    events.add(new Event(now + unit.toMillis(delay), order++, task));
  }

  @Override
  public Object runOperation(long index, Object operation) {
    return operation;
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunks) {
    chunks.accept("state");
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {}

  @Override
  public Object getNewTermOperation() {
    return "new term";
  }
}
