package dev.fermata.core.rpc;

import dev.fermata.core.port.Formats;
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
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.View;
import dev.fermata.core.tuple.SerialOrder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One lane's RPC client and server. A request goes to the leader of its group, and is sent again
 * until it is answered: at once when it is redirected, when its node falls silent or loses its
 * link, and otherwise after a timeout with backoff. Every request must therefore be idempotent.
 *
 * <p>{@link OpenRequests} is the client's side, and {@link HostedGroups} the server's. This class
 * passes each packet to one of them, and spreads the news of elections.
 *
 * <p>Invariant: no packet is handled inside the call that sends it, so no callback runs inside
 * {@link #ask}.
 */
public final class Router {
  /** What the routers of one node's lanes share. */
  public record Shared(
      FailureDetector detector,
      Measurements measurements,
      StoppingNodes stopping,
      ArrivedAnswers arrivedAnswers,
      Monitor monitor,
      int format) {
    public Shared(Timings timings, Monitor monitor, int format) {
      this(
          new FailureDetector(timings),
          new Measurements(timings.detector()),
          new StoppingNodes(),
          new ArrivedAnswers(),
          monitor,
          format);
    }
  }

  private final Owner self;
  private final Lanes lanes;
  private final OverdueCalls overdueCalls;
  private final TokenKeeper tokenKeeper;
  private final int lane;
  private final Loop loop;
  private final Monitor monitor;
  private final int format;
  private final Network network;
  private final FailureDetector detector;
  private final Pinger pinger;
  private final LeaderCache leaders;
  private final HostedGroups hosted;
  private final OpenRequests requests;

  private Consumer<Packet> inLane = _ -> {};
  private Position latestPosition = Position.getDefaultInstance();

  /** A router that shares nothing with other lanes. */
  public Router(Owner self, Lanes lanes, int lane, Loop loop, Network network) {
    this(
        self, lanes, lane, loop, network, new Shared(loop.timings(), Monitor.NONE, Formats.NEWEST));
  }

  public Router(Owner self, Lanes lanes, int lane, Loop loop, Network network, Shared shared) {
    this.self = self;
    this.lanes = lanes;
    this.tokenKeeper = new TokenKeeper(this, loop);
    this.overdueCalls = new OverdueCalls(this, self.getStart(), loop, shared.arrivedAnswers());
    this.lane = lane;
    this.loop = loop;
    this.monitor = shared.monitor();
    this.format = shared.format();
    this.network = network;
    this.detector = shared.detector();
    this.pinger = new Pinger(self, lane, lanes.count(), loop, network, shared);
    this.leaders = new LeaderCache(self.getNode(), shared);
    var flow = new FlowControl(loop, network);
    this.hosted = new HostedGroups(self, loop, shared, leaders, flow, this::send);
    this.requests =
        new OpenRequests(self, lane, loop, monitor, pinger, leaders, flow, hosted, this::send);
    loop.every(RpcTimings.TICK_MILLIS, requests::tick);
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

  /** Runs a task later in this turn, so that what it sends can cover more. */
  public void soon(Runnable task) {
    loop.soon(task);
  }

  /** Whether this lane combines its requests about some hot channel. */
  public boolean isCombining() {
    return requests.combiner.isActive();
  }

  /** Whether a shard that this lane leads has so many requests that it has them combined. */
  public boolean servesHotChannel() {
    return hosted.hotChannels.anyIsHot();
  }

  public OverdueCalls overdueCalls() {
    return overdueCalls;
  }

  public TokenKeeper tokenKeeper() {
    return tokenKeeper;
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

  /**
   * The latest position that this lane knows to have been given out. It is a Lamport clock: every
   * request, response and wake carries it. So it is at or above each commit of which this lane can
   * have learnt anything.
   */
  public Position latestPosition() {
    return latestPosition;
  }

  /** Raises {@link #latestPosition}. Never pass it a position that a client has named. */
  public void see(Position givenOut) {
    latestPosition = SerialOrder.later(latestPosition, givenOut);
  }

  public int homeOf(String workflow) {
    return shardMap().homeOf(workflow);
  }

  public int shardOf(String key) {
    return shardMap().shardOf(key);
  }

  /** The latest map that this lane knows of. A shard reports its split before the view shows it. */
  public ShardMap shardMap() {
    return requests.shardMap();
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
    return hosted.leads(group);
  }

  /** Serves the group's requests, now that this lane leads it. */
  public void host(int group, Server server) {
    hosted.host(group, server);
    var predecessor = leaders.electedHere(group);
    if (predecessor == null) {
      requests.onLeading(self.getNode(), group);
    } else {
      announce(
          Elected.newBuilder()
              .setGroup(group)
              .setLeader(self.getNode())
              .setPredecessor(predecessor)
              .build());
    }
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
    requests.redirectAll(elected);
  }

  private void onElected(String node, Elected elected) {
    if (node.equals(self.getNode())) {
      requests.redirectAll(elected);
    } else if (node.equals(elected.getLeader()) && leaders.isKnown(elected.getPredecessor())) {
      spreadToAllLanes(elected);
    }
  }

  public void unhost(int group) {
    hosted.unhost(group);
  }

  public PendingRequest ask(int group, Request request, Consumer<Response> answered) {
    return ask(group, request, 0, answered);
  }

  /** Sends a long poll: a request that the leader may hold for up to {@code holdMillis}. */
  public PendingRequest ask(
      int group, Request request, long holdMillis, Consumer<Response> answered) {
    return requests.ask(group, request, holdMillis, answered);
  }

  /** Asks the home of a workflow. */
  public PendingRequest askHome(
      String workflow, HomeRequest.Builder request, Consumer<HomeResponse> answered) {
    return ask(
        Groups.ofShard(homeOf(workflow)),
        Request.newBuilder().setHome(request).setFormat(format).build(),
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

  /** The format of this node's build. A simulation mixes several. */
  public int format() {
    return format;
  }

  /** How many responses this lane has had from servers that {@link Server#holdsOutput}. */
  public long heldResponses() {
    return requests.heldResponses();
  }

  public BusyShards busyShards() {
    return requests.busyShards;
  }

  /** Whether requests to this group have lately been finding no leader. */
  public boolean isLeaderless(int group) {
    return requests.isLeaderless(group);
  }

  /** Whether some request to this group meets the condition of {@link PendingRequest#ifCutOff}. */
  public boolean isCutOffFrom(int group) {
    return requests.isCutOffFrom(group);
  }

  /** The requests to a group that this lane waits for or has yet to answer. Slow: for checks. */
  public int openRequests(int group) {
    return requests.countFor(group) + hosted.unanswered(group);
  }

  /** Sends a packet once. It never arrives inside this call. */
  public void send(String node, Packet packet) {
    if (!node.equals(self.getNode()) || lanes.of(packet) != lane) {
      network.send(node, withLatestPosition(packet));
      return;
    }
    loop.soon(
        () -> {
          if (!receive(node, packet)) {
            inLane.accept(packet);
          }
        });
  }

  private Packet withLatestPosition(Packet packet) {
    return packet.hasRequest() || packet.hasResponse() || packet.hasWake()
        ? packet.toBuilder().setLatestPosition(latestPosition).build()
        : packet;
  }

  /** Must be given every packet that arrives. Returns whether the router has handled it. */
  public boolean receive(String node, Packet packet) {
    pinger.heardFrom(node);
    see(packet.getLatestPosition());
    if (packet.getLostLinks() != 0) {
      requests.noteLostLinks(node, packet.getLostLinks());
    }
    switch (packet.getBodyCase()) {
      case REQUEST -> hosted.admit(node, packet);
      case RESPONSE -> requests.onResponse(node, packet);
      case REDIRECT -> requests.onRedirect(node, packet);
      case SEEK -> hosted.onSeek(node, packet);
      case ELECTED -> onElected(node, packet.getElected());
      case LEADING -> requests.onLeading(node, packet.getLeading());
      case PING -> pinger.onPing(node, packet);
      case STOPPING -> pinger.onStopping(node, packet.getStopping());
      case OVERDUE -> overdueCalls.onQuestion(node, packet);
      case UNANSWERED -> overdueCalls.onReply(node, packet.getId());
      case BORROW_TOKEN -> tokenKeeper.onRequest(node, packet);
      case LENT_TOKEN -> tokenKeeper.onAnswer(packet.getId(), packet.getLentToken());
      case PONG -> pinger.onPong(node, packet.getPong());
      default -> {
        return false;
      }
    }
    return true;
  }

  public void linkLost(String node) {
    detector.linkLost(node);
    requests.linkLost(node);
  }

  /** Resends the requests to a node whose route has changed, without suspecting the node. */
  public void rerouted(String node) {
    detector.mayHaveLostPackets(node);
    pinger.heardFrom(node);
    requests.linkLost(node);
  }
}
