package dev.fermata.core.cluster;

import com.google.protobuf.ByteString;
import dev.fermata.core.backup.Backups;
import dev.fermata.core.port.Sequencer;
import dev.fermata.core.program.LocalDeploys;
import dev.fermata.core.program.ProgramLoader;
import dev.fermata.core.program.ProgramSchemas;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Callback;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.rpc.RestoredPositions;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.ControlResponse;
import dev.fermata.core.schema.Drain;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Origin;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Probe;
import dev.fermata.core.schema.ReplicaReport;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.schema.View;
import dev.fermata.core.schema.Zones;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.core.view.ControlRequests;
import dev.fermata.core.view.DeployedPrograms;
import dev.fermata.core.view.Grants;
import dev.fermata.core.view.Grants.Grant;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.view.Views;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves operators' requests on one node. Each request is safe to repeat, and has a deadline. */
public final class Admin {
  /** A program that every node can now run. */
  public record Deployed(String hash, List<String> types, List<String> warnings) {}

  public static final int MAX_JAR_BYTES = 32 << 20;
  private static final String NOT_JOINED =
      "this node is in no cluster yet. Run 'fermata init', or check that its seeds are up.";

  private final AdminJobs jobs;
  private final Sequencer positions;
  private final ProgramLoader programLoader;

  public Admin(AdminJobs jobs, Sequencer positions, ProgramLoader programLoader) {
    this.programLoader = programLoader;
    this.jobs = jobs;
    this.positions = positions;
  }

  /**
   * Bootstraps a cluster from the running nodes at these peer addresses, unless any of them is in
   * one already, and returns the cluster's id.
   */
  public void bootstrap(
      List<String> peers, int shards, int replicas, Consumer<Outcome<String>> then) {
    bootstrap(peers, shards, replicas, null, then);
  }

  /**
   * Bootstraps a cluster. Given an origin, the cluster serves nothing until that backup is loaded.
   *
   * @param shards null to leave their number to the cluster
   */
  public void bootstrap(
      List<String> peers,
      @Nullable Integer shards,
      int replicas,
      @Nullable Origin origin,
      Consumer<Outcome<String>> then) {
    bootstrap(new Founding(peers, shards, replicas, origin, false), then);
  }

  /** Bootstraps a cluster, and marks the token store that its nodes have. */
  public void bootstrap(Founding asked, Consumer<Outcome<String>> then) {
    var peers = asked.peers();
    var shards = asked.shards();
    int replicas = asked.replicas();
    if (shards != null && (shards < 1 || shards > ShardMap.MAX_SHARDS)) {
      then.accept(invalid("a cluster has 1 to " + ShardMap.MAX_SHARDS + " shards"));
    } else if (replicas != 1 && replicas != 3 && replicas != 5) {
      then.accept(invalid("a shard has 1, 3 or 5 replicas"));
    } else if (peers.isEmpty() || !peers.stream().allMatch(peer -> peer.contains(":"))) {
      then.accept(invalid("list the nodes by their peer addresses, as host:port"));
    } else {
      new ClusterBootstrap(jobs, asked, then).start();
    }
  }

  /** Gives a client the stamp for a request that it has yet to send. See {@link Stamps}. */
  public void newStamp(Consumer<Outcome<Stamp>> then) {
    atNextPosition(now -> new Outcome.Done<>(Stamps.at(now)), then);
  }

  /** Gives the stamp of a request that has arrived: the one that it carries, or an undated one. */
  public void stamp(Stamp carried, Consumer<Outcome<Stamp>> then) {
    atNextPosition(now -> stampAt(now, carried), then);
  }

  private void atNextPosition(
      Function<Position, Outcome<Stamp>> stamping, Consumer<Outcome<Stamp>> then) {
    if (!hasJoined()) {
      then.accept(new Outcome.Unknown<>(NOT_JOINED));
      return;
    }
    var job =
        jobs.begin(
            jobs.router.timings().request().adminTimeoutMillis,
            () -> new Outcome.Unknown<>("the control group did not answer"),
            then);
    var answer = new Callback<Position>(now -> job.end(stamping.apply(now)));
    job.atEnd(answer::cancel);
    positions.next(answer);
  }

