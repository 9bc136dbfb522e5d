package dev.fermata.core.control;

import dev.fermata.core.port.Timings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.Measurement;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Slowness;
import dev.fermata.core.schema.Slowness.Indicator;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.Successors;
import dev.fermata.core.view.Views;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets aside a node that is far slower than its peers, and returns it to service once it has been
 * healthy for a while. It follows TiKV's slow-store eviction and Envoy's outlier detection.
 *
 * <p>Nodes are only compared with each other, so if all are slow, none is set aside. Invariant: a
 * node is set aside only if those that are set aside or down remain a minority. Each relapse
 * doubles the time for which a node must be healthy. Verdicts and relapses are in the view; a new
 * control leader resets all other counts.
 *
 * <p>A backlog is no sickness. So no node is set aside while the cluster recovers, and while it is
 * overloaded, lag and round trips count only at twice their limits. Nor are a crowded host's
 * pauses, if most machines have such a host.
 */
final class OutlierDetector {
  private static final Logger LOG = LoggerFactory.getLogger(OutlierDetector.class);

  /** An outlier exceeds this many times the usual value, plus the indicator's tolerance. */
  private static final int FACTOR = 3;

  private static final int FEWEST_TO_COMPARE = 3;

  /** A severe outlier exceeds this many times its limit. */
  private static final int SEVERE = 2;

  /**
   * Crowded hosts stop each machine in turn, for a tenth of a second or so. The tolerances for
   * times are then this many times as large, or healthy nodes would be set aside one after another.
   */
  private static final int ON_CROWDED_HOSTS = 8;

  /**
   * A bad round adds two points, or four if the value is over twice its limit. A good round removes
   * one. So a single pause has no effect, and the slowest nodes are set aside soonest.
   */
  private static final int POINTS_FOR_A_BAD_ROUND = 2;

  private static final int POINTS_TO_SET_ASIDE = 4 * POINTS_FOR_A_BAD_ROUND;

  private static final class NodeStatus {
    @Nullable Slowness verdict;
    int points;
    int relapses;

    /** The start of the process that was last heard from, or 0. */
    long start;

    /** How long the node has been healthy, since the verdict last changed. */
    long healthyMillis;

    /** How long it has been slow since its verdict, under this leader and with no strain. */
    long slowMillis;
  }

  private final Map<String, NodeStatus> statuses = new HashMap<>();
  private final Timings timings;
  private final long replaceAfterMillis;
  private Strain strain = Strain.NONE;
  private boolean hostsAreCrowded;

  OutlierDetector(View view, Timings timings, long replaceAfterMillis) {
    this.replaceAfterMillis = replaceAfterMillis;
    this.timings = timings;
    for (var node : view.getNodesList()) {
      statusOf(node.getId()).verdict = node.hasSlow() ? node.getSlow() : null;
      statusOf(node.getId()).relapses = node.getRelapses();
      statusOf(node.getId()).start = node.getRelapsedStart();
    }
  }

  /** Below this, a difference between nodes does too little harm to act on. */
  private static int tolerance(Indicator indicator) {
    return switch (indicator) {
      case LAG, ROUND_TRIP -> 20;
      case SYNC -> 30;
      case LOSS -> 15;
      case STEAL -> 200;
      case INDICATOR_UNSPECIFIED, UNRECOGNIZED -> Integer.MAX_VALUE;
    };
  }

  /** Whether a node's lanes lag by more than they do at a load that they can carry. */
  static boolean isBehind(List<Measurement> report) {
    return report.stream()
        .anyMatch(
            it ->
                it.getIndicator() == Indicator.LAG
                    && 2L * it.getValue() >= tolerance(Indicator.LAG));
  }

  private double limit(Indicator indicator, int usual) {
    boolean isATime = indicator != Indicator.LOSS && indicator != Indicator.STEAL;
    double tolerance =
        (double) tolerance(indicator) * (hostsAreCrowded && isATime ? ON_CROWDED_HOSTS : 1);
    return (isRaisedByOverload(indicator) ? SEVERE : 1) * ((double) FACTOR * usual + tolerance);
  }

  private boolean isRaisedByOverload(Indicator indicator) {
    return strain == Strain.OVERLOADED
        && (indicator == Indicator.LAG || indicator == Indicator.ROUND_TRIP);
  }

  private int pointsFor(@Nullable Slowness worst) {
    if (worst == null) {
      return -1;
    }
    boolean severe = worst.getValue() > SEVERE * limit(worst.getIndicator(), worst.getUsual());
    return severe ? 2 * POINTS_FOR_A_BAD_ROUND : POINTS_FOR_A_BAD_ROUND;
  }

