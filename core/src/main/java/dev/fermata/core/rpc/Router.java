package dev.fermata.core.rpc;

import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.port.Network;
import dev.fermata.core.port.Timings;
import dev.fermata.core.port.timing.RpcTimings;
import dev.fermata.core.schema.Elected;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Redirect;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One lane's RPC client and server. A request goes to the leader of its group, and is sent again
 * until it is answered: at once when it is redirected, when its node falls silent or loses its
 * link, and otherwise after a timeout with backoff. Every request must therefore be idempotent.
 */
public final class Router {
  /** What the routers of one node's lanes share. */
  public record Shared(FailureDetector detector, Measurements measurements, Monitor monitor) {
    public Shared(Timings timings, Monitor monitor) {
      this(new FailureDetector(timings), new Measurements(timings.detector()), monitor);
    }
  }

  /** The slowest link allowed for, before a large request is sent again. */
  private static final int BYTES_PER_MILLI = 4 << 10;

  private static final int PROMPT_REDIRECTS = 2;

  private final Owner self;
  private final Lanes lanes;
  private final int lane;
  private final Loop loop;
  private final Monitor monitor;
  private final Network network;
  private final FailureDetector detector;
  private final Measurements measurements;
  private final Pinger pinger;
  private final LeaderCache leaders;
  private final FlowControl flow;
  private final Map<Integer, HostedServer> hosted = new HashMap<>();
  private final Map<Long, PendingRequest> asking = new LinkedHashMap<>();

  private final Map<String, InFlightCounts> outAt = new LinkedHashMap<>();

  /** For each group without a known leader, the requests that wait for one. */
  private final Map<Integer, Set<PendingRequest>> stranded = new LinkedHashMap<>();

  /** How often each node has lost a link to this one, by its own count. */
  private final Map<String, Integer> lostLinksOf = new HashMap<>();

  private final Set<String> mayHaveLostResponses = new HashSet<>();

  private Consumer<Packet> inLane = _ -> {};
  private int shardsHeardOf;
  private long nextId;
  private long ticks;
  private long ratesSince;

  /** A router that shares nothing with other lanes. */
  public Router(Owner self, Lanes lanes, int lane, Loop loop, Network network) {
    this(self, lanes, lane, loop, network, new Shared(loop.timings(), Monitor.NONE));
  }

  public Router(Owner self, Lanes lanes, int lane, Loop loop, Network network, Shared shared) {
    this.self = self;
    this.lanes = lanes;
    this.lane = lane;
    this.loop = loop;
    this.monitor = shared.monitor();
    this.network = network;
    this.detector = shared.detector();
    this.measurements = shared.measurements();
    this.ratesSince = loop.millis();
    this.pinger = new Pinger(self, lane, lanes.count(), loop, network, shared);
    this.leaders = new LeaderCache(self.getNode(), shared);
    this.flow = new FlowControl(loop, network);
    // A random first id keeps responses to an earlier process of this node from matching a request.
    this.nextId = loop.random().nextLong();
    loop.every(RpcTimings.TICK_MILLIS, this::tick);
  }

  public Owner self() {
    return self;
  }

  public Monitor monitor() {
    return monitor;
  }

  public Timings timings() {
    return loop.timings();
  }

  public Pinger pinger() {
    return pinger;
  }

  /** The number of this router's lane, to which answers must be addressed. */
  public int lane() {
    return lane;
  }

  /** This lane's replica of a group, if it has one. */
  public @Nullable Log<?, ?> replicaHere(int group) {
    return leaders.replicaHere(group);
  }

  /** The newest view that this lane has; one with no groups until the node has joined. */
  public View view() {
    return leaders.view();
  }

  public void see(View view) {
    leaders.see(view);
    pinger.see(view);
  }

  public int shardOf(String keyOrId) {
    return shardMap().shardOf(keyOrId);
  }

  /** The latest map that this lane knows of. A shard reports its split before the view shows it. */
  public ShardMap shardMap() {
    var map = ShardMap.of(view());
    int heardOf = Math.min(shardsHeardOf, Groups.shardGroupCount(view()));
    return heardOf > map.count() ? map.withCount(heardOf) : map;
  }

