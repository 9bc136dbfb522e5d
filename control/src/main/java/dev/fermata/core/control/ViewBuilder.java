package dev.fermata.core.control;

import static dev.fermata.core.port.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Formats;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.ArchiveSettings;
import dev.fermata.core.schema.AutoSplit;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.Created;
import dev.fermata.core.schema.Deploy;
import dev.fermata.core.schema.Drain;
import dev.fermata.core.schema.GrantChange;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.Moved;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Ramp;
import dev.fermata.core.schema.Restored;
import dev.fermata.core.schema.View;
import dev.fermata.core.schema.WriteMode;
import dev.fermata.core.view.DeployedPrograms;
import dev.fermata.core.view.Grants;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.view.Views;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Builds the next view. A method that can refuse a request returns the reason, or else null. */
final class ViewBuilder {
  private static final String FENCED =
      "Another cluster has been promoted in this one's place, so this one stays fenced and read-only."
          + " To use its data, back it up and restore that.";

  private final View before;
  private final long version;
  private final View.Builder next;
  private final Map<String, NodeInfo> nodes = new LinkedHashMap<>();

  ViewBuilder(View before) {
    this.before = before;
    this.version = before.getVersion() + 1;
    this.next = before.toBuilder();
    before.getNodesList().forEach(node -> nodes.put(node.getId(), node));
  }

  boolean isChanged() {
    return !build().toBuilder().setVersion(before.getVersion()).build().equals(before);
  }

  View build() {
    return next.clearNodes().addAllNodes(nodes.values()).setVersion(version).build();
  }

  int replicasPerShard() {
    return next.getReplicasPerShard();
  }

  Collection<NodeInfo> nodes() {
    return nodes.values();
  }

  NodeInfo node(String id) {
    return requireNonNull(nodes.get(id), id);
  }

  List<GroupInfo> groups() {
    return next.getGroupsList();
  }

  GroupInfo group(int group) {
    return next.getGroups(group);
  }

  int weight(int group) {
    return Math.max(1, group(group).getWeight());
  }

  void setWeight(int group, int weight) {
    next.setGroups(group, group(group).toBuilder().setWeight(weight));
  }

  int lanes(String node) {
    return Math.max(1, node(node).getLanes());
  }

  /** The lane on which a node runs its replica of a group, or would. */
  int laneOf(int group, String node) {
    return Lanes.ofGroup(group, lanes(node));
  }

  /** Whether replicas belong on this node. */
  static boolean takesReplicas(NodeInfo node) {
    return node.getStorage() && !node.getDraining();
  }

  /** False if some copy has lately found no room on the node's disk. */
  boolean hasRoom(String node) {
    return node(node).getGroupsWithoutRoomCount() == 0;
  }

  /** Whether the node's replica of this group cannot get its copy, for lack of room. */
  boolean lacksRoomFor(int group, String node) {
    return node(node).getUp() && node(node).getGroupsWithoutRoomList().contains(group);
  }

  int nodesThatTakeReplicas() {
    return (int) nodes.values().stream().filter(ViewBuilder::takesReplicas).count();
  }

  boolean releasesAreMixed() {
    return nodes().stream().mapToInt(NodeInfo::getMaxFormat).map(Formats::named).distinct().count()
        > 1;
  }

  boolean hasIdleMachines() {
    return Groups.hasIdleMachines(nodes(), groups().size() - 1);
  }

  /**
   * Records a node's description of itself, if there is one, and keeps the decisions made about it.
   */
  void enter(String id, @Nullable NodeInfo reported, boolean up) {
    var known = nodes.getOrDefault(id, NodeInfo.getDefaultInstance());
    var node = known.toBuilder().setId(id).setUp(up).setLost(known.getLost() && !up);
    if (reported != null) {
      node.setHttp(reported.getHttp())
          .setPeer(reported.getPeer())
          .setVersion(reported.getVersion())
          .setMaxFormat(reported.getMaxFormat())
          .setZone(reported.getZone())
          .setLanes(reported.getLanes())
          .setWarming(reported.getWarming())
          .setLacksData(reported.getLacksData())
          .setMachine(reported.getMachine())
          .clearGroupsWithoutRoom()
          .addAllGroupsWithoutRoom(reported.getGroupsWithoutRoomList())
          .setStorage(reported.getStorage())
          .setTokenStore(reported.getTokenStore())
          .setCallsEnded(reported.getCallsEnded() && known.getDraining())
          .setWorker(reported.getWorker() && !known.getDraining());
    }
    nodes.put(id, node.build());
  }

  /**
   * Takes a former member back as draining, if it has been removed. It may only have been cut off
   * when it was drained, and the operator has been told that it can be switched off.
   */
  void drainIfRemoved(String id) {
    nodes.computeIfAbsent(id, _ -> NodeInfo.newBuilder().setId(id).setDraining(true).build());
  }

