package dev.fermata.node.process;

import com.sun.management.ThreadMXBean;
import dev.fermata.core.admission.Cause;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.Priority;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.cluster.NodeState;
import dev.fermata.core.port.ElectionCause;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.port.NodeEvent;
import dev.fermata.core.schema.Census;
import dev.fermata.core.schema.Measurement;
import dev.fermata.core.schema.Slowness.Indicator;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.security.Security;
import dev.fermata.node.storage.Storage;
import dev.fermata.node.transport.Transport;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Exports the core's metrics to Prometheus. A workflow is counted only by its home's leader, so a
 * sum over all nodes is the cluster's total.
 */
final class Metrics implements Monitor {
  private static final long READINESS_MILLIS = 2_000;
  private static final int MAX_CHANNEL_TAGS = 100;
  private static final String OTHER_CHANNELS = "(other)";

  private record Counters(
      Counter started,
      Counter committed,
      Counter aborted,
      Counter failedBranches,
      Counter starvingRewinds) {}

  private final MeterRegistry registry;
  private final WaitMetrics waits;
  private final Counter conflicts;
  private final Counter commands;
  private final Counter grantedTickets;
  private final Counter refusedTickets;
  private final Counter speculativeReads;
  private final Counter wrongSpeculativeReads;
  private final Counter combinedRequests;
  private final Counter chainedAttempts;
  private final Map<NodeEvent, Counter> events = new EnumMap<>(NodeEvent.class);
  private final List<LongSupplier> counted = new ArrayList<>();
  private final Map<String, Counters> types = new ConcurrentHashMap<>();
  private final Map<Integer, Census> censuses = new ConcurrentHashMap<>();
  private final Map<Integer, List<Gauge>> shards = new ConcurrentHashMap<>();
  private final Map<List<String>, Counter> refusals = new ConcurrentHashMap<>();
  private final ServiceMetrics services;
  private final Set<String> malformedChannels = ConcurrentHashMap.newKeySet();
  private final Map<ElectionCause, Counter> elections = new EnumMap<>(ElectionCause.class);
  private volatile List<Measurement> measurements = List.of();
  private volatile boolean ready;
  private volatile @Nullable Consumer<Ended> tracer;

  Metrics(MeterRegistry registry) {
    this.registry = registry;
    waits = new WaitMetrics(registry);
    services = new ServiceMetrics(registry, censuses.values());
    malformed(OTHER_CHANNELS, 0);
    for (var cause : ElectionCause.values()) {
      elections.put(
          cause,
          Counter.builder("fermata.leader.changes")
              .description("Elections that this node has won")
              .tag("cause", cause.name().toLowerCase(Locale.ROOT))
              .register(registry));
    }
    for (var event : NodeEvent.values()) {
      events.put(
          event,
          Counter.builder("fermata.node.events")
              .description("Changes of members, relays and overload that this node has seen")
              .tag("event", event.name().toLowerCase(Locale.ROOT))
              .register(registry));
    }
    grantedTickets = tickets("granted");
    refusedTickets = tickets("refused");
    speculativeReads =
        Counter.builder("fermata.speculative.reads")
            .description("Reads that a worker answered without asking the shard")
            .register(registry);
    combinedRequests =
        Counter.builder("fermata.combined.requests")
            .description("Requests about a hot channel that were sent as one with others")
            .register(registry);
    chainedAttempts =
        Counter.builder("fermata.chained.attempts")
            .description("Attempts to commit that rested on what an open attempt had staged")
            .register(registry);
    wrongSpeculativeReads =
        Counter.builder("fermata.speculative.reads.wrong")
            .description("Speculative reads that a check found wrong")
            .register(registry);
    // A counter that first appears at 1 shows no increase, so all of them start at 0.
    for (var work : Priority.values()) {
      for (var cause : Cause.values()) {
        refusalsOf(work.label(), cause.label());
      }
    }
    commands =
        Counter.builder("fermata.commands")
            .description("Commands applied by leaders of shards")
            .register(registry);
    conflicts =
        Counter.builder("fermata.conflicts")
            .description("Attempts to commit that were aborted")
            .register(registry);
  }

  void traceWith(Consumer<Ended> newTracer) {
    tracer = newTracer;
  }

