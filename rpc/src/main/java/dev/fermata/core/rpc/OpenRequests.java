package dev.fermata.core.rpc;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.schema.Elected;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Redirect;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The client's side of a {@link Router}: the requests that this lane has made, until each is
 * answered or cancelled.
 *
 * <p>Invariants: each such request is with the {@link Combiner}, out at one node, or stranded until
 * its group has a known leader. Its callback runs at most once. It is uncertain unless every copy
 * that may have arrived has been answered.
 */
final class OpenRequests {
  /** The slowest link allowed for, before a large request is sent again. */
  private static final int BYTES_PER_MILLI = 4 << 10;

  private static final int PROMPT_REDIRECTS = 2;

  final Combiner combiner;
  final BusyShards busyShards;

  private final Owner self;
  private final int lane;
  private final Loop loop;
  private final Pinger pinger;
  private final LeaderCache leaders;
  private final FlowControl flow;
  private final HostedGroups hosted;
  private final BiConsumer<String, Packet> post;
  private final Map<Long, PendingRequest> asking = new LinkedHashMap<>();

  private final Map<String, InFlightCounts> outAt = new LinkedHashMap<>();

  /** For each group without a known leader, the requests that wait for one. */
  private final Map<Integer, Set<PendingRequest>> stranded = new LinkedHashMap<>();

  /** How often each node has lost a link to this one, by its own count. */
  private final Map<String, Integer> lostLinksOf = new HashMap<>();

  private final Set<String> mayHaveLostResponses = new HashSet<>();

  private int shardsHeardOf;
  private long heldResponses;
  private long nextId;
  private long ticks;

  OpenRequests(
      Owner self,
      int lane,
      Loop loop,
      Monitor monitor,
      Pinger pinger,
      LeaderCache leaders,
      FlowControl flow,
      HostedGroups hosted,
      BiConsumer<String, Packet> post) {
    this.self = self;
    this.lane = lane;
    this.loop = loop;
    this.pinger = pinger;
    this.leaders = leaders;
    this.flow = flow;
    this.hosted = hosted;
    this.combiner = new Combiner(loop, monitor, this);
    this.busyShards = new BusyShards(loop);
    this.post = post;
    // A random first id keeps responses to an earlier process of this node from matching a request.
    this.nextId = loop.random().nextLong();
  }

  PendingRequest ask(int group, Request request, long holdMillis, Consumer<Response> answered) {
    var ask = open(group, request, holdMillis, answered);
    if (isLeaderless(group) || !combiner.gathers(ask)) {
      send(ask);
    }
    return ask;
  }

  PendingRequest open(int group, Request request, long holdMillis, Consumer<Response> answered) {
    var ask = new PendingRequest(this, nextId++, group, request, holdMillis, answered);
    ask.askedAt = loop.millis();
    return ask;
  }

  void send(PendingRequest ask) {
    if (hosted.leads(ask.group) && !isLeaderless(ask.group)) {
      loop.soon(new OwnRequest(ask));
    } else {
      asking.put(ask.id, ask);
      dispatch(ask);
    }
  }

  /**
   * A request to a group that this lane leads. It cannot be lost, so it needs no packet, and is not
   * listed unless it must go elsewhere.
   */
  private final class OwnRequest implements HostedServer.Asker, Runnable {
    private final PendingRequest ask;

    OwnRequest(PendingRequest ask) {
      this.ask = ask;
    }

    @Override
    public void run() {
      hosted.serve(ask.group, this, ask.request);
    }

    @Override
    public void answer(Response response) {
      loop.soon(
          () -> {
            if (!ask.cancelled) {
              deliver(ask, response);
            }
          });
    }

    @Override
    public void redirect(Redirect redirect) {
      loop.soon(
          () -> {
            if (!ask.cancelled) {
              asking.put(ask.id, ask);
              follow(ask, self.getNode(), redirect);
            }
          });
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof OwnRequest it && ask.id == it.ask.id;
    }

    @Override
    public int hashCode() {
      return Long.hashCode(ask.id);
    }
  }

  ShardMap shardMap() {
    var map = ShardMap.of(leaders.view());
    int heardOf = Math.min(shardsHeardOf, Groups.shardGroupCount(leaders.view()));
    return heardOf > map.count() ? map.withCount(heardOf) : map;
  }

  boolean isLeaderless(int group) {
    return stranded.containsKey(group);
  }

  boolean isCutOffFrom(int group) {
    // The first request has waited longest, so the others need no check.
    var oldest = stranded.getOrDefault(group, Set.of()).iterator();
    return oldest.hasNext() && isCutOff(oldest.next()) && hearsNoMajorityOf(group);
  }

  int countFor(int group) {
    return (int) asking.values().stream().filter(ask -> ask.group == group).count();
  }

  void linkLost(String node) {
    lostLinksOf.remove(node); // A restart begins the count again.
    strandAt(node, _ -> true);
  }

  /**
   * Resends the predecessor's requests to the new leader, which redirects them if it has lost the
   * lead.
   */
  void redirectAll(Elected elected) {
    var predecessor = elected.getPredecessor();
    if (!predecessor.equals(self.getNode())) {
      strandAt(predecessor, ask -> ask.group == elected.getGroup());
    }
    onLeading(elected.getLeader(), elected.getGroup());
  }