  void editNodes(UnaryOperator<NodeInfo> edit) {
    nodes.replaceAll((_, node) -> edit.apply(node));
  }

  /** Takes the next step of an upgrade, if it can be taken: see {@link Formats}. */
  void upgrade(RebalancePlanner.SavedViews savedViews) {
    if (next.getFormat() < next.getRequiredFormat()) {
      if (nodes.keySet().stream()
          .allMatch(id -> savedViews.hasSaved(id, next.getRequiredSince()))) {
        next.setFormat(next.getRequiredFormat());
      }
    } else if (Formats.readByAll(nodes()) > next.getFormat()
        && nodes().stream().allMatch(NodeInfo::getUp)) {
      next.setRequiredFormat(Formats.readByAll(nodes())).setRequiredSince(version);
    }
  }

  void markLost(String id) {
    nodes.put(id, node(id).toBuilder().setUp(false).setLost(true).build());
  }

  boolean forgetIfDrained(String id) {
    boolean drained =
        node(id).getDraining()
            && groups().stream().noneMatch(group -> group.getReplicasList().contains(id));
    if (drained) {
      nodes.remove(id);
    }
    return drained;
  }

  boolean isOvertaken(ControlRequest request) {
    return Stamps.isOvertaken(next, request);
  }

  /** Carries out a request for a drain, but not its repeat: the node may have joined anew since. */
  @Nullable String drainOnce(ControlRequest request) {
    var drain = request.getDrain();
    return drain.getDraining() && Stamps.isRepeat(next, request) ? null : drain(drain);
  }

  void recordStamp(ControlRequest request) {
    Stamps.record(next, request);
  }

  /** Starts or cancels a drain. Returns the reason for a refusal, or null. */
  @Nullable String drain(Drain drain) {
    var node = nodes.get(drain.getNode());
    if (node == null) {
      return "The cluster has no node '" + drain.getNode() + "'.";
    }
    if (drain.getDraining()
        && takesReplicas(node)
        && nodesThatTakeReplicas() <= replicasPerShard()) {
      return "Each shard needs %d nodes, and without %s there would be fewer. Add a node first."
          .formatted(replicasPerShard(), node.getId());
    }
    nodes.put(node.getId(), node.toBuilder().setDraining(drain.getDraining()).build());
    return null;
  }

  /** Applies a deploy. Returns the reason for a refusal, or null. */
  @Nullable String deploy(Deploy deploy) {
    boolean inForce =
        deploy.getTypesList().stream().allMatch(type -> isInForce(deploy, type))
            && next.getServicesMap().entrySet().containsAll(deploy.getServicesMap().entrySet())
            && next.getServiceUsersMap()
                .entrySet()
                .containsAll(deploy.getServiceUsersMap().entrySet())
            && next.getServiceRatesMap()
                .entrySet()
                .containsAll(deploy.getServiceRatesMap().entrySet())
            && deploy.getServiceLimitsMap().entrySet().stream()
                .allMatch(it -> next.getServiceLimitsOrDefault(it.getKey(), 0) == it.getValue());
    if (inForce) {
      return null;
    }
    if (next.getWriteMode().getReadOnly()) {
      return "the cluster is read-only.";
    }
    if (next.getDeployedIn() > deploy.getAfter()) {
      return "another deploy overtook this one. Deploy again if this one should stand.";
    }
    if (next.getProgramsClosedIn() > deploy.getAfter()) {
      return "unused programs were being removed meanwhile. Deploy again.";
    }
    var replaced = new LinkedHashSet<>(next.getReplacedProgramsList());
    replaced.addAll(DeployedPrograms.in(next));
    for (var type : deploy.getTypesList()) {
      var ramp = rampOf(deploy, type);
      if (ramp == null) {
        next.putTypes(type, deploy.getProgram()).removeRamps(type);
      } else {
        next.putRamps(type, ramp);
      }
    }
    replaced.removeAll(DeployedPrograms.in(next));
    next.clearReplacedPrograms().addAllReplacedPrograms(replaced);
    next.putAllServiceLimits(deploy.getServiceLimitsMap());
    next.putAllServiceRates(deploy.getServiceRatesMap());
    next.putAllServiceUsers(deploy.getServiceUsersMap());
    next.putAllServices(deploy.getServicesMap()).setDeployedIn(version);
    return null;
  }

  private boolean isInForce(Deploy deploy, String type) {
    var ramp = rampOf(deploy, type);
    return Objects.equals(ramp, next.getRampsMap().get(type))
        && (ramp != null || deploy.getProgram().equals(next.getTypesMap().get(type)));
  }