  @Override
  public boolean traces() {
    return tracer != null;
  }

  @Override
  public void trace(Ended ended) {
    Objects.requireNonNull(tracer).accept(ended);
  }

  void watch(Security security) {
    gauge(
        "fermata.certificate.expiry.seconds",
        "When the certificate in use runs out, since the epoch",
        () -> security.expiry().getEpochSecond());
  }

  /** Adds the gauges of the node as a whole. */
  void watch(NodeState nodeState, Admin admin, LaneLoop loop) {
    loop.execute(
        () -> loop.every(READINESS_MILLIS, () -> admin.whyNotReady(why -> ready = why.isEmpty())));
    watchSlowness(nodeState);
    gauge("fermata.ready", "1 if /health/ready would say so", () -> ready ? 1 : 0);
    gauge(
        "fermata.cluster.format",
        "The newest format that is switched on",
        () -> nodeState.view().getFormat());
    gauge(
        "fermata.cluster.read.only",
        "1 while the cluster refuses writes",
        () -> nodeState.view().getWriteMode().getReadOnly() ? 1 : 0);
    gauge(
        "fermata.cluster.shards",
        "Shards in the cluster",
        () -> Math.max(0, nodeState.view().getGroupsCount() - 1));
    gauge(
        "fermata.cluster.nodes.down",
        "Nodes that the control group considers down",
        () -> nodeState.view().getNodesList().stream().filter(node -> !node.getUp()).count());
  }

  void watch(Transport transport) {
    var links = transport.counters();
    counter("fermata.packets.sent", "Packets for other nodes", links.packets()::sum);
    counter(
        "fermata.packets.dropped",
        "Packets for other nodes that were dropped, as their connection was full",
        links.dropped()::sum);
    counter(
        "fermata.twin.connections",
        "Connections from a second machine with the id of a node that is up",
        links.twins()::sum);
    counter("fermata.peer.writes", "Writes to other nodes' sockets", links.writes()::sum);
    counter("fermata.peer.sent.bytes", "Bytes sent to other nodes", links.bytes()::sum);
  }

  void watch(Storage storage) {
    counter(
        "fermata.allocated.bytes",
        "Bytes allocated on the heap",
        ManagementFactory.getPlatformMXBean(ThreadMXBean.class)::getTotalThreadAllocatedBytes);
    counter("fermata.log.syncs", "Syncs of the log", storage::logSyncs);
    FunctionCounter.builder("fermata.log.sync", storage, Storage::logSyncSeconds)
        .description("Time spent writing and syncing the log")
        .baseUnit("seconds")
        .register(registry);
    counter("fermata.log.written.bytes", "Bytes written to the log's files", storage::logBytes);
  }

  @Override
  public void applied() {
    commands.increment();
  }

