package dev.fermata.core.control;

import static java.util.Objects.requireNonNull;

import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.Heartbeat;
import dev.fermata.core.schema.Measurement;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The control leader's record of each node's last heartbeat and view version. It is in memory, so
 * heartbeats cost no log entries. Silence is counted in the leader's own ticks since its election,
 * so a leader that is new or was paused does not declare every node down.
 */
final class HeartbeatTable implements RebalancePlanner.SavedViews {

  private final class Entry {
    /** The node's description of itself, or null until it has sent a heartbeat in this term. */
    @Nullable NodeInfo node;

    @Nullable Runnable answer;
    List<Measurement> measurements = List.of();
    Map<Integer, Integer> requestRates = Map.of();
    Map<Integer, Long> stateBytes = Map.of();
    OptionalInt stealPermille = OptionalInt.empty();
    boolean recovering;
    long spareBytes;
    long start;
    long version;
    long silentTicks;
    boolean wasMember;
    long newLeaderUntilTick;

    /** For how many more ticks the node's measurements count. */
    long freshTicks;

    boolean isUp() {
      return silentTicks < timings.downTicks;
    }

    void answerNow() {
      if (answer != null) {
        answer.run();
        answer = null;
      }
    }
  }

  private record Spreading(long version, Runnable then) {}

  private final Map<String, Entry> entries = new LinkedHashMap<>();
  private final List<Spreading> spreading = new ArrayList<>();
  private final long ticksUntilLost;
  private final ControlTimings timings;
  private final Map<Integer, Long> ledAtTick = new HashMap<>();
  private long ticks;
  private boolean hasNews;
  private long ticksToAwaitArrivals;

  HeartbeatTable(View view, long rebuildAfterMillis, ControlTimings timings) {
    this.timings = timings;
    this.ticksUntilLost =
        Math.max(timings.downTicks, rebuildAfterMillis / ControlTimings.TICK_MILLIS);
    for (var node : view.getNodesList()) {
      var entry = new Entry();
      entry.silentTicks = node.getUp() ? 0 : node.getLost() ? ticksUntilLost : timings.downTicks;
      entries.put(node.getId(), entry);
    }
  }

  /** Another machine that is up under this node's id, or null. */
  @Nullable NodeInfo duplicateOf(NodeInfo node) {
    var entry = entries.get(node.getId());
    var known = entry != null && entry.isUp() ? entry.node : null;
    return known != null && !known.getPeer().equals(node.getPeer()) ? known : null;
  }

  /** The start id of each node that has been heard from within two heartbeat periods. */
  Map<String, Long> starts() {
    var starts = new HashMap<String, Long>();
    entries.forEach(
        (id, entry) -> {
          if (entry.node != null && entry.silentTicks <= 2 * timings.heartbeatTicks) {
            starts.put(id, entry.start);
          }
        });
    return starts;
  }

  /** Records a heartbeat, and keeps its answer for later. Answering twice does no harm. */
  void onHeartbeat(Heartbeat heartbeat, Runnable answer) {
    var known = entries.get(heartbeat.getNode().getId());
    if (known == null || known.silentTicks >= ticksUntilLost) {
      ticksToAwaitArrivals = timings.arrivalTicks;
    }
    var entry = entries.computeIfAbsent(heartbeat.getNode().getId(), _ -> new Entry());
    hasNews |=
        !entry.isUp()
            || entry.version != heartbeat.getVersion()
            || heartbeat.getRequestRatesMap().keySet().stream().anyMatch(this::isLeaderless)
            || !heartbeat.getNode().equals(entry.node);
    if (entry.node != null
        && !entry.requestRates.keySet().containsAll(heartbeat.getRequestRatesMap().keySet())) {
      entry.newLeaderUntilTick = ticks + timings.slowStartMillis / ControlTimings.TICK_MILLIS;
    }
    entry.answerNow();
    entry.node = heartbeat.getNode();
    entry.start = heartbeat.getStart();
    entry.wasMember = heartbeat.getWasMember();
    entry.version = heartbeat.getVersion();
    entry.requestRates = heartbeat.getRequestRatesMap();
    entry.requestRates.keySet().forEach(group -> ledAtTick.put(group, ticks));
    entry.stateBytes = heartbeat.getStateBytesMap();
    entry.spareBytes = heartbeat.getSpareBytes();
    entry.silentTicks = 0;
    entry.answer = answer;
    noteMeasurements(heartbeat);
  }

  void noteMeasurements(Heartbeat heartbeat) {
    var entry = entries.get(heartbeat.getNode().getId());
    if (entry != null) {
      entry.measurements = heartbeat.getMeasurementsList();
      entry.stealPermille =
          heartbeat.hasStealPermille()
              ? OptionalInt.of(heartbeat.getStealPermille())
              : OptionalInt.empty();
      entry.recovering = heartbeat.getRecovering();
      entry.freshTicks = heartbeat.getNode().getWarming() ? 0 : timings.downTicks;
    }
  }

  /**
   * Whether a new or lost node has just arrived, so that rebalancing should wait. If a whole zone
   * is starting, planning now would give that one node the zone's share of every group.
   */
  boolean expectsMoreNodes() {
    return ticksToAwaitArrivals > 0;
  }