  private Outcome<Stamp> stampAt(Position now, Stamp carried) {
    var view = jobs.router.view();
    if (carried.equals(Stamps.NONE)) {
      return new Outcome.Done<>(Stamps.at(now).toBuilder().setUndated(true).build());
    }
    // A stamp from the future would shut out every request until then.
    var began = carried.getPosition();
    if (SerialOrder.isBefore(now, began) || RestoredPositions.isForeign(began, now, view)) {
      return invalid("this cluster did not give out that stamp");
    }
    return new Outcome.Done<>(carried);
  }

  /** Makes a JAR the program for its workflow types, and sets the addresses of its services. */
  public void deploy(
      ByteString jar, Map<String, String> services, Consumer<Outcome<Deployed>> then) {
    deploy(jar, ServiceSettings.of(services), then);
  }

  public void deploy(ByteString jar, ServiceSettings services, Consumer<Outcome<Deployed>> then) {
    deploy(Namespace.DEFAULT, jar, services, Set.of(), Stamps.NONE, then);
  }

  /**
   * The workflow types in {@code replaced} may be taken over from an unrelated program. An entry
   * {@code channel:NAME} lets that channel's record change so that stored tuples no longer match.
   */
  public void deploy(
      Namespace namespace,
      ByteString jar,
      ServiceSettings services,
      Set<String> replaced,
      Stamp stamp,
      Consumer<Outcome<Deployed>> then) {
    deploy(namespace, jar, services, replaced, OptionalInt.empty(), stamp, then);
  }

  /**
   * @param rampPercent if present, the JAR gets only that share of the new workflows of each type
   *     that has another program
   */
  public void deploy(
      Namespace namespace,
      ByteString jar,
      ServiceSettings services,
      Set<String> replaced,
      OptionalInt rampPercent,
      Stamp stamp,
      Consumer<Outcome<Deployed>> then) {
    if (rampPercent.orElse(0) < 0 || rampPercent.orElse(0) > DeployedPrograms.ALL) {
      then.accept(invalid("a ramp is a percentage from 0 to 100"));
    } else if (!services.hasOnlyLocalNames()) {
      then.accept(invalid("a service's name cannot begin with the character U+000E"));
    } else if (jar.size() > MAX_JAR_BYTES) {
      then.accept(invalid("a JAR may have up to " + MAX_JAR_BYTES + " bytes"));
    } else if (!hasJoined()) {
      then.accept(new Outcome.Unknown<>(NOT_JOINED));
    } else if (jobs.router.view().getRestoring()) {
      then.accept(new Outcome.Unknown<>(Backups.RESTORING));
    } else {
      new Deployment(
              jobs, programLoader, namespace, jar, services, replaced, rampPercent, stamp, then)
          .start();
    }
  }

  /** Loads the program of each workflow type that a namespace has deployed, by its local name. */
  public void programs(Namespace namespace, Consumer<Outcome<ProgramSchemas.Programs>> then) {
    if (!hasJoined()) {
      then.accept(new Outcome.Unknown<>(NOT_JOINED));
      return;
    }
    var view = LocalDeploys.in(jobs.router.view(), namespace);
    var hashes = DeployedPrograms.in(view);
    var loaded = new HashMap<ByteString, Program>();
    var job =
        jobs.begin(
            jobs.router.timings().request().listTimeoutMillis,
            () -> new Outcome.Unknown<>("This node has not yet loaded the deployed programs."),
            then);
    Runnable endIfComplete =
        () -> {
          if (loaded.size() == hashes.size()) {
            job.end(new Outcome.Done<>(ProgramSchemas.Programs.of(view, loaded)));
          }
        };
    endIfComplete.run();
    for (var hash : hashes) {
      programLoader.load(
          hash,
          program -> {
            loaded.put(hash, program);
            endIfComplete.run();
          });
    }
  }

  /** Takes one step of a backup or of a restore. */
  public void backup(BackupRequest step, Consumer<Outcome<BackupResponse>> then) {
    if (!hasJoined()) {
      then.accept(new Outcome.Unknown<>(NOT_JOINED));
      return;
    }
    var late = "shard %d or the control group did not answer".formatted(step.getShard());
    var job =
        jobs.begin(
            jobs.router.timings().request().adminTimeoutMillis,
            () -> new Outcome.Unknown<>(late),
            then);
    if (step.getNode().isEmpty()) {
      Backups.relay(jobs.router, positions, step, job::end, job::atEnd);
    } else {
      askHolderOfImage(step, job);
    }
  }

