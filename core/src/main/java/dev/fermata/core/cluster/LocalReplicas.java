package dev.fermata.core.cluster;

import static java.util.function.Predicate.not;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.archive.StoredMark;
import dev.fermata.core.backup.Images;
import dev.fermata.core.control.Control;
import dev.fermata.core.control.GroupReconciler;
import dev.fermata.core.home.leader.ReplyCheck;
import dev.fermata.core.home.task.TriggerRuns;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.ControlCommand;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.Created;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.ReplicaReport;
import dev.fermata.core.schema.View;
import dev.fermata.core.shard.Shard;
import dev.fermata.core.view.AgreedClock;
import dev.fermata.core.view.ControlRequests;
import dev.fermata.core.view.Positions;
import dev.fermata.core.view.Views;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas that run on one lane. They are opened and deleted according to the saved view. */
public final class LocalReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(LocalReplicas.class);

  private static final int TICKS_UNTIL_EXPLAINING = 30;

  private record LocalReplica(Log<?, ?> log, GroupReconciler reconciler) {}

  private final NodeState nodeState;
  private final int lane;
  private final Loop loop;
  private final LaneScheduler scheduler;
  private final Router router;
  private final Logs logs;
  private final Images images;
  private final Positions positions;
  private final AgreedClock agreedClock;

  private final TriggerRuns triggerRuns;
  private final ReplyCheck replyCheck;
  private final Map<Integer, LocalReplica> localReplicas = new TreeMap<>();
  private final Map<Integer, Integer> leaderlessTicks = new TreeMap<>();

  private long measureAtMillis = Long.MIN_VALUE;

  /** The bootstrap version of each replica that this process has created and not yet opened. */
  private final Map<Integer, Long> createdVersions = new TreeMap<>();

  /** How many blank replicas of each group are on their way to the disk. */
  private final Map<Integer, Integer> creationsUnderWay = new TreeMap<>();

  /** The new shards of this node whose replicas do not run yet, since they are being created. */
  private final Set<Integer> notYetRunning = new TreeSet<>();

  /** Those of them that were on this disk when an operator declared it trusted. */
  private final Set<Integer> trustedWhenOpened = new TreeSet<>();

  /** The groups that began without this node, and whose replicas this process has seen to. */
  private final Set<Integer> createdLate = new TreeSet<>();

  /** The groups that were opened at this node's start, and have yet to catch up. */
  private final Set<Integer> returning = new TreeSet<>();

  private boolean hasSeenAView;

  public LocalReplicas(
      NodeState nodeState,
      int lane,
      Loop loop,
      LaneScheduler scheduler,
      Router router,
      Logs logs,
      Positions positions,
      AgreedClock agreedClock,
      TriggerRuns triggerRuns,
      ReplyCheck replyCheck) {
    this.nodeState = nodeState;
    this.lane = lane;
    this.loop = loop;
    this.scheduler = scheduler;
    this.router = router;
    this.logs = logs;
    this.images = new Images(nodeState.self().getNode(), loop);
    this.positions = positions;
    this.agreedClock = agreedClock;

    this.triggerRuns = triggerRuns;
    this.replyCheck = replyCheck;
  }

  public void follow(View view) {
    // Replicas look themselves up in the router's view, so that must not be the older one.
    if (view.getVersion() > router.view().getVersion()) {
      router.see(view);
    }
    var self = nodeState.self().getNode();
    var mine = Views.groupsOn(view, self);
    List.copyOf(localReplicas.keySet()).stream().filter(not(mine::contains)).forEach(this::retire);
    boolean isFirstView = !hasSeenAView;
    if (!hasSeenAView) {
      hasSeenAView = true;
      mine.stream().filter(this::belongsHere).forEach(returning::add);
      nodeState.groupsLeft().stream()
          .filter(not(mine::contains))
          .forEach(g -> deleteLeftovers(g, view));
    }
    notYetRunning.clear();
    trustedWhenOpened.retainAll(mine);
    for (int group : mine) {
      if (belongsHere(group) && !localReplicas.containsKey(group)) {
        var info = view.getGroups(group);
        if (Views.isBeingCreated(info)) {
          notYetRunning.add(group);
          createIfChosen(group, info);
        } else if (creationsUnderWay.containsKey(group)) {
          notYetRunning.add(group);
        } else if (isAbsentee(info) && createdLate.add(group)) {
          notYetRunning.add(group);
          createLate(group, info);
        } else {
          open(group, info, isFirstView && mayBootstrap(group, view));
        }
      }
    }
  }

  /**
   * Creates the blank replica of a new shard, and tells the control group. Only the process that
   * the view names may do so: it is older than the group, so its disk has forgotten nothing of it.
   */
  private void createIfChosen(int group, GroupInfo info) {
    var self = nodeState.self();
    long version = info.getBootstrapVersion();
    if (!Views.namesProcess(info, self.getNode(), self.getStart())
        || createdVersions.getOrDefault(group, 0L) == version) {
      return;
    }
    createdVersions.put(group, version);
    var created =
        Created.newBuilder().setGroup(group).setBootstrapVersion(version).setNode(self.getNode());
    var report = ControlRequest.newBuilder().setCreated(created);
    creationsUnderWay.merge(group, 1, Integer::sum);
    logs.create(
        group,
        version,
        () -> {
          ControlRequests.control(router, report, _ -> {});
          onCreated(group);
        });
  }

  /**
   * Whether the group began without this node, which still has the boot or the disk that it was
   * chosen with. Any other empty disk may have lost the replica.
   */
  private boolean isAbsentee(GroupInfo info) {
    var chosen = info.getAbsenteesMap().get(nodeState.self().getNode());
    return chosen != null
        && (chosen.getDisk() == nodeState.disk()
            || chosen.getBoot() == logs.boot(nodeState.self().getStart()));
  }

  private void createLate(int group, GroupInfo info) {
    long boot = info.getAbsenteesOrThrow(nodeState.self().getNode()).getBoot();
    creationsUnderWay.merge(group, 1, Integer::sum);
    logs.createLate(group, info.getBootstrapVersion(), boot, () -> onCreated(group));
  }

  /** If this node was thought lost, the group may have begun without waiting for the report. */
  private void onCreated(int group) {
    creationsUnderWay.computeIfPresent(group, (_, count) -> count > 1 ? count - 1 : null);
    if (!Views.isBeingCreated(nodeState.view().getGroups(group))) {
      follow(nodeState.view());
    }
  }

  private boolean belongsHere(int group) {
    return nodeState.settings().lanes().ofGroup(group) == lane;
  }

  /** Deletes a replica again, in case the previous process ended before it finished doing so. */
  private void deleteLeftovers(int group, View view) {
    if (belongsHere(group)) {
      open(group, view.getGroups(group), false);
      retire(group);
    }
  }

  /**
   * Whether this node is known never to have had its initial replica of a group. That is so in the
   * very process that the bootstrap found blank, and in a later one whose machine has neither
   * rebooted nor acknowledged anything since. Any other empty disk may have lost the replica.
   */
  private boolean mayBootstrap(int group, View view) {
    var self = nodeState.self();
    var node = Views.node(view, self.getNode()).orElseThrow();
    return node.hasBootstrapStart()
        && Views.hasInitialMembers(view.getGroups(group))
        && (node.getBootstrapStart() == self.getStart()
            || (node.getBootstrapBoot() == logs.boot(self.getStart())
                && logs.hasAcknowledgedNothing(group)));
  }

  private void open(int group, GroupInfo info, boolean bootstrap) {
    if (group == Groups.CONTROL) {
      open(group, info, bootstrap, ControlCommand.parser(), this::control);
    } else {
      int shard = Groups.shardOfGroup(group);
      this.<Command, Object>open(
          group, info, bootstrap, Command.parser(), (log, store) -> shard(shard, log, store));
    }
  }

  private Control control(Log<ControlCommand, View> log, Store store) {
    return new Control(log, store, router, loop, nodeState.settings().rebuildAfterMillis());
  }

  private Shard shard(int shard, Log<Command, Object> log, Store store) {
    return new Shard(
        shard,
        log,
        store,
        images,
        router,
        loop,
        scheduler,
        positions,
        agreedClock,
        triggerRuns,
        replyCheck,
        nodeState.archiveLease(),
        nodeState.settings().shard());
  }

  private <C extends MessageLite, R> void open(
      int group,
      GroupInfo info,
      boolean bootstrap,
      Parser<C> commands,
      BiFunction<Log<C, R>, Store, StateMachine<C, R>> machines) {
    createdVersions.remove(group);
    var reconciler = new GroupReconciler(group, router);
    reconciler.noteCold();
    var log =
        logs.open(
            group,
            info.getInitialMembersList(),
            info.getBootstrapVersion(),
            bootstrap,
            commands,
            machines.andThen(reconciler::watching));
    if (nodeState.view().getNodesCount() > 1 || !nodeState.settings().seeds().isEmpty()) {
      // Earlier releases allowed one replica on several nodes, so the group may have moved away.
      // A disk that was copied before the second node joined has only its seeds to show for that.
      log.holdLoneVoter();
    }
    if (group != Groups.CONTROL) {
      log.keepsAbove(StoredMark::keepsLogAbove);
    }
    if (info.getBootstrapVersion() > 0) {
      log.fillsUntil(state -> Shard.hasKeys(Groups.shardOfGroup(group), state));
    }
    localReplicas.put(group, new LocalReplica(log, reconciler));
    router.replicaOpened(group, log);
    if (trustedWhenOpened.remove(group)) {
      log.trustDisk();
    }
  }

  private void retire(int group) {
    var localReplica = localReplicas.remove(group);
    if (localReplica != null) {
      LOG.info("Group {} has moved away; deleting what this node has of it", group);
      leaderlessTicks.remove(group);
      nodeState.diskUse.forget(group);
      router.replicaClosed(group);
      localReplica.log().retire();
    }
  }

  public void tick() {
    nodeState.stuckLanes.tick(lane);
    images.tick();
    boolean stopping = nodeState.isStopping();
    if (nodeState.isWarming()) {
      localReplicas.values().forEach(it -> it.reconciler().noteCold());
    }
    localReplicas.values().forEach(it -> it.reconciler().tick(it.log(), stopping));
    noteCatchingUp();
    nodeState.noteLackOfData(
        lane,
        localReplicas.entrySet().stream()
            .anyMatch(it -> it.getValue().log().lacksData() && votesIn(it.getKey())));
    localReplicas.forEach((group, localReplica) -> explainIfLeaderless(group, localReplica.log()));
    localReplicas.forEach(
        (group, it) -> nodeState.noteRoom(group, it.log().lacksRoom(), loop.millis()));
    if (nodeState.view().hasAutoSplit() && loop.millis() >= measureAtMillis) {
      measureAtMillis = loop.millis() + ControlTimings.MEASURE_DISK_MILLIS;
      localReplicas.forEach((group, it) -> nodeState.diskUse.measure(group, it.log()));
      nodeState.diskUse.noteSpare(logs.spareBytes());
    }
  }

  private boolean votesIn(int group) {
    var view = nodeState.view();
    return group < view.getGroupsCount()
        && Settling.votersOf(view.getGroups(group)).anyMatch(nodeState.self().getNode()::equals);
  }

  private void noteCatchingUp() {
    boolean any = false;
    for (int group : List.copyOf(returning)) {
      var replica = localReplicas.get(group);
      if (replica != null && replica.log().isCatchingUp()) {
        any = true;
      } else if (replica == null || replica.log().leader() != null) {
        returning.remove(group);
      }
    }
    nodeState.noteCatchingUp(lane, any);
  }

  private void explainIfLeaderless(int group, Log<?, ?> log) {
    if (log.leader() != null) {
      leaderlessTicks.remove(group);
    } else if (leaderlessTicks.merge(group, 1, Integer::sum) == TICKS_UNTIL_EXPLAINING) {
      LOG.info("Group {} has had no leader here for 3 s: {}", group, log.report().waitingFor());
    }
  }

  /** Serves a step of a backup from an image that was taken here, whoever leads its shard now. */
  public void onImageRequest(String node, Packet packet) {
    var reply = Packet.newBuilder().setLane(packet.getReplyLane()).setId(packet.getId());
    images.serve(
        packet.getImageRequest(), it -> router.send(node, reply.setImageResponse(it).build()));
  }

  public void onProbe(String node, Packet packet) {
    var report = ReplicaReport.newBuilder().setGroup(packet.getGroup());
    var localReplica = localReplicas.get(packet.getGroup());
    var probe = packet.getProbe();
    boolean trusts = probe.hasTrustStart() && probe.getTrustStart() == nodeState.self().getStart();
    if (localReplica == null) {
      report.setWaitingFor("this node has not opened its replica yet");
      if (trusts && notYetRunning.contains(packet.getGroup())) {
        trustedWhenOpened.add(packet.getGroup());
      }
    } else {
      if (trusts) {
        localReplica.log().trustDisk();
      }
      var state = localReplica.log().report();
      report.setTerm(state.term()).setWaitingFor(state.waitingFor()).setVotes(state.votes());
      report.setAppliedIndex(state.appliedIndex()).setDamage(state.damage());
      report.setFormat(router.format());
      report.setLeading(localReplica.reconciler().isLeading());
      report.setKeepsLead(localReplica.reconciler().keepsLead());
    }
    var reply = Packet.newBuilder().setLane(packet.getReplyLane()).setId(packet.getId());
    router.send(node, reply.setReport(report).build());
  }
}