  /** Returns the node's description with the current verdict added. */
  NodeInfo judged(NodeInfo node) {
    var status = statusOf(node.getId());
    var judged = node.toBuilder().setRelapses(status.relapses);
    judged.setRelapsedStart(status.relapses > 0 ? status.start : 0);
    return (status.verdict == null ? judged.clearSlow() : judged.setSlow(status.verdict)).build();
  }

  /** Whether a node that is set aside has been slow for as long as a dead one is waited for. */
  boolean staysSlow(String node) {
    var status = statuses.get(node);
    return status != null && status.verdict != null && status.slowMillis >= replaceAfterMillis;
  }

  /**
   * Notes which process a node runs, and forgets the relapses of an earlier one. A new process is
   * often slow at first, so each restart would otherwise double the cool-down.
   */
  void onProcess(String node, long start) {
    var status = statusOf(node);
    if (status.start != 0 && status.start != start) {
      status.relapses = 0;
    }
    status.start = start;
  }

  /** Notes what the hosts take of the machines that have said so, in thousandths. */
  void onSteal(Map<String, Integer> permille) {
    long crowded = permille.values().stream().filter(it -> it > tolerance(Indicator.STEAL)).count();
    hostsAreCrowded = crowded > 1 && 2 * crowded > permille.size();
  }

  /**
   * Evaluates one round, and returns whether a verdict has changed, or has just lasted too long.
   *
   * @param reports the measurements of the nodes that have reported recently
   */
  boolean judge(Map<String, List<Measurement>> reports, View view, Strain now) {
    strain = now;
    statuses
        .keySet()
        .retainAll(view.getNodesList().stream().map(NodeInfo::getId).collect(Collectors.toSet()));

    var sorted = sortByIndicator(reports, view);
    boolean changed = false;
    for (var report : reports.entrySet()) {
      var node = report.getKey();
      var status = statusOf(node);
      var worst = worstOutlier(report.getValue(), sorted);
      if (worst == null && isStillSlowToSync(status.verdict, report.getValue(), sorted)) {
        worst = status.verdict;
      }
      int points = status.points + pointsFor(worst);
      status.points = Math.clamp(points, 0, POINTS_TO_SET_ASIDE);
      boolean healthy = status.points <= POINTS_FOR_A_BAD_ROUND;
      status.healthyMillis = healthy ? status.healthyMillis + timings.control().heartbeatMillis : 0;
      if (status.verdict != null) {
        boolean stayedSlow = staysSlow(node);
        if (!healthy && strain == Strain.NONE) {
          status.slowMillis += timings.control().heartbeatMillis;
        }
        changed |=
            releaseIfHealthy(node, status, status.verdict, sorted) || staysSlow(node) != stayedSlow;
      } else if (worst != null && points >= POINTS_TO_SET_ASIDE && maySetAside(node, view)) {
        var cause = causeOf(worst, report.getValue(), sorted);
        if (cause.getIndicator() == Indicator.STEAL && !successorsHaveTime(node, reports, view)) {
          continue;
        }
        status.verdict = cause;
        status.slowMillis = 0;
        LOG.warn("{} is set aside as slow: {}", node, Views.describe(status.verdict));
        changed = true;
      } else if (status.healthyMillis >= timings.detector().forgetRelapseMillis) {
        status.healthyMillis = 0;
        changed |= status.relapses > 0;
        status.relapses = Math.max(0, status.relapses - 1);
      }
    }
    return changed;
  }

  /**
   * Whether the nodes that would get this one's leads have time to spare, which they show by
   * reporting their steal. A machine that loses some time to its host still leads one shard faster
   * than a busy machine leads two.
   */
  private static boolean successorsHaveTime(
      String node, Map<String, List<Measurement>> reports, View view) {
    return IntStream.range(0, view.getGroupsCount())
        .filter(group -> view.getGroups(group).getPreferredLeader().equals(node))
        .mapToObj(group -> Successors.of(view, group, node).orElse(""))
        .map(successor -> reports.getOrDefault(successor, List.of()))
        .allMatch(report -> report.stream().anyMatch(it -> it.getIndicator() == Indicator.STEAL));
  }

  /** Idle nodes report no syncs, so a disk is then compared with what was usual at its verdict. */
  private boolean isStillSlowToSync(
      @Nullable Slowness verdict, List<Measurement> report, Map<Indicator, List<Integer>> sorted) {
    if (verdict == null
        || verdict.getIndicator() != Indicator.SYNC
        || sorted.getOrDefault(Indicator.SYNC, List.of()).size() >= FEWEST_TO_COMPARE) {
      return false;
    }
    double limit = limit(Indicator.SYNC, verdict.getUsual());
    return report.stream()
        .anyMatch(it -> it.getIndicator() == Indicator.SYNC && it.getValue() > limit);
  }