  /**
   * Sets the receiver of the packets that this lane sends to itself and the router does not handle.
   */
  public void deliverOthersTo(Consumer<Packet> receiver) {
    inLane = receiver;
  }

  /** Registers this lane's replica of a group, which is the best source for who leads it. */
  public void replicaOpened(int group, Log<?, ?> log) {
    leaders.replicaOpened(group, log);
  }

  public void replicaClosed(int group) {
    leaders.replicaClosed(group);
  }

  public boolean leads(int group) {
    return hosted.containsKey(group);
  }

  /** Serves the group's requests, now that this lane leads it. */
  public void host(int group, Server server) {
    hosted.put(group, new HostedServer(server, this::respond));
    var predecessor = leaders.electedHere(group);
    if (predecessor == null) {
      onLeading(self.getNode(), group);
    } else {
      announce(
          Elected.newBuilder()
              .setGroup(group)
              .setLeader(self.getNode())
              .setPredecessor(predecessor)
              .build());
    }
  }

  private void respond(String node, Packet.Builder packet) {
    if (!node.equals(self.getNode())) {
      packet.setLostLinks(detector.lostLinks(node));
    }
    send(node, packet.build());
  }

  /**
   * Announces an election to the other routers, so that none has to wait for its own timeout. It
   * leaves out spare nodes that have not been in touch. They probably ask nothing, and a new leader
   * has no time to connect to hundreds of them.
   */
  private void announce(Elected elected) {
    var packet = Packet.newBuilder().setLane(lane).setElected(elected).build();
    var withShards = Groups.nodesWithShards(view());
    for (var node : view().getNodesList()) {
      boolean mayAsk =
          !node.getStorage()
              || withShards.contains(node.getId())
              || detector.isInTouch(node.getId());
      if (mayAsk && node.getUp() && !node.getId().equals(self.getNode())) {
        send(node.getId(), packet);
      }
    }
    spreadToAllLanes(elected);
  }

  private void spreadToAllLanes(Elected elected) {
    if (!elected.getPredecessor().equals(self.getNode())) {
      detector.replaced(elected.getPredecessor());
    }
    for (int other = 0; other < lanes.count(); other++) {
      if (other != lane) {
        send(self.getNode(), Packet.newBuilder().setLane(other).setElected(elected).build());
      }
    }
    redirectAll(elected);
  }

  private void onElected(String node, Elected elected) {
    if (node.equals(self.getNode())) {
      redirectAll(elected);
    } else if (node.equals(elected.getLeader()) && leaders.isKnown(elected.getPredecessor())) {
      spreadToAllLanes(elected);
    }
  }

  /**
   * Resends the predecessor's requests to the new leader, which redirects them if it has lost the
   * lead.
   */
  private void redirectAll(Elected elected) {
    var predecessor = elected.getPredecessor();
    if (!predecessor.equals(self.getNode())) {
      strandAt(predecessor, ask -> ask.group == elected.getGroup());
    }
    onLeading(elected.getLeader(), elected.getGroup());
  }

  public void unhost(int group) {
    measurements.onDeposed(group);
    var server = hosted.remove(group);
    if (server != null) {
      server.close();
    }
  }

  public PendingRequest ask(int group, Request request, Consumer<Response> answered) {
    return ask(group, request, 0, answered);
  }

  /** Sends a long poll: a request that the leader may hold for up to {@code holdMillis}. */
  public PendingRequest ask(
      int group, Request request, long holdMillis, Consumer<Response> answered) {
    var ask = new PendingRequest(this, nextId++, group, request, holdMillis, answered);
    ask.askedAt = loop.millis();
    asking.put(ask.id, ask);
    dispatch(ask);
    return ask;
  }

  /** Asks the home of a workflow. */
  public PendingRequest askHome(
      String workflow, HomeRequest.Builder request, Consumer<HomeResponse> answered) {
    return ask(
        Groups.ofShard(shardOf(workflow)),
        Request.newBuilder().setHome(request).build(),
        request.getAwait().getWaitMillis(),
        response -> answered.accept(response.getHome()));
  }