  private void askHolderOfImage(BackupRequest step, AdminJobs.Job<Outcome<BackupResponse>> job) {
    if (step.getShard() < 0 || step.getShard() >= ShardMap.MAX_SHARDS) {
      job.end(invalid("there is no shard " + step.getShard()));
      return;
    }
    if (step.getShard() >= Groups.shardGroupCount(jobs.router.view())) {
      job.end(new Outcome.Unknown<>("this node has not heard of shard " + step.getShard()));
      return;
    }
    var packet = Packet.newBuilder().setGroup(Groups.ofShard(step.getShard())).setId(job.id);
    packet.setReplyLane(jobs.lane).setImageRequest(step);
    job.listen((_, answer) -> job.end(Backups.outcomeOf(step, answer.getImageResponse())));
    job.repeat(
        jobs.router.timings().rpc().resend.firstMillis(),
        () -> {
          if (Views.isUp(jobs.router.view(), step.getNode())) {
            jobs.router.send(step.getNode(), packet.build());
          } else {
            job.end(
                Backups.outcomeOf(
                    step, Backups.refusal(step.getNode() + ", which has its image, is down")));
          }
        });
  }

  /**
   * Sets the read-only mode. Once read-only is confirmed, a backup holds every acknowledged commit.
   */
  public void setReadOnly(boolean readOnly, Consumer<Outcome<Boolean>> then) {
    setReadOnly(readOnly, Stamps.NONE, then);
  }

  public void setReadOnly(boolean readOnly, Stamp stamp, Consumer<Outcome<Boolean>> then) {
    if (!hasJoined()) {
      then.accept(new Outcome.Unknown<>(NOT_JOINED));
    } else if (jobs.router.view().getRestoring()) {
      then.accept(new Outcome.Unknown<>(Backups.RESTORING));
    } else {
      new WriteModeChange(jobs, readOnly, stamp, then).start();
    }
  }

  public ArchiveAdmin archive() {
    return new ArchiveAdmin(jobs);
  }

  /** Reports the state of the cluster within a second, even if some groups have no leader. */
  public void cluster(Consumer<ClusterOverview> then) {
    ReplicaSurvey.ofCluster(jobs, then);
  }

  public ClusterMap map() {
    return ClusterMap.of(jobs.nodeState);
  }

  /** Starts or cancels the draining of a node, and returns how many replicas the node still has. */
  public void drain(String node, boolean draining, Consumer<Outcome<Integer>> then) {
    drain(node, draining, Stamps.NONE, then);
  }

  public void drain(String node, boolean draining, Stamp stamp, Consumer<Outcome<Integer>> then) {
    var drain = Drain.newBuilder().setNode(node).setDraining(draining);
    var request = Stamps.on(ControlRequest.newBuilder().setDrain(drain), stamp);
    askControl(request, view -> drained(node, draining, view), then);
  }

  /**
   * Returns how many replicas a draining node still has, those of shards without keys included. It
   * asks the control group, since this node's view may be old. A draining node gets no new replica,
   * so after an answer of 0 it holds nothing that the cluster needs.
   */
  public void drainProgress(String node, Consumer<Outcome<Integer>> then) {
    fromCurrentView(view -> replicasLeft(node, view), then);
  }

  /**
   * Whether switching a node off could lose an outside call. It goes by this lane's view, which is
   * current just after {@link #drainProgress}.
   */
  public boolean mayHaveCallsOut(String node) {
    return Views.node(jobs.router.view(), node)
        .filter(it -> it.getUp() && !it.getCallsEnded())
        .isPresent();
  }

  private static Outcome<Integer> replicasLeft(String node, View view) {
    var info = Views.node(view, node);
    if (info.isEmpty()) {
      return new Outcome.Refused<>(Why.GONE, "The cluster has no node '" + node + "'.");
    }
    return info.get().getDraining()
        ? new Outcome.Done<>(Views.groupsOn(view, node).size())
        : new Outcome.Refused<>(
            Why.CONFLICT, node + " is not draining, so it must not be stopped for good.");
  }

  /** Raises the number of shards and fixes it there. Returns how many shards serve so far. */
  public void reshard(int shards, Consumer<Outcome<Integer>> then) {
    reshard(ControlRequest.newBuilder().setReshard(shards), Stamps.NONE, then);
  }

  /** The same for a request that has either a number of shards or a policy for it. */
  public void reshard(
      ControlRequest.Builder request, Stamp stamp, Consumer<Outcome<Integer>> then) {
    askControl(
        Stamps.on(request, stamp), view -> new Outcome.Done<>(Groups.shardCount(view)), then);
  }

