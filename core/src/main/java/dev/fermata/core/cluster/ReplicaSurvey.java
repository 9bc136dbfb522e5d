package dev.fermata.core.cluster;

import static java.util.Comparator.comparingLong;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.Census;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Probe;
import dev.fermata.core.schema.ReplicaReport;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.Views;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects status reports from replicas. It needs no leader, and has a short deadline. */
final class ReplicaSurvey {

  private record Replica(int group, String node) {}

  private final AdminJobs jobs;
  private final View view;
  private final AdminJobs.Job<ReplicaSurvey> job;
  private final Set<Replica> awaited = new LinkedHashSet<>();
  private final Map<Replica, ReplicaReport> reports = new HashMap<>();
  private final Map<Integer, Census> censuses = new HashMap<>();
  private final boolean withCensus;
  private int awaitedCensuses;

  private ReplicaSurvey(AdminJobs jobs, boolean withCensus, Consumer<ReplicaSurvey> then) {
    this.jobs = jobs;
    this.view = jobs.router.view();
    this.withCensus = withCensus;
    this.job = jobs.begin(jobs.router.timings().request().surveyTimeoutMillis, () -> this, then);
  }

  static void ofCluster(AdminJobs jobs, Consumer<ClusterOverview> then) {
    var survey = new ReplicaSurvey(jobs, true, done -> then.accept(done.overview()));
    for (int group = 0; group < survey.view.getGroupsCount(); group++) {
      for (var node : survey.view.getGroups(group).getReplicasList()) {
        survey.awaited.add(new Replica(group, node));
      }
    }
    survey.start(Probe.getDefaultInstance());
  }

  /** Gives a report for each of this node's replicas. */
  static void ofThisNode(AdminJobs jobs, Probe probe, Consumer<List<ReplicaReport>> then) {
    var self = jobs.nodeState.self().getNode();
    var mine =
        Views.groupsOn(jobs.router.view(), self).stream()
            .map(group -> new Replica(group, self))
            .toList();
    var survey =
        new ReplicaSurvey(
            jobs, false, done -> then.accept(mine.stream().map(done::report).toList()));
    survey.awaited.addAll(mine);
    survey.start(probe);
  }

  private void start(Probe probe) {
    job.listen((node, packet) -> onReport(node, packet.getReport()));
    job.repeat(
        jobs.router.timings().request().surveyResendMillis,
        () -> awaited.forEach(replica -> send(replica, probe)));
    jobs.loop.soon(this::endIfComplete);
  }

  private void send(Replica replica, Probe probe) {
    var packet = Packet.newBuilder().setGroup(replica.group()).setProbe(probe);
    jobs.router.send(replica.node(), packet.setId(job.id).setReplyLane(jobs.lane).build());
  }

  private void onReport(String node, ReplicaReport report) {
    var replica = new Replica(report.getGroup(), node);
    if (awaited.remove(replica)) {
      reports.put(replica, report);
      if (withCensus && report.getLeading() && report.getGroup() != Groups.CONTROL) {
        askCensus(report.getGroup());
      }
      if (withCensus) {
        askAgainIfLeaderless(report.getGroup());
      }
      endIfComplete();
    }
  }

  /**
   * Asks again if no replica reported leading, since the lead may have moved between two reports.
   */
  private void askAgainIfLeaderless(int group) {
    var replicas =
        view.getGroups(group).getReplicasList().stream()
            .map(node -> new Replica(group, node))
            .toList();
    if (leader(group) == null && replicas.stream().noneMatch(awaited::contains)) {
      awaited.addAll(replicas);
    }
  }

  private void askCensus(int group) {
    awaitedCensuses++;
    var request = Request.newBuilder().setCensus(Census.getDefaultInstance()).build();
    var pending =
        jobs.router.ask(
            group,
            request,
            response -> {
              censuses.put(group, response.getCensus());
              awaitedCensuses--;
              endIfComplete();
            });
    job.atEnd(pending::cancel);
  }

  private void endIfComplete() {
    if (awaitedCensuses == 0 && awaited.stream().noneMatch(this::isWorthWaitingFor)) {
      job.end(this);
    }
  }

  /**
   * The view may be wrong about who is down, so a down replica is awaited until a leader is found.
   */
  private boolean isWorthWaitingFor(Replica replica) {
    return !withCensus || Views.isUp(view, replica.node()) || leader(replica.group()) == null;
  }

  private ReplicaReport report(Replica replica) {
    var report = reports.get(replica);
    return report != null
        ? report
        : ReplicaReport.newBuilder().setGroup(replica.group()).setWaitingFor("no answer").build();
  }

  private @Nullable String leader(int group) {
    return view.getGroups(group).getReplicasList().stream()
        .filter(node -> report(new Replica(group, node)).getLeading())
        .max(comparingLong(node -> report(new Replica(group, node)).getTerm()))
        .orElse(null);
  }

  private ClusterOverview overview() {
    if (!Views.isBootstrapped(view)) {
      var nobody =
          new ClusterOverview.Group(
              -1, null, 0, List.of(), Census.getDefaultInstance(), Map.of(), Map.of(), Map.of());
      return new ClusterOverview(view, nobody, List.of(), List.of());
    }
    var shards = IntStream.range(0, Groups.shardCount(view)).map(Groups::ofShard);
    var next =
        censuses.getOrDefault(Groups.ofShard(Groups.shardCount(view)), Census.getDefaultInstance());
    return new ClusterOverview(
        view,
        group(Groups.CONTROL),
        shards.mapToObj(this::group).toList(),
        next.getWithoutRoomList());
  }

  private ClusterOverview.Group group(int group) {
    var replicas = view.getGroups(group).getReplicasList();
    var waiting = byNode(group, ReplicaReport::getWaitingFor);
    var damage = byNode(group, ReplicaReport::getDamage);
    var census = censuses.getOrDefault(group, Census.getDefaultInstance());
    var leader = leader(group);
    int format = leader == null ? 0 : report(new Replica(group, leader)).getFormat();
    return new ClusterOverview.Group(
        Groups.shardOfGroup(group), leader, format, replicas, census, waiting, damage, lag(group));
  }

  /** Maps each node to one text field of its replica's report, leaving out empty texts. */
  private Map<String, String> byNode(int group, Function<ReplicaReport, String> text) {
    var texts = new LinkedHashMap<String, String>();
    for (var node : view.getGroups(group).getReplicasList()) {
      texts.put(node, text.apply(report(new Replica(group, node))));
    }
    texts.values().removeIf(String::isEmpty);
    return texts;
  }

  private Map<String, Long> lag(int group) {
    var lag = new LinkedHashMap<String, Long>();
    for (var node : view.getGroups(group).getReplicasList()) {
      var report = reports.get(new Replica(group, node));
      if (report != null) {
        lag.put(node, report.getAppliedIndex());
      }
    }
    long furthest = lag.values().stream().reduce(0L, Math::max);
    lag.replaceAll((_, applied) -> furthest - applied);
    return lag;
  }
}