  /** Asks a shard about its part of the space. */
  public PendingRequest askSpace(
      int shard, SpaceRequest.Builder request, long holdMillis, Consumer<SpaceResponse> answered) {
    return ask(
        Groups.ofShard(shard),
        Request.newBuilder().setSpace(request).build(),
        holdMillis,
        response -> answered.accept(response.getSpace()));
  }

  /** Whether requests to this group have lately been finding no leader. */
  public boolean isLeaderless(int group) {
    return stranded.containsKey(group);
  }

  /** Whether some request to this group meets the condition of {@link PendingRequest#ifCutOff}. */
  public boolean isCutOffFrom(int group) {
    // The first request has waited longest, so the others need no check.
    var oldest = stranded.getOrDefault(group, Set.of()).iterator();
    return oldest.hasNext() && isCutOff(oldest.next()) && hasSilentReplica(group);
  }

  /** The requests to a group that this lane waits for or has yet to answer. Slow: for checks. */
  public int openRequests(int group) {
    var server = hosted.get(group);
    long asked = asking.values().stream().filter(ask -> ask.group == group).count();
    return (int) asked + (server == null ? 0 : server.unanswered());
  }

  /** Sends a packet once. It never arrives inside this call. */
  public void send(String node, Packet packet) {
    if (!node.equals(self.getNode()) || lanes.of(packet) != lane) {
      network.send(node, packet);
      return;
    }
    loop.soon(
        () -> {
          if (!receive(node, packet)) {
            inLane.accept(packet);
          }
        });
  }

  /** Must be given every packet that arrives. Returns whether the router has handled it. */
  public boolean receive(String node, Packet packet) {
    pinger.heardFrom(node);
    if (packet.getLostLinks() != 0) {
      noteLostLinks(node, packet.getLostLinks());
    }
    switch (packet.getBodyCase()) {
      case REQUEST -> admit(node, packet);
      case RESPONSE -> onResponse(node, packet);
      case REDIRECT -> onRedirect(node, packet);
      case SEEK -> onSeek(node, packet);
      case ELECTED -> onElected(node, packet.getElected());
      case LEADING -> onLeading(node, packet.getLeading());
      case PING -> pinger.onPing(node, packet);
      case PONG -> pinger.onPong(node, packet.getPong());
      default -> {
        return false;
      }
    }
    return true;
  }

  /**
   * Has the next sweep resend this node's long polls, if it has lost a link to this one since it
   * last said. Their responses may be gone, and their own timeouts are as long as their holds.
   */
  private void noteLostLinks(String node, int count) {
    var before = lostLinksOf.put(node, count);
    if (before == null || before != count) {
      mayHaveLostResponses.add(node);
    }
  }

  public void linkLost(String node) {
    lostLinksOf.remove(node); // A restart begins the count again.
    detector.linkLost(node);
    strandAt(node, _ -> true);
  }

  /** Resends the requests to a node whose route has changed, without suspecting the node. */
  public void rerouted(String node) {
    linkLost(node);
    pinger.heardFrom(node);
  }

  void cancel(PendingRequest ask) {
    asking.remove(ask.id);
    recall(ask);
    var waiting = stranded.get(ask.group);
    if (waiting != null) {
      waiting.remove(ask);
    }
  }

  private void dispatch(PendingRequest ask) {
    var node = hosted.containsKey(ask.group) ? self.getNode() : leaders.guess(ask.group);
    if (node == null || isLeaderless(ask.group)) {
      strand(ask);
    } else {
      transmit(ask, node);
    }
  }

  private void transmit(PendingRequest ask, String node) {
    ask.node = node;
    outAt.computeIfAbsent(node, _ -> new InFlightCounts()).count(ask, 1);
    ask.resendAt = Long.MAX_VALUE;
    if (node.equals(self.getNode())) {
      sendRequest(ask, node);
    } else if (!flow.submit(node, ask.isBulk(), ask, () -> sendRequest(ask, node))) {
      startTimeout(ask);
    }
  }