  /** Replaces the zones in which leaders and workflows are kept, and returns those in force. */
  public void preferZones(List<String> zones, Stamp stamp, Consumer<Outcome<List<String>>> then) {
    var request = ControlRequest.newBuilder().setPreferZones(Zones.newBuilder().addAllNames(zones));
    askControl(
        Stamps.on(request, stamp),
        view -> new Outcome.Done<>(List.copyOf(view.getPreferredZonesList())),
        then);
  }

  /**
   * Gives rights or revokes them. Returns those in force, once every node that is up obeys them.
   */
  public void grant(Grant grant, boolean revoke, Stamp stamp, Consumer<Outcome<Grant>> then) {
    askControl(
        Stamps.on(ControlRequest.newBuilder().setGrant(grant.asChange(revoke)), stamp),
        view -> new Outcome.Done<>(Grants.find(view, grant.channel(), grant.to())),
        then);
  }

  /** Answers from a view that is at least as new as the cluster's was at this call. */
  public <T> void fromCurrentView(Function<View, Outcome<T>> outcome, Consumer<Outcome<T>> then) {
    var job = beginWithControl(then);
    job.atEnd(
        ControlRequests.refresh(jobs.router, () -> job.end(outcome.apply(jobs.router.view())))
            ::cancel);
  }

  private <T> AdminJobs.Job<Outcome<T>> beginWithControl(Consumer<Outcome<T>> then) {
    var late = hasJoined() ? "the control group did not answer" : NOT_JOINED;
    return jobs.begin(
        jobs.router.timings().request().adminTimeoutMillis,
        () -> new Outcome.Unknown<>(late),
        then);
  }

  /** Asks for a change of the view. Unless that is refused, the new view gives the outcome. */
  private <T> void askControl(
      ControlRequest.Builder request,
      Function<View, Outcome<T>> outcome,
      Consumer<Outcome<T>> then) {
    var job = beginWithControl(then);
    Consumer<ControlResponse> answered =
        response -> {
          if (response.getOvertaken()) {
            job.end(Stamps.overtaken());
          } else if (response.hasRefusal()) {
            job.end(new Outcome.Refused<>(Why.CONFLICT, response.getRefusal()));
          } else if (request.hasGrant()) {
            jobs.currentView.publish(() -> job.end(outcome.apply(response.getView())), job::atEnd);
          } else {
            job.end(outcome.apply(response.getView()));
          }
        };
    job.atEnd(ControlRequests.control(jobs.router, request, answered)::cancel);
  }

  private static Outcome<Integer> drained(String node, boolean draining, View view) {
    // The answer has a later view than the drain's own, in which the node may take replicas again.
    return draining && Views.node(view, node).filter(it -> !it.getDraining()).isPresent()
        ? new Outcome.Unknown<>("the drain was cancelled meanwhile, or the node has joined anew")
        : new Outcome.Done<>(Views.groupsOn(view, node).size());
  }

  /**
   * Trusts this node's disk to hold all that it ever acknowledged, as an operator asks, and lists
   * the groups concerned. If the disk does not, acknowledged commits can be lost.
   */
  public void trustDisk(Consumer<Outcome<List<Integer>>> then) {
    var probe = Probe.newBuilder().setTrustStart(jobs.nodeState.self().getStart()).build();
    ReplicaSurvey.ofThisNode(
        jobs,
        probe,
        reports ->
            then.accept(
                new Outcome.Done<>(reports.stream().map(ReplicaReport::getGroup).toList())));
  }

  /** The same, but only if this is the node that is meant. Another may have had its address. */
  public void trustDiskOf(String node, Consumer<Outcome<List<Integer>>> then) {
    var self = jobs.nodeState.self().getNode();
    if (self.equals(node)) {
      trustDisk(then);
    } else {
      var detail =
          "This address belongs to %s, and not to %s. Nothing was done.".formatted(self, node);
      then.accept(new Outcome.Refused<>(Why.CONFLICT, detail));
    }
  }

  /** Lists the reasons why this node should be restarted, if any. */
  public List<String> whyNotLive() {
    return jobs.nodeState.stuckLanes.find().stream().map("lane %d is stuck"::formatted).toList();
  }