  /** Null if the deploy is to have all of this type, as it does if no other program has it. */
  private @Nullable Ramp rampOf(Deploy deploy, String type) {
    var program = deploy.getProgram();
    return deploy.hasRampPercent() && !next.getTypesOrDefault(type, program).equals(program)
        ? Ramp.newBuilder().setProgram(program).setPercent(deploy.getRampPercent()).build()
        : null;
  }

  @Nullable String grant(GrantChange change) {
    return Grants.change(next, change);
  }

  /** Lets no new workflow begin on those of these programs that no type names. */
  void closePrograms(List<ByteString> programs) {
    var open =
        next.getReplacedProgramsList().stream().filter(it -> !programs.contains(it)).toList();
    next.clearReplacedPrograms().addAllReplacedPrograms(open).setProgramsClosedIn(version);
  }

  /** Ends a restore. Returns the reason for a refusal, or null. */
  @Nullable String endRestore(Restored restored) {
    if (next.getRestoring()) {
      next.setRestoring(false).setDeployedIn(version);
      if (restored.hasPosition()) {
        next.getOriginBuilder().setPosition(restored.getPosition());
      }
      if (restored.hasAutoSplit()) {
        setAutoSplit(AutoSplitter.forFounders(restored.getAutoSplit(), List.copyOf(nodes())));
      }
      next.clearAncestors().addAllAncestors(restored.getAncestorsList());
      if (restored.hasBackupOffset()) {
        next.setBackupOffset(restored.getBackupOffset());
      }
      next.putAllTypes(restored.getTypesMap()).putAllServices(restored.getServicesMap());
      next.putAllRamps(restored.getRampsMap());
      next.putAllServiceLimits(restored.getServiceLimitsMap());
      next.putAllServiceRates(restored.getServiceRatesMap());
      next.putAllServiceUsers(restored.getServiceUsersMap());
      next.putAllGrants(restored.getGrantsMap());
      Stamps.inherit(next, restored.getStamps());
    }
    return next.hasOrigin() ? null : "this cluster was not restored from a backup";
  }

  boolean isRestoring() {
    return next.getRestoring();
  }

  /** Changes the archive's settings. Returns the reason for a refusal, or null. */
  @Nullable String setArchive(ArchiveSettings asked) {
    var present = next.getArchive();
    var unchanged = asked.toBuilder().setSince(present.getSince());
    if (unchanged.setReleasedSince(present.getReleasedSince()).build().equals(present)) {
      if (asked.getReleasedSince() == present.getSince()) {
        next.setArchive(unchanged.setReleasedSince(present.getSince()));
      }
      return null;
    }
    if (present.getState() == ArchiveSettings.State.FENCED) {
      return FENCED;
    }
    boolean isStopped =
        present.getState() == ArchiveSettings.State.STOPPING
            || present.getState() == ArchiveSettings.State.OFF;
    if (asked.getState() == ArchiveSettings.State.STOPPING && isStopped) {
      return null; // An earlier try may have done that.
    }
    if (asked.getSince() != present.getSince()) {
      return "Another change of the archive overtook this one. Ask again if this one should stand.";
    }
    next.setArchive(asked.toBuilder().setSince(version));
    if (asked.getState() == ArchiveSettings.State.FENCED) {
      next.setWriteMode(WriteMode.newBuilder().setReadOnly(true).setSince(version));
    }
    return null;
  }

  /** Sets or clears the read-only mode. Returns the reason for a refusal, or null. */
  @Nullable String setWriteMode(WriteMode asked) {
    if (asked.getReadOnly() == next.getWriteMode().getReadOnly()) {
      return null;
    }

    if (!asked.getReadOnly() && next.getArchive().getState() == ArchiveSettings.State.FENCED) {
      return FENCED;
    }
    if (next.getPendingShards() > 0) {
      return "The cluster is being resharded. Make it read-only afterwards.";
    }
    if (next.getWriteMode().getSince() > asked.getSince()) {
      return "Another change of the mode overtook this one. Ask again if this one should stand.";
    }
    next.setWriteMode(asked.toBuilder().setSince(version));
    return null;
  }

  /** Replaces the preferred zones. Returns the reason for a refusal, or null. */
  @Nullable String preferZones(List<String> zones) {
    var known =
        nodes().stream()
            .map(NodeInfo::getZone)
            .filter(zone -> !zone.isEmpty())
            .distinct()
            .sorted()
            .toList();
    for (var zone : zones) {
      if (!known.contains(zone)) {
        return "No node is in the zone '%.100s'. The nodes' zones are %s.".formatted(zone, known);
      }
    }
    next.clearPreferredZones()
        .addAllPreferredZones(known.stream().filter(zones::contains).toList());
    return null;
  }