  private void startTimeout(PendingRequest ask) {
    long timeout = timings().rpc().resend.millisAfter(ask.timeouts);
    long transfer = ask.request.getSerializedSize() / BYTES_PER_MILLI;
    ask.resendAt = loop.millis() + ask.holdMillis + transfer + timeout;
  }

  private void sendRequest(PendingRequest ask, String node) {
    if (!node.equals(self.getNode())) {
      startTimeout(ask);
    }
    var packet = Packet.newBuilder().setGroup(ask.group).setId(ask.id).setReplyLane(lane);
    // A settle may wait for a batch, since its commit has been acknowledged already.
    var space = ask.request.getSpace();
    packet.setBatched(space.hasSettle());
    if (space.hasSettle() || (space.hasCheck() && !space.getCheck().hasPosition())) {
      packet.setDelayMillis(leaders.advisedDelayMillis(ask.group));
    }
    send(node, packet.setRequest(ask.requestAt(loop.millis())).build());
  }

  private void recall(PendingRequest ask) {
    var out = outAt.get(ask.node);
    if (out != null && ask.node != null) {
      out.count(ask, -1);
      if (!ask.node.equals(self.getNode())) {
        flow.withdraw(ask.node, ask.isBulk(), ask);
      }
    }
    ask.node = null;
  }

  private void strand(PendingRequest ask) {
    ask.strandedAtTick = ticks;
    stranded.computeIfAbsent(ask.group, _ -> new LinkedHashSet<>()).add(ask);
  }

  private void strandAt(String node, Predicate<PendingRequest> which) {
    var out = outAt.get(node);
    if (out == null || out.all == 0) {
      return;
    }
    for (var ask : asking.values()) {
      if (node.equals(ask.node) && which.test(ask)) {
        ask.uncertain = true;
        recall(ask);
        strand(ask);
      }
    }
  }

  /**
   * Delays a request that may have a large response until the connection has room. Retries are
   * merged.
   */
  private void admit(String node, Packet packet) {
    if (mayHaveLargeResponse(packet.getRequest()) && !node.equals(self.getNode())) {
      var key = List.of(packet.getReplyLane(), packet.getId());
      var _ = flow.submit(node, true, key, () -> onRequest(node, packet));
    } else {
      onRequest(node, packet);
    }
  }

  private static boolean mayHaveLargeResponse(Request request) {
    return switch (request.getKindCase()) {
      case HOME -> request.getHome().hasLoad();
      case SPACE -> request.getSpace().hasRead() || request.getSpace().hasReadChanges();
      case PROGRAM, BACKUP, INSPECT -> true;
      default -> false;
    };
  }

  private void onRequest(String node, Packet packet) {
    var server = hosted.get(packet.getGroup());
    if (server != null) {
      try {
        server.serve(node, packet);
      } catch (DamagedStoreException damage) {
        damage.stopMachine();
      }
      return;
    }
    var leader = leaders.followedHere(packet.getGroup());
    var redirect = Redirect.newBuilder().setLeader(leader == null ? "" : leader);
    var reply = Packet.newBuilder().setLane(packet.getReplyLane()).setId(packet.getId());
    send(node, reply.setRedirect(redirect).build());
  }

  private void onResponse(String node, Packet packet) {
    var ask = asking.get(packet.getId());
    if (ask == null) {
      return;
    }
    cancel(ask);
    leaders.learn(ask.group, node);
    leaders.noteAdvice(ask.group, packet.getAdvisedDelayMillis());
    if (packet.getResponse().getShards() > 0 && followsSplit(ask, packet.getResponse())) {
      return;
    }
    try {
      ask.answered.accept(packet.getResponse());
    } catch (DamagedStoreException damage) {
      damage.stopMachine();
    }
  }