  /**
   * The last measurements of each node that has warmed up, and has reported recently in this term.
   */
  Map<String, List<Measurement>> measurements() {
    var reports = new LinkedHashMap<String, List<Measurement>>();
    entries.forEach(
        (id, entry) -> {
          if (entry.freshTicks > 0) {
            reports.put(id, entry.measurements);
          }
        });
    return reports;
  }

  boolean hasJustTakenALead(String node) {
    var entry = entries.get(node);
    return entry != null && ticks < entry.newLeaderUntilTick;
  }

  /** What the hosts take of those nodes, as far as they have said. */
  Map<String, Integer> stealPermille() {
    var steal = new HashMap<String, Integer>();
    entries.forEach(
        (id, entry) -> {
          if (entry.freshTicks > 0) {
            entry.stealPermille.ifPresent(permille -> steal.put(id, permille));
          }
        });
    return steal;
  }

  /** Only nodes that lead show an overload, since most of a large cluster may have little to do. */
  Strain strain() {
    var heard = entries.values().stream().filter(it -> it.isUp() && it.node != null).toList();
    if (2 * heard.stream().filter(it -> it.recovering).count() > heard.size()) {
      return Strain.RECOVERING;
    }
    var leaders = heard.stream().filter(it -> !it.requestRates.isEmpty()).toList();
    long behind = leaders.stream().filter(it -> OutlierDetector.isBehind(it.measurements)).count();
    // One node that is behind may be sick, even if no other leads.
    return behind > 1 && 2 * behind > leaders.size() ? Strain.OVERLOADED : Strain.NONE;
  }

  /** The request rate of each group below {@code groups}, as its leader last reported it. */
  Map<Integer, Integer> requestRates(int groups) {
    var rates = new HashMap<Integer, Integer>();
    for (var entry : entries.values()) {
      if (entry.isUp()) {
        entry.requestRates.forEach((group, rate) -> rates.merge(group, rate, Math::max));
      }
    }
    rates.keySet().removeIf(group -> group < 0 || group >= groups);
    return rates;
  }

  /** By group, a node that is up and has last said that it leads. */
  Map<Integer, String> leaders() {
    var leaders = new TreeMap<Integer, String>();
    entries.forEach(
        (id, entry) -> {
          if (entry.isUp()) {
            entry
                .requestRates
                .keySet()
                .forEach(group -> leaders.merge(group, id, this::heardLater));
          }
        });
    return leaders;
  }

  /** Whether nobody has led a shard for longer than an election and its report take. */
  boolean isLeaderless(int group) {
    return group != Groups.CONTROL && ticks - ledAtTick.getOrDefault(group, 0L) > timings.downTicks;
  }

  private String heardLater(String one, String other) {
    return requireNonNull(entries.get(one)).silentTicks
            <= requireNonNull(entries.get(other)).silentTicks
        ? one
        : other;
  }

  /** Empty unless the node has said that this replica is sound. */
  OptionalLong stateBytes(String node, int group) {
    var entry = entries.get(node);
    var bytes = entry == null ? null : entry.stateBytes.get(group);
    return bytes == null ? OptionalLong.empty() : OptionalLong.of(bytes);
  }

  long spareBytes(String node) {
    var entry = entries.get(node);
    return entry == null ? 0 : entry.spareBytes;
  }

  void answerAll() {
    entries.values().forEach(Entry::answerNow);
  }

  /** Calls back once every node that is up has saved this version of the view. */
  void onceAllHave(long version, Runnable then) {
    spreading.add(new Spreading(version, then));
  }

  /** Advances the timers, and returns whether any input of the planner has changed. */
  boolean tick() {
    boolean changed = hasNews || ticksToAwaitArrivals == 1;
    ticksToAwaitArrivals = Math.max(0, ticksToAwaitArrivals - 1);
    hasNews = false;
    ticks++;
    long oldestVersion = Long.MAX_VALUE;
    for (var entry : entries.values()) {
      long silence = ++entry.silentTicks;
      entry.freshTicks = Math.max(0, entry.freshTicks - 1);
      changed |= silence == timings.downTicks || silence == ticksUntilLost;
      if (silence >= timings.heartbeatTicks) {
        entry.answerNow();
      }
      if (entry.isUp()) {
        oldestVersion = Math.min(oldestVersion, entry.version);
      }
    }
    releaseUpTo(oldestVersion);
    return changed;
  }

  private void releaseUpTo(long version) {
    while (!spreading.isEmpty() && spreading.getFirst().version() <= version) {
      spreading.removeFirst().then().run();
    }
  }

  void enterInto(ViewBuilder draft) {
    entries.forEach(
        (id, entry) -> {
          if (entry.wasMember) {
            draft.drainIfRemoved(id);
          }
          draft.enter(id, entry.node, entry.isUp());
        });
    var lost =
        entries.entrySet().stream()
            .filter(entry -> entry.getValue().silentTicks >= ticksUntilLost)
            .map(Map.Entry::getKey)
            .toList();
    lost.forEach(draft::markLost);
    lost.stream().filter(draft::forgetIfDrained).forEach(entries::remove);
  }

  @Override
  public boolean hasSaved(String node, long version) {
    var entry = entries.get(node);
    return entry != null && entry.version >= version;
  }
}