  boolean isInPreferredZone(String node) {
    return Views.isInPreferredZone(next, node(node));
  }

  /** Adds a shard without keys, whose replicas these processes will create. */
  void addShard(Map<String, Long> initialMembers) {
    next.setInitialShards(ShardMap.of(before).initial());
    next.setPendingShards(next.getPendingShards() + 1);
    next.addGroups(newGroup(initialMembers));
  }

  /** Gives a shard that is being created other initial members. Earlier reports no longer count. */
  void restartCreation(int group, Map<String, Long> initialMembers) {
    invariant(Views.isBeingCreated(group(group)), "group %s may have run", group);
    next.setGroups(group, newGroup(initialMembers));
  }

  private GroupInfo newGroup(Map<String, Long> initialMembers) {
    var group = GroupInfo.newBuilder();
    initialMembers.keySet().forEach(id -> group.putAbsentees(id, node(id).getMachine()));
    return group
        .addAllInitialMembers(initialMembers.keySet())
        .addAllReplicas(initialMembers.keySet())
        .addAllWanted(initialMembers.keySet())
        .addAllUncreated(initialMembers.keySet())
        .putAllBootstrapStarts(initialMembers)
        .setBootstrapVersion(version)
        .setSince(version)
        .build();
  }

  void noteCreated(Created created) {
    var group = reportedGroup(created.getGroup());
    if (Views.isBeingCreated(group)
        && group.getBootstrapVersion() == created.getBootstrapVersion()) {
      next.setGroups(created.getGroup(), group.toBuilder().removeAbsentees(created.getNode()));
      stopWaitingFor(created.getGroup(), created.getNode());
    }
  }

  /** A shard that is being created may run once it waits for no node. */
  void stopWaitingFor(int group, String node) {
    var left = new ArrayList<>(group(group).getUncreatedList());
    left.remove(node);
    var noted = group(group).toBuilder().clearUncreated().addAllUncreated(left);
    next.setGroups(group, left.isEmpty() ? noted.clearBootstrapStarts() : noted);
  }

  /** Whether the group is a shard that has no keys yet. */
  boolean isPending(int group) {
    return group >= groups().size() - next.getPendingShards();
  }

  void noteServingShards(int shards) {
    next.setPendingShards(Math.clamp(groups().size() - 1L - shards, 0, next.getPendingShards()));
  }

  /** With null, the number of shards stays as it is. */
  void setAutoSplit(@Nullable AutoSplit policy) {
    if (policy == null) {
      next.clearAutoSplit();
    } else {
      next.setAutoSplit(policy);
    }
  }

  /** Why shards cannot be added now, or null. */
  @Nullable String whyNoResharding() {

    if (next.getWriteMode().getReadOnly()) {
      return "The cluster is read-only.";
    }
    return next.getRestoring() ? "The cluster is still being restored." : null;
  }

  /**
   * Starts a move to these voters. Nodes that are leaving keep their replicas until it is finished.
   */
  void want(int group, List<String> voters) {
    var replicas = new LinkedHashSet<>(group(group).getReplicasList());
    var joining = voters.stream().filter(voter -> !replicas.contains(voter)).toList();
    replicas.addAll(joining);
    next.setGroups(
        group,
        group(group).toBuilder()
            .clearWanted()
            .addAllWanted(voters)
            .clearReplicas()
            .addAllReplicas(replicas)
            .addAllJoining(joining)
            .setMoving(true)
            .clearAwaitsStore()
            .setSince(version));
  }

  void finishMove(Moved moved) {
    var group = reportedGroup(moved.getGroup());
    if (group.getSince() != moved.getSince()) {
      return;
    }
    if (moved.getAwaitsStore()) {
      next.setGroups(moved.getGroup(), group.toBuilder().setAwaitsStore(group.getMoving()));
    } else if (group.getMoving()) {
      var arrived = group.toBuilder();
      group.getAbsenteesMap().keySet().stream()
          .filter(node -> !group.getWantedList().contains(node))
          .forEach(arrived::removeAbsentees);
      next.setGroups(
          moved.getGroup(),
          arrived
              .clearReplicas()
              .addAllReplicas(group.getWantedList())
              .clearJoining()
              .setMoving(false)
              .clearAwaitsStore()
              .setSince(version));
    }
  }

  /** A group that a node reports on. A deposed leader may not know it, and gets an empty one. */
  private GroupInfo reportedGroup(int group) {
    return group < groups().size() ? group(group) : GroupInfo.getDefaultInstance();
  }

  void prefer(int group, String leader) {
    if (!group(group).getPreferredLeader().equals(leader)) {
      next.setGroups(group, group(group).toBuilder().setPreferredLeader(leader));
    }
  }
}
