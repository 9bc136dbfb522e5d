package dev.fermata.core.cluster;

import dev.fermata.core.port.Formats;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.ControlResponse;
import dev.fermata.core.schema.Gossip;
import dev.fermata.core.schema.Heartbeat;
import dev.fermata.core.schema.Machine;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.NodeRecord;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.ControlRequests;
import dev.fermata.core.view.Views;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the node's view current, on lane 0. Views arrive in the answers to heartbeats. While
 * heartbeats go unanswered, the node asks seeds and peers for the view, since the control group may
 * have moved, or may be waiting for this very node.
 */
public final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

  private static final int TICKS_BETWEEN_WARNINGS = 40;

  private static final String NOT_ADMITTED =
      "the cluster has not admitted this node yet. If all the nodes that it knows have left, start it with a live one in --seeds";

  private final NodeState nodeState;
  private final Machine machine;
  private final Router router;
  private final Loop loop;
  private final ControlTimings timings;
  private final SeedDiscovery seeds;
  private final MovedMembers moved;
  private final Newcomers newcomers;
  private final @Nullable OwnTokenStore tokenStore;
  private final long recoveredAtMillis;

  /**
   * The newest view that has arrived. It is ahead of {@link NodeState#view} while it is being
   * saved.
   */
  private View newest;

  private long ticksInTouch;
  private long unbrokenTicks;
  private boolean saving;
  private boolean heartbeatInFlight;
  private boolean reporting;
  private boolean refused;
  private boolean hasJudgedSetup;
  private long silentTicks;

  public Membership(NodeState nodeState, Router router, Loop loop, Logs logs) {
    long boot = logs.boot(nodeState.self().getStart());
    this.machine = Machine.newBuilder().setBoot(boot).setDisk(nodeState.disk()).build();
    this.nodeState = nodeState;
    this.router = router;
    this.loop = loop;
    this.timings = loop.timings().control();
    this.seeds = new SeedDiscovery(nodeState, loop.random());
    this.moved = new MovedMembers(nodeState.settings().self().getPeer());
    this.newcomers = new Newcomers(nodeState, router, loop);
    this.silentTicks = timings.outOfTouchMemberTicks;
    this.newest = nodeState.view();
    this.recoveredAtMillis =
        loop.millis() + (Views.isBootstrapped(newest) ? ControlTimings.RECOVERY_MILLIS : 0);
    var store = logs.tokenStore();
    this.tokenStore = store == null ? null : new OwnTokenStore(store, loop.random());
    checkTokenStore();
    loop.every(ControlTimings.MEMBER_TICK_MILLIS, this::tick);
    loop.soon(this::tick);
  }

  static String whyNotAdmitted(View view) {
    return view.getReplicasPerShard() == 1 ? Views.ONE_REPLICA_TAKES_NO_NODE : NOT_ADMITTED;
  }

  private void checkTokenStore() {
    if (tokenStore != null) {
      tokenStore.check(Views.isBootstrapped(nodeState.view()));
    }
  }

  private void tick() {
    nodeState.setInTouch(++silentTicks < timings.outOfTouchMemberTicks);
    unbrokenTicks = nodeState.isInTouch() ? unbrokenTicks + 1 : 0;
    nodeState.setViewCurrent(unbrokenTicks >= timings.viewCurrentMemberTicks);
    nodeState.observeSettling(loop.millis());
    if (silentTicks % TICKS_BETWEEN_WARNINGS == 0) {
      if (Views.isBootstrapped(nodeState.view()) && !nodeState.wasMember()) {
        LOG.warn("Waiting, since {}", whyNotAdmitted(nodeState.view()));
      }
      nodeState
          .duplicateNodeAddress()
          .ifPresent(
              address ->
                  LOG.warn(
                      "The last view has this node's id up at {}. If another machine runs there, the"
                          + " cluster ignores this one until that has stopped",
                      address));
    }
    seeds.due().forEach(this::ask);
    if (nodeState.isViewCurrent()) {
      moved.clear();
      if (!hasJudgedSetup) {
        hasJudgedSetup = true;
        SetupWarnings.of(nodeState.view()).forEach(LOG::warn);
      }
    }
    moved.takeIntroduced().forEach(this::ask);
    newcomers.tick();
    if (silentTicks >= timings.gossipMemberTicks) {
      askAnyPeer();
    } else {
      contactDownNodes();
    }
    sendHeartbeat();
    reportWhileSaving();
  }

  private void askAnyPeer() {
    var peers = nodeState.view().getNodesList().stream().map(NodeInfo::getId).toList();
    var names = loop.random().nextBoolean() ? peers : nodeState.settings().seeds();
    if (!names.isEmpty()) {
      ask(names.get(loop.random().nextInt(names.size())));
    }
  }

  /**
   * Sends gossip to a node that is down, which then asks the sender for the view. Such a node may
   * be running, but unable to reach any node that it knows. The nodes share this work in rotation,
   * at about one packet a second in all.
   */
  private void contactDownNodes() {
    var nodes = nodeState.view().getNodesList();
    if (++ticksInTouch % timings.contactMemberTicks != 0 || nodes.isEmpty()) {
      return;
    }
    long calls = ticksInTouch / timings.contactMemberTicks;
    var caller = nodes.get((int) (calls % nodes.size()));
    if (caller.getId().equals(nodeState.self().getNode())) {
      var missing = nodes.stream().filter(node -> !node.getUp()).toList();
      if (!missing.isEmpty()) {
        ask(missing.get(loop.random().nextInt(missing.size())).getId());
      }
    }
  }

  private void ask(String name) {
    router.send(name, GossipWriter.ask(nodeState, name, 0, 0, View.getDefaultInstance()));
  }

  private void sendHeartbeat() {
    if (heartbeatInFlight || waitsForItsDisk() || refused || !Views.isBootstrapped(router.view())) {
      return;
    }
    heartbeatInFlight = true;
    send(false, this::onHeartbeatAnswer);
  }

  /**
   * Reports measurements while the node waits for its disk, so that operators see why the node is
   * silent. It sends no real heartbeats meanwhile, so that nothing waits forever for a node that
   * cannot save.
   */
  private void reportWhileSaving() {
    if (waitsForItsDisk() && !reporting && !refused && Views.isBootstrapped(router.view())) {
      reporting = true;
      send(
          true,
          response -> {
            reporting = false;
            offer(response.getView());
          });
    }
  }

  /** A quiet cluster has no view to save, and only the log then shows that the disk hangs. */
  private boolean waitsForItsDisk() {
    return saving
        || nodeState.routing().measurements().slowestSyncMillis()
            > loop.timings().raft().diskStallMillis;
  }

  private void send(boolean onlyReports, Consumer<ControlResponse> answered) {
    var zone = nodeState.settings().self().getZone();
    var measurements =
        nodeState
            .routing()
            .measurements()
            .latest(
                loop.millis(),
                node ->
                    Views.node(newest, node).filter(it -> !it.getZone().equals(zone)).isPresent());
    nodeState.routing().monitor().measured(measurements);
    var self = nodeState.settings().self().toBuilder().setWarming(nodeState.isStarting());
    self.setCallsEnded(nodeState.hasEndedItsCalls()).setTokenStore(tokenStore != null);
    self.setLacksData(nodeState.lacksData());
    self.setMachine(machine).addAllGroupsWithoutRoom(nodeState.groupsWithoutRoom(loop.millis()));
    var heartbeat =
        Heartbeat.newBuilder()
            .setNode(self)
            .addAllMeasurements(measurements)
            .putAllRequestRates(nodeState.routing().measurements().requestRates())
            .setSaving(onlyReports)
            .setRecovering(loop.millis() < recoveredAtMillis)
            .setWasMember(nodeState.wasMember())
            .setStart(nodeState.self().getStart())
            .setVersion(nodeState.view().getVersion());
    nodeState.diskUse.addTo(heartbeat);
    nodeState.routing().measurements().stealPermille().ifPresent(heartbeat::setStealPermille);
    ControlRequests.control(router, ControlRequest.newBuilder().setHeartbeat(heartbeat), answered);
  }

  private void onHeartbeatAnswer(ControlResponse response) {
    if (response.hasRefusal()) {
      LOG.warn("The cluster does not admit this node yet: {}", response.getRefusal());
      loop.after(timings.refusedPauseMillis, () -> heartbeatInFlight = false);
      return;
    }
    heartbeatInFlight = false;
    silentTicks = 0;
    nodeState.setInTouch(true);
    nodeState.setActingLeaders(response.getActingLeadersMap());
    offer(response.getView());
    sendHeartbeat();
  }

  public void onGossip(String node, Packet packet) {
    var gossip = packet.getGossip();
    offer(gossip.getView());
    moved.onGossip(gossip, nodeState.view());
    if (gossip.getAnswer()) {
      seeds.onAnswer(gossip);
      if (seeksThisCluster(gossip)) {
        router.send(node, GossipWriter.ask(nodeState, gossip.getAskedAs(), 0, 0, nodeState.view()));
      }
    } else {
      var sought = Views.isBootstrapped(newest) ? List.<String>of() : nodeState.settings().seeds();
      var movedTo = moved.addresses();
      var answer =
          GossipWriter.answer(nodeState, packet, lacksMyView(gossip), sought, movedTo).toBuilder();
      Runnable send = () -> router.send(node, answer.build());
      var sender = answer.getGossipBuilder().getSenderBuilder();
      sender.setBootstrapBoot(machine.getBoot()).setTokenStore(tokenStore != null);
      if (gossip.hasTokenStore() && tokenStore != null && !Views.isBootstrapped(newest)) {
        // Only a blank node marks its store at a founder's request.
        tokenStore.answer(
            gossip.getTokenStore(),
            step -> {
              answer.getGossipBuilder().setTokenStore(step);
              send.run();
            });
        return;
      }
      if (isCompatible(gossip.getCluster(), nodeState.view())) {
        newcomers.onQuestion(gossip, nodeState.view());
      }
      if (answer.getGossip().hasView()) {
        newcomers.onceSaved(gossip.getSender().getPeer(), send);
      } else {
        send.run();
      }
      if (gossip.getCluster().equals(newest.getCluster())
          && gossip.getVersion() > newest.getVersion()) {
        ask(node);
      }
    }
  }

  /**
   * Whether a blank node has a live member of this cluster as a seed, and so would join if it could
   * reach that seed. Its own address or a stale view is no evidence, since other clusters reuse
   * addresses.
   */
  private boolean seeksThisCluster(Gossip answer) {
    return nodeState.isInTouch()
        && nodeState.view().getNodesList().stream()
            .filter(node -> node.getUp() && !node.getPeer().equals(answer.getSender().getPeer()))
            .anyMatch(node -> answer.getSeedsList().contains(node.getPeer()));
  }

  private boolean lacksMyView(Gossip asker) {
    var view = nodeState.view();
    return asker.getVersion() < view.getVersion() && isCompatible(asker.getCluster(), view);
  }

  private static boolean isCompatible(String cluster, View view) {
    return cluster.isEmpty() || cluster.equals(view.getCluster());
  }

  /**
   * Accepts a newer view of this cluster. The first view decides permanently which cluster that is.
   */
  private void offer(View view) {
    if (view.getVersion() > newest.getVersion() && isCompatible(newest.getCluster(), view)) {
      var tooOld = Formats.whyTooOld(nodeState.settings().self().getMaxFormat(), view);
      if (tooOld.isPresent()) {
        refused = true;
        nodeState.refuse(tooOld.get());
        return;
      }
      newest = view;
      nodeState.setUnsaved(view);
      save();
    }
  }

  /**
   * Saves the newest view. Replicas follow only saved views, so a restart opens every possible
   * voter.
   */
  private void save() {
    if (saving || newest.getVersion() == nodeState.view().getVersion()) {
      return;
    }
    saving = true;
    var view = newest;
    loop.offload(() -> nodeState.save(view), this::adopt);
  }

  private void adopt(NodeRecord saved) {
    boolean joins = !Views.isBootstrapped(nodeState.view());
    if (joins) {
      LOG.info("Joined cluster {}", saved.getView().getCluster());
    } else {
      MemberChanges.report(nodeState.view(), saved.getView(), router.monitor());
    }
    if (saved.getView().getFormat() != nodeState.view().getFormat()) {
      LOG.info("The cluster writes format {}", saved.getView().getFormat());
    }
    saving = false;
    nodeState.adopt(saved);
    if (joins) {
      checkTokenStore();
    }
    for (int lane = 0; lane < nodeState.settings().lanes().count(); lane++) {
      var news = Packet.newBuilder().setLane(lane).setViewSaved(true).build();
      router.send(nodeState.self().getNode(), news);
    }
    save();
    loop.soon(this::sendHeartbeat);
  }
}