  /** Lists the reasons why this node is not ready. The list is empty if it is ready. */
  public void whyNotReady(Consumer<List<String>> then) {
    var reasons = new ArrayList<String>();
    if (!hasJoined()) {
      reasons.add(NOT_JOINED);
    } else if (!jobs.nodeState.isInTouch() && !jobs.nodeState.wasMember()) {
      reasons.add(Membership.whyNotAdmitted(jobs.nodeState.view()));
    } else if (!jobs.nodeState.isInTouch()) {
      reasons.add(
          jobs.nodeState
              .duplicateNodeAddress()
              .map(
                  address ->
                      "the control group does not answer, or another machine is up under this node's id, at "
                          + address)
              .orElse("the control group does not answer"));
    }
    if (jobs.router.view().getRestoring()) {
      reasons.add(Backups.RESTORING);
    }
    Views.node(jobs.router.view(), jobs.nodeState.self().getNode())
        .filter(NodeInfo::hasSlow)
        .ifPresent(node -> reasons.add("this node is slow: " + Views.describe(node.getSlow())));
    if (jobs.nodeState.isWarming()) {
      reasons.add("this node is warming up");
    }
    if (jobs.nodeState.isStopping()) {
      reasons.add("this node is stopping");
    }
    whyReplicasWait(
        waits -> {
          reasons.addAll(waits);
          then.accept(reasons);
        });
  }

  /** Lists the reasons why no node should be stopped now. See {@link Settling}. */
  public void whyNotSettled(Consumer<List<String>> then) {
    whyNotReady(
        unready -> {
          var reasons = new ArrayList<>(unready);
          // A cluster that follows an archive takes no traffic, but its nodes are restarted too.
          reasons.remove(Backups.RESTORING);
          // The view shows a failure only after seconds.
          jobs.router.pinger().absentGroupPeers().forEach(it -> reasons.add(it + " takes no work"));
          reasons.addAll(jobs.nodeState.whyNotSettled(jobs.loop.millis()));
          then.accept(reasons);
        });
  }

  /**
   * Asks this node's replicas what they wait for. That wakes every lane, and every client probes,
   * so a survey that found nothing is reused for a moment, unless there is a sign of trouble.
   */
  private void whyReplicasWait(Consumer<List<String>> then) {
    long version = jobs.router.view().getVersion();
    long now = jobs.loop.millis();
    if (jobs.nodeState.hasCleanSurvey(version, now) && !jobs.router.pinger().suspectsAnyNode()) {
      then.accept(List.of());
      return;
    }
    ReplicaSurvey.ofThisNode(
        jobs,
        Probe.getDefaultInstance(),
        reports -> {
          var waits = reports.stream().filter(this::blocksReadiness).map(Admin::describe).toList();
          jobs.nodeState.onSurvey(waits.isEmpty(), version, now);
          then.accept(waits);
        });
  }

  /**
   * Whether a replica makes the node unready: it cannot serve, and its group counts on it. One that
   * a move is still filling does not, so the next node may be stopped meanwhile.
   */
  private boolean blocksReadiness(ReplicaReport report) {
    var joining = jobs.router.view().getGroups(report.getGroup()).getJoiningList();
    return !report.getWaitingFor().isEmpty()
        && (report.getVotes() || !joining.contains(jobs.nodeState.self().getNode()));
  }

  private static String describe(ReplicaReport report) {
    return Groups.name(report.getGroup()) + ": " + report.getWaitingFor();
  }

  /**
   * Hands over every lead that another node can take, so that stopping this node stalls no group.
   */
  public void handOverLeads(Runnable then) {
    jobs.nodeState.beginStopping();
    AdminJobs.Job<Boolean> job =
        jobs.begin(jobs.router.timings().request().handOverAllMillis, () -> false, _ -> then.run());
    Consumer<List<ReplicaReport>> check =
        reports -> {
          if (reports.stream().noneMatch(this::canBePassedOn)) {
            job.end(true);
          }
        };
    job.repeat(
        jobs.router.timings().rpc().retryPauseMillis,
        () -> ReplicaSurvey.ofThisNode(jobs, Probe.getDefaultInstance(), check));
  }

  private boolean canBePassedOn(ReplicaReport report) {
    return report.getLeading()
        && !report.getKeepsLead()
        && jobs.router.view().getGroups(report.getGroup()).getReplicasCount() > 1;
  }

  private boolean hasJoined() {
    return Views.isBootstrapped(jobs.router.view());
  }

  private static <T> Outcome<T> invalid(String detail) {
    return new Outcome.Refused<>(Why.INVALID, detail);
  }
}