  /**
   * Resends a request to the shard that now owns its key. Returns false if it has no single key.
   */
  private boolean followsSplit(PendingRequest ask, Response refusal) {
    shardsHeardOf = Math.max(shardsHeardOf, refusal.getShards());
    var key = RoutingKeys.of(ask.request);
    if (key == null) {
      return false;
    }
    int group = Groups.ofShard(shardOf(key));
    asking.put(ask.id, ask);
    if (group == ask.group) {
      strand(ask); // The view lacks the new shard, so retry later.
    } else {
      ask.group = group;
      ask.redirects = 0;
      dispatch(ask);
    }
    return true;
  }

  private void onRedirect(String node, Packet packet) {
    var ask = asking.get(packet.getId());
    if (ask == null || !node.equals(ask.node)) {
      return;
    }
    recall(ask);
    ask.uncertain |= packet.getRedirect().getDeposed();
    var leader = packet.getRedirect().getLeader();
    if (leader.isEmpty() || leader.equals(node) || ++ask.redirects > PROMPT_REDIRECTS) {
      strand(ask);
    } else {
      leaders.learn(ask.group, leader);
      transmit(ask, leader);
    }
  }

  private void reportRequestRates() {
    long millis = Math.max(1, loop.millis() - ratesSince);
    ratesSince = loop.millis();
    hosted.forEach((group, server) -> measurements.onRequestRate(group, server.takeRate(millis)));
  }

  private void tick() {
    leaders.tick();
    outAt.forEach(
        (node, out) -> {
          if (out.all > 0 && pinger.keepsSilent(node, out.prompt == 0)) {
            strandAt(node, _ -> true);
          }
        });
    if (++ticks % timings().rpc().resendSweepTicks == 0) {
      resendOverdue();
      tellThoseCutOff();
      reportRequestRates();
    }
    stranded.values().removeIf(Set::isEmpty);
    stranded.keySet().forEach(this::seek);
  }

  private void tellThoseCutOff() {
    stranded.keySet().stream()
        .flatMap(this::cutOffFrom)
        .flatMap(ask -> Stream.ofNullable(ask.cutOff))
        .toList()
        .forEach(Runnable::run);
  }

  private Stream<PendingRequest> cutOffFrom(int group) {
    return hasSilentReplica(group)
        ? stranded.getOrDefault(group, Set.of()).stream().takeWhile(this::isCutOff)
        : Stream.empty();
  }

  private boolean hasSilentReplica(int group) {
    return leaders.candidates(group).stream().anyMatch(pinger::isSuspect);
  }

  private boolean isCutOff(PendingRequest ask) {
    return ticks - ask.strandedAtTick >= timings().rpc().cutOffTicks;
  }

  /**
   * Asks every replica whether it leads. That costs a few small packets, however many requests
   * wait.
   */
  private void seek(int group) {
    var seek = Packet.newBuilder().setGroup(group).setReplyLane(lane).setSeek(true).build();
    leaders.candidates(group).forEach(node -> send(node, seek));
  }

  private void onSeek(String node, Packet packet) {
    if (hosted.containsKey(packet.getGroup())) {
      var reply = Packet.newBuilder().setLane(packet.getReplyLane());
      send(node, reply.setLeading(packet.getGroup()).build());
    }
  }

  private void onLeading(String node, int group) {
    leaders.learn(group, node);
    var waiting = stranded.remove(group);
    if (waiting != null) {
      for (var ask : waiting) {
        ask.redirects = 0;
        transmit(ask, node);
      }
    }
  }

  private void resendOverdue() {
    var overdue = new ArrayList<PendingRequest>();
    for (var ask : asking.values()) {
      // A request to this node itself cannot have been lost.
      if (ask.node != null && !ask.node.equals(self.getNode()) && isOverdue(ask)) {
        overdue.add(ask);
      }
    }
    mayHaveLostResponses.clear();
    for (var ask : overdue) {
      ask.uncertain = true;
      ask.timeouts++;
      recall(ask);
      dispatch(ask);
    }
  }

  private boolean isOverdue(PendingRequest ask) {
    return ask.resendAt <= loop.millis()
        || (ask.holdMillis > 0 && mayHaveLostResponses.contains(ask.node));
  }
}