  private boolean releaseIfHealthy(
      String node, NodeStatus status, Slowness verdict, Map<Indicator, List<Integer>> sorted) {
    var coolDown = timings.detector().coolDown;
    // If the others are now as slow as this node was, it was only the first to be overloaded.
    var others = sorted.getOrDefault(verdict.getIndicator(), List.of());
    boolean wasNoSlower =
        isRaisedByOverload(verdict.getIndicator())
            && !others.isEmpty()
            && verdict.getValue() <= usual(others);
    if (status.healthyMillis < coolDown.millisAfter(wasNoSlower ? 0 : status.relapses)) {
      return false;
    }
    LOG.info("{} is back in service, after being well for {} ms", node, status.healthyMillis);
    status.verdict = null;
    status.healthyMillis = 0;
    status.relapses = Math.min(status.relapses + 1, coolDown.maxDoublings());
    return true;
  }

  /**
   * Whether the cluster has recovered, and only a minority would be out of service. Nodes with
   * storage and those without are counted separately, as neither kind can replace the other.
   */
  private boolean maySetAside(String id, View view) {
    boolean storage = Views.node(view, id).filter(NodeInfo::getStorage).isPresent();
    var nodes = view.getNodesList().stream().filter(node -> node.getStorage() == storage).toList();
    long out =
        nodes.stream()
            .filter(node -> !node.getId().equals(id))
            .filter(node -> !node.getUp() || judged(node).hasSlow())
            .count();
    return strain != Strain.RECOVERING && 2 * (out + 1) < nodes.size();
  }

  private Map<Indicator, List<Integer>> sortByIndicator(
      Map<String, List<Measurement>> reports, View view) {
    var values = new EnumMap<Indicator, List<Integer>>(Indicator.class);
    var leaders =
        view.getGroupsList().stream()
            .map(GroupInfo::getPreferredLeader)
            .collect(Collectors.toSet());
    reports.forEach(
        (node, report) -> {
          for (var it : report) {
            // Nodes that lead nothing are not overloaded, and all the others would lag behind them.
            if (!isRaisedByOverload(it.getIndicator()) || leaders.contains(node)) {
              values.computeIfAbsent(it.getIndicator(), _ -> new ArrayList<>()).add(it.getValue());
            }
          }
        });
    // Only machines with time to spare report steal. If most are busy, every machine is needed.
    values.computeIfPresent(
        Indicator.STEAL, (_, all) -> 2 * all.size() > reports.size() ? all : null);
    if (Groups.hasIdleMachines(view)) {
      values.remove(Indicator.STEAL); // It decides which machines are idle: see LeadChains.
    }
    values.values().forEach(Collections::sort);
    return values;
  }

  /** A node that lags also answers pings late, so its network is blamed only if it does not lag. */
  private Slowness causeOf(
      Slowness worst, List<Measurement> report, Map<Indicator, List<Integer>> sorted) {
    var lag =
        worstOutlier(
            report.stream().filter(it -> it.getIndicator() == Indicator.LAG).toList(), sorted);
    return lag != null && worst.getIndicator() == Indicator.ROUND_TRIP ? lag : worst;
  }

  /** The measurement that is furthest over its limit, if any is. */
  private @Nullable Slowness worstOutlier(
      List<Measurement> report, Map<Indicator, List<Integer>> sorted) {
    Slowness worst = null;
    double worstExcess = 1;
    for (var measurement : report) {
      var indicator = measurement.getIndicator();
      var all = sorted.getOrDefault(indicator, List.of());
      if (all.size() < FEWEST_TO_COMPARE) {
        continue;
      }
      int usual = usual(all);
      double excess = measurement.getValue() / limit(indicator, usual);
      if (excess > worstExcess) {
        worstExcess = excess;
        worst =
            Slowness.newBuilder()
                .setIndicator(indicator)
                .setValue(measurement.getValue())
                .setUsual(usual)
                .build();
      }
    }
    return worst;
  }

  /** For a node above the middle, this is the median of the others. */
  private static int usual(List<Integer> sorted) {
    return sorted.get((sorted.size() - 1) / 2);
  }

  private NodeStatus statusOf(String node) {
    return statuses.computeIfAbsent(node, _ -> new NodeStatus());
  }
}
