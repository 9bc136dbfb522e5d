package dev.fermata.core.cluster;

import static java.util.function.Predicate.not;

import dev.fermata.core.control.ControlRequests;
import dev.fermata.core.control.Views;
import dev.fermata.core.port.Log;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Probe;
import dev.fermata.core.schema.View;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds out whether a group has moved on from its only voter, whose disk is unproven. An old copy
 * of the disk would still name that node as the only voter, and so would the view that it saved.
 *
 * <ol>
 *   <li>The node gets the current view. For a shard it asks the control group. For the control
 *       group itself it asks every other node that it knows of, by its seeds or by a view. That
 *       includes those that were drained or had no storage, since either may have changed.
 *   <li>If that view has moved the group away, the replica is retired as usual.
 *   <li>If it lists other replicas, the group is moving, and each says how far it has come.
 *   <li>If it shows something that this disk would have taken part in, the disk is old.
 *   <li>So is a shard's disk whose log is shorter than the view says it was after its last move or
 *       split.
 * </ol>
 */
final class LoneVoterCheck {
  /**
   * What the disk knew when its replica was opened.
   *
   * @param newestView for the control group, the last version that its log has made. No limit for a
   *     shard
   */
  record OnDisk(GroupInfo group, long newestView) {}

  private final OnDisk onDisk;
  private final AdminJobs jobs;
  private final NodeState nodeState;
  private final int group;
  private final Log<?, ?> log;
  private final AdminJobs.Job<Boolean> job;
  private final Set<String> toldTheirView = new HashSet<>();
  private final Set<String> toldTheirIndex = new HashSet<>();
  private boolean refreshed;
  private long newestVersion;
  private long committedElsewhere;

  /** Starts the check. It ends at a deadline if somebody stays silent, and is then begun again. */
  LoneVoterCheck(AdminJobs jobs, int group, Log<?, ?> log, OnDisk onDisk) {
    this.onDisk = onDisk;
    this.jobs = jobs;
    this.nodeState = jobs.nodeState;
    this.group = group;
    this.log = log;
    var timings = jobs.router.timings().request();
    job = jobs.begin(timings.bootstrapTimeoutMillis, () -> false, _ -> {});
    job.listen(this::onAnswer);
    if (group != Groups.CONTROL) {
      job.atEnd(ControlRequests.refresh(jobs.router, this::onRefreshed)::cancel);
    }
    job.repeat(timings.adminRoundMillis, this::round);
  }

  boolean hasEnded() {
    return job.hasEnded();
  }

  private void onRefreshed() {
    refreshed = true;
    newestVersion = jobs.router.view().getVersion();
  }

  private void onAnswer(String node, Packet packet) {
    if (packet.hasGossip()) {
      var gossip = packet.getGossip();
      toldTheirView.add(gossip.getAskedAs());
      if (gossip.getCluster().equals(nodeState.view().getCluster())) {
        toldTheirView.add(gossip.getSender().getPeer()); // It may be a seed behind a broken link.
        newestVersion = Math.max(newestVersion, gossip.getVersion());
      }
    } else if (packet.getReport().getTerm() > 0) { // A replica that is not open has no term.
      toldTheirIndex.add(node);
      committedElsewhere = Math.max(committedElsewhere, packet.getReport().getAppliedIndex());
    }
  }

  private void round() {
    if (!log.isHeldAsLoneVoter()) {
      job.end(false);
      return;
    }
    var view = nodeState.view();
    if (provesTheDiskOld(view)) {
      log.distrustLoneVoter("its disk is older than the cluster's view of it");
      job.end(false);
    } else if (isCurrent(view) && haveOtherReplicasAnswered(view)) {
      log.releaseLoneVoter(Math.max(committedElsewhere, view.getGroups(group).getArrivalIndex()));
      job.end(true);
    }
  }

  /**
   * Only the control group's voter makes views. And a move ends on a node only when that node, as
   * the leader, says so, which it does only after it has saved the view that began the move.
   */
  private boolean provesTheDiskOld(View view) {
    var self = List.of(nodeState.self().getNode());
    var before = onDisk.group();
    var now = view.getGroups(group);
    boolean arrived =
        !now.getMoving()
            && now.getReplicasList().equals(self)
            && now.getSince() > before.getSince();
    boolean expected = before.getMoving() && before.getWantedList().equals(self);
    return view.getVersion() > onDisk.newestView() || (arrived && !expected);
  }

  /** Asks those who have yet to answer. {@link Membership} fetches and saves a newer view. */
  private boolean isCurrent(View view) {
    if (group != Groups.CONTROL) {
      log.holdLoneVoter("the control group");
      return refreshed && view.getVersion() >= newestVersion;
    }
    var nodes = view.getNodesList().stream().map(NodeInfo::getId);
    var known = Stream.concat(nodes, nodeState.settings().seeds().stream());
    var silent = silent(known, toldTheirView);
    for (var name : silent) {
      var nothing = View.getDefaultInstance();
      var question = GossipWriter.ask(nodeState, name, jobs.lane, job.id, nothing);
      jobs.router.send(name, question); // A node that has lost its view hears only this form.
      if (Views.node(view, name).isPresent()) {
        jobs.router.send(name, GossipWriter.relayable(question));
      }
    }
    return silent.isEmpty() && view.getVersion() >= newestVersion;
  }

  private boolean haveOtherReplicasAnswered(View view) {
    var replicas = view.getGroups(group).getReplicasList();
    var silent = silent(replicas.stream(), toldTheirIndex);
    var probe = Packet.newBuilder().setGroup(group).setProbe(Probe.getDefaultInstance());
    var packet = probe.setId(job.id).setReplyLane(jobs.lane).build();
    silent.forEach(node -> jobs.router.send(node, packet));
    return silent.isEmpty() && replicas.contains(nodeState.self().getNode());
  }

  /** The other nodes among these that have not answered. The replica's status names them. */
  private List<String> silent(Stream<String> names, Set<String> answered) {
    var self = nodeState.self().getNode();
    var silent = names.filter(not(self::equals)).filter(not(answered::contains)).toList();
    if (!silent.isEmpty()) {
      log.holdLoneVoter(String.join(", ", silent));
    }
    return silent;
  }
}