  /**
   * Has the next sweep resend this node's long polls, if it has lost a link to this one since it
   * last said. Their responses may be gone, and their own timeouts are as long as their holds.
   */
  void noteLostLinks(String node, int count) {
    var before = lostLinksOf.put(node, count);
    if (before == null || before != count) {
      mayHaveLostResponses.add(node);
    }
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
    var node = hosted.leads(ask.group) ? self.getNode() : leaders.guess(ask.group);
    if (node == null || isLeaderless(ask.group)) {
      strand(ask);
    } else {
      transmit(ask, node);
    }
  }

  private void transmit(PendingRequest ask, String node) {
    ask.node = node;
    ask.out = outAt.computeIfAbsent(node, _ -> new InFlightCounts());
    ask.out.count(ask, 1);
    ask.resendAt = Long.MAX_VALUE;
    if (node.equals(self.getNode())) {
      sendRequest(ask, node);
    } else if (!flow.submit(node, ask.isBulk(), ask, () -> sendRequest(ask, node))) {
      startTimeout(ask);
    }
  }

  private void startTimeout(PendingRequest ask) {
    long timeout = loop.timings().rpc().resend.millisAfter(ask.timeouts);
    long transfer = ask.request.getSerializedSize() / BYTES_PER_MILLI;
    ask.resendAt = loop.millis() + ask.holdMillis + transfer + timeout;
  }

  private void sendRequest(PendingRequest ask, String node) {
    if (!node.equals(self.getNode())) {
      startTimeout(ask);
    }
    var packet = Packet.newBuilder().setGroup(ask.group).setId(ask.id).setReplyLane(lane);
    packet.setCopies(ask.newCopy());
    // A settle may wait for a batch, since its commit has been acknowledged already.
    var space = ask.request.getSpace();
    packet.setBatched(space.hasSettle() && !space.getSettle().getUrgent());
    packet.setResponseDelayMillis(space.hasSettle() ? (int) ask.holdMillis : 0);
    if (packet.getBatched() || (space.hasCheck() && !space.getCheck().hasPosition())) {
      packet.setDelayMillis(leaders.advisedDelayMillis(ask.group));
    }
    post.accept(node, packet.setRequest(ask.requestAt(loop.millis())).build());
  }

  private void recall(PendingRequest ask) {
    var out = ask.out;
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

  void onResponse(String node, Packet packet) {
    var ask = asking.get(packet.getId());
    if (ask == null || !ask.isEndedBy(packet)) {
      return;
    }
    cancel(ask);
    leaders.learn(ask.group, node);
    leaders.noteAdvice(ask.group, packet.getAdvisedDelayMillis());
    deliver(ask, packet.getResponse());
  }

  long heldResponses() {
    return heldResponses;
  }

  private void deliver(PendingRequest ask, Response response) {
    if (response.getHoldsOutput()) {
      heldResponses++;
    }
    if (response.getShards() > 0 && followsSplit(ask, response)) {
      return;
    }
    var asked = ask.request.getSpace();
    if (asked.hasPrepare() || asked.hasCheck()) {
      busyShards.note(
          Groups.shardOfGroup(ask.group), hosted.leads(ask.group), response.getBusyMillis());
    }
    combiner.advise(ask, response);
    ask.answer(response);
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
    ask.uncertain = ask.isUncertain();
    int group = Groups.ofShard(shardMap().shardOf(key));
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

  void onRedirect(String node, Packet packet) {
    var ask = asking.get(packet.getId());
    if (ask == null || !node.equals(ask.node)) {
      return;
    }
    recall(ask);
    follow(ask, node, packet.getRedirect());
  }

  private void follow(PendingRequest ask, String node, Redirect redirect) {
    // A redirect names no copy, so it answers one only if there was no other.
    ask.uncertain |= redirect.getDeposed() || ask.timeouts > 0;
    ask.unanswered = 0;
    var leader = redirect.getLeader();
    if (leader.isEmpty() || leader.equals(node) || ++ask.redirects > PROMPT_REDIRECTS) {
      strand(ask);
    } else {
      leaders.learn(ask.group, leader);
      transmit(ask, leader);
    }
  }

  void tick() {
    leaders.tick();
    busyShards.tick();
    hosted.hotChannels.tick(loop.millis());
    outAt.forEach(
        (node, out) -> {
          if (out.all > 0 && pinger.keepsSilent(node, out.prompt == 0)) {
            strandAt(node, _ -> true);
          }
        });
    if (++ticks % loop.timings().rpc().resendSweepTicks == 0) {
      resendOverdue();
      tellThoseCutOff();
      hosted.reportRequestRates();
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
    return hearsNoMajorityOf(group)
        ? stranded.getOrDefault(group, Set.of()).stream().takeWhile(this::isCutOff)
        : Stream.empty();
  }

  /** A majority that this node hears will elect a leader, and no other node could do better. */
  private boolean hearsNoMajorityOf(int group) {
    var replicas = leaders.candidates(group);
    return replicas.stream().filter(pinger::isSuspect).count() > (replicas.size() - 1) / 2;
  }

  private boolean isCutOff(PendingRequest ask) {
    return ticks - ask.strandedAtTick >= loop.timings().rpc().cutOffTicks;
  }

  /**
   * Asks every replica whether it leads. That costs a few small packets, however many requests
   * wait.
   */
  private void seek(int group) {
    var seek = Packet.newBuilder().setGroup(group).setReplyLane(lane).setSeek(true).build();
    leaders.candidates(group).forEach(node -> post.accept(node, seek));
  }

  void onLeading(String node, int group) {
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