  private void watchSlowness(NodeState nodeState) {
    measurement(Indicator.LAG, "lag.seconds", "How late this node's timers run");
    measurement(Indicator.SYNC, "sync.seconds", "How long this node's log takes to sync");
    measurement(Indicator.ROUND_TRIP, "round.trip.seconds", "The round-trip time to most peers");
    measurement(Indicator.LOSS, "loss.ratio", "Retransmissions to or from most of its peers");
    measurement(Indicator.STEAL, "steal.ratio", "The time that this machine loses to its host");
    for (var reason :
        List.of(
            Indicator.LAG, Indicator.SYNC, Indicator.ROUND_TRIP, Indicator.LOSS, Indicator.STEAL)) {
      Gauge.builder(
              "fermata.node.slow", () -> nodeState.slowness().getIndicator() == reason ? 1 : 0)
          .description("1 while this node is set aside, as it is far slower than its peers")
          .tag("reason", reason.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
  }

  private void measurement(Indicator indicator, String name, String description) {
    gauge(
        "fermata.node." + name,
        description,
        () ->
            measurements.stream()
                .filter(it -> it.getIndicator() == indicator)
                .mapToDouble(it -> it.getValue() / 1e3)
                .findAny()
                .orElse(0));
  }

  @Override
  public void elected(ElectionCause cause) {
    Objects.requireNonNull(elections.get(cause)).increment();
  }

  @Override
  public void count(NodeEvent event) {
    Objects.requireNonNull(events.get(event)).increment();
  }

  @Override
  public void ticketJudged(boolean granted) {
    (granted ? grantedTickets : refusedTickets).increment();
  }

  private Counter tickets(String outcome) {
    return Counter.builder("fermata.reservation.requests")
        .description("Requests for a reservation that this node's shards have judged")
        .tag("outcome", outcome)
        .register(registry);
  }

  @Override
  public void speculated() {
    speculativeReads.increment();
  }

  @Override
  public void speculatedWrongly() {
    wrongSpeculativeReads.increment();
  }

  @Override
  public void combined(int requests) {
    combinedRequests.increment(requests);
  }

  @Override
  public void chained() {
    chainedAttempts.increment();
  }

  @Override
  public void measured(List<Measurement> latest) {
    measurements = latest;
  }

  @Override
  public void started(String type) {
    types.computeIfAbsent(type, this::counters).started().increment();
  }

  @Override
  public void paused(String type, String reason) {
    Counter.builder("fermata.workflows.paused")
        .description("Times that a workflow was set aside until a person acts")
        .tags("type", Namespace.DEFAULT.label(type), "reason", reason)
        .register(registry)
        .increment();
  }

  @Override
  public void branchesFailed(String type, long branches) {
    types.computeIfAbsent(type, this::counters).failedBranches().increment((double) branches);
  }

  @Override
  public void startedOutdated(String type) {
    Counter.builder("fermata.workflows.started.outdated")
        .description("Starts after a commit whose input the latest deploy refuses")
        .tag("type", Namespace.DEFAULT.label(type))
        .register(registry)
        .increment();
  }

  @Override
  public void migration(boolean moved) {
    Counter.builder("fermata.migrations")
        .description("Workflows that were moved to the latest deploy, or refused")
        .tag("outcome", moved ? "migrated" : "refused")
        .register(registry)
        .increment();
  }

  @Override
  public void message(String type, MessageEvent event) {
    Counter.builder("fermata.messages")
        .description(
            "Clients' messages that were recorded, answered, or turned away for lack of room")
        .tag("type", Namespace.DEFAULT.label(type))
        .tag("event", event.name().toLowerCase(Locale.ROOT))
        .register(registry)
        .increment();
  }

  @Override
  public void starved(String type, int rewinds) {
    types.computeIfAbsent(type, this::counters).starvingRewinds().increment(rewinds);
  }

  @Override
  public void malformed(String channel, long tuples) {
    boolean named =
        malformedChannels.contains(channel)
            || (malformedChannels.size() < MAX_CHANNEL_TAGS && malformedChannels.add(channel));
    Counter.builder("fermata.tuples.malformed")
        .description("Times that a workflow passed over a tuple which does not fit its record")
        .tag("channel", named ? Namespace.DEFAULT.label(channel) : OTHER_CHANNELS)
        .register(registry)
        .increment((double) tuples);
  }

  @Override
  public void ended(String type, boolean committed) {
    var counters = types.computeIfAbsent(type, this::counters);
    (committed ? counters.committed() : counters.aborted()).increment();
  }

  @Override
  public void lasted(String type, long millis) {
    waits.lasted(type, millis);
  }

  @Override
  public void acknowledged(long runMillis, long prepareMillis, long decisionMillis) {
    waits.acknowledged(runMillis, prepareMillis, decisionMillis);
  }

  @Override
  public void decided(int shard, long millis) {
    waits.decided(shard, millis);
  }

  @Override
  public void prepared(String channel, long millis, boolean refused) {
    waits.prepared(channel, millis, refused);
  }

  @Override
  public void called(String service, long millis) {
    services.called(service, millis);
  }

  @Override
  public void refused(String work, String cause) {
    refusalsOf(work, cause).increment();
  }

  private Counter refusalsOf(String work, String cause) {
    return refusals.computeIfAbsent(
        List.of(work, cause),
        _ ->
            Counter.builder("fermata.refusals")
                .description("Requests that a lane refused for overload")
                .tags("work", work, "cause", cause)
                .register(registry));
  }

  /** Adds the gauges of a lane's scheduler. They are read from another thread, and may lag. */
  void watch(int lane, LaneScheduler scheduler) {
    laneGauge(lane, "waiting", "Tasks in a lane's queues", scheduler::waiting);
    laneGauge(lane, "limit", "A lane's concurrency limit", scheduler::limit);
    laneGauge(
        lane,
        "overloaded",
        "1 if a lane has refused work in the last second",
        () -> scheduler.isOverloaded() ? 1 : 0);
  }

  private void laneGauge(int lane, String name, String description, Supplier<Number> value) {
    Gauge.builder("fermata.lane." + name, value)
        .description(description)
        .tag("lane", Integer.toString(lane))
        .register(registry);
  }

  @Override
  public void conflicted() {
    conflicts.increment();
  }

  @Override
  public void prepareEnded(String service, boolean confirmed) {
    services.prepareEnded(service, confirmed);
  }

  @Override
  public void attempted(String service, Attempted outcome) {
    services.attempted(service, outcome);
  }

  @Override
  public void leading(int shard, Census census) {
    censuses.put(shard, census);
    services.counted(census);
    shards.computeIfAbsent(shard, this::gauges);
  }

  @Override
  public void deposed(int shard) {
    Objects.<List<Gauge>>requireNonNullElse(shards.remove(shard), List.of())
        .forEach(registry::remove);
    censuses.remove(shard);
    waits.deposed(shard);
  }

  private Counters counters(String type) {
    var started =
        Counter.builder("fermata.workflows.started").description("Workflows made durable");
    return new Counters(
        started.tag("type", Namespace.DEFAULT.label(type)).register(registry),
        ended(type, "committed"),
        ended(type, "aborted"),
        Counter.builder("fermata.branches.failed")
            .description("Branches that threw while no join was there to get the exception")
            .tag("type", Namespace.DEFAULT.label(type))
            .register(registry),
        Counter.builder("fermata.starving.rewinds")
            .description("Rewinds of workflows that keep being rewound, and get no further")
            .tag("type", Namespace.DEFAULT.label(type))
            .register(registry));
  }

  private Counter ended(String type, String state) {
    return Counter.builder("fermata.workflows.ended")
        .description("Workflows that have ended")
        .tags("type", Namespace.DEFAULT.label(type), "state", state)
        .register(registry);
  }

  private List<Gauge> gauges(int shard) {
    return List.of(
        gauge(shard, "running", "Workflows that have not ended", Census::getRunning),
        gauge(shard, "paused", "Workflows that wait for a person", Census::getPaused),
        gauge(shard, "active", "Workflows that are with a worker", Census::getActive),
        gauge(
            shard,
            "committing",
            "Commits that are not settled on every shard",
            Census::getCommitting),
        gauge(shard, "journal.bytes", "Journals of finished workflows", Census::getJournalBytes),
        gauge(shard, "outcome.bytes", "Outcomes of finished workflows", Census::getOutcomeBytes),
        gauge(shard, "change.bytes", "Changes kept for the change feed", Census::getChangeBytes),
        gauge(
            shard,
            "replication.lag",
            "Committed entries that the furthest follower lacks",
            Census::getReplicationLag),
        gauge(
            shard,
            "archive.lag.seconds",
            "The age of the archive's latest recovery point",
            census -> census.getArchiveLagMillis() / 1e3),
        gauge(
            shard,
            "archive.scrub.age.seconds",
            "From shard 0: time since all of the archive was last checked for damage",
            census -> census.getArchiveUncheckedMillis() / 1e3),
        gauge(shard, "reservations", "Reservations in force", Census::getReservations),
        gauge(shard, "holds", "Holds that wait for a decision", Census::getHolds));
  }

  private Gauge gauge(int shard, String name, String description, ToDoubleFunction<Census> count) {
    return Gauge.builder(
            "fermata.shard." + name,
            () -> count.applyAsDouble(censuses.getOrDefault(shard, Census.getDefaultInstance())))
        .description(description + ", as the shard's leader counts them")
        .tag("shard", Integer.toString(shard))
        .register(registry);
  }

  private void counter(String name, String description, LongSupplier total) {
    counted.add(total); // The registry holds only a weak reference to it.
    FunctionCounter.builder(name, total, LongSupplier::getAsLong)
        .description(description)
        .register(registry);
  }

  private void gauge(String name, String description, Supplier<Number> value) {
    Gauge.builder(name, value).description(description).register(registry);
  }
}
