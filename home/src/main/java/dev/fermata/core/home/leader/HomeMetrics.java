package dev.fermata.core.home.leader;

import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.tables.Starvation;
import dev.fermata.core.home.task.LeaderTask;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.port.timing.WorkflowTimings;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Attempt;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Decide;
import dev.fermata.core.schema.FailedBranches;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Malformed;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.Pulse;
import dev.fermata.core.schema.ServiceCensus;
import dev.fermata.core.schema.Setbacks;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects a home leader's metrics. They are kept only in memory, so the next leader starts from
 * zero.
 */
final class HomeMetrics implements LeaderTask {
  private static final Logger LOG = LoggerFactory.getLogger(HomeMetrics.class);

  /** How the ids of the transactions begin by which triggers keep their own state. */
  private static final String BOOKKEEPING = Limits.TRIGGER_CHANNELS + "#";

  private static final int MAX_UNRECORDED = 512;

  /** An attempt that this leader has begun, and whose decision the log has yet to apply. */
  private static final class OpenAttempt {
    final Append append;
    final long beganAt;
    long decidedAt;
    int refusedBy = -1;

    OpenAttempt(Append append, long now) {
      this.append = append;
      beganAt = decidedAt = now;
    }
  }

  private final int shard;
  private final Router router;
  private final Loop loop;
  private final Monitor monitor;

  /** By their counters, which are unique within a term. */
  private final Map<Long, OpenAttempt> attempts = new HashMap<>();

  /** The attempt that the command which is being applied has committed. */
  private @Nullable OpenAttempt committed;

  private final List<Runnable> unrecorded = new ArrayList<>();

  private MetricsWindow earlier;
  private MetricsWindow current;

  HomeMetrics(int shard, Router router, Loop loop, Monitor monitor) {
    this.shard = shard;
    this.router = router;
    this.loop = loop;
    this.monitor = monitor;
    earlier = new MetricsWindow(loop.millis());
    current = new MetricsWindow(loop.millis());
  }

  void started(WorkflowState workflow) {
    var start = workflow.start();
    monitor.started(start.getType());
    if (!start.getOutdated().isEmpty()) {
      LOG.warn(
          "{}: starts on its parent's program, since the latest deploy refuses it: {}",
          workflow.id(),
          start.getOutdated());
      monitor.startedOutdated(start.getType());
    }
  }

  void called(String service, long millis, boolean failed) {
    later(
        () -> {
          current.called(service, millis, failed);
          monitor.called(service, millis);
        });
  }

  /** A workflow has many such figures, and a histogram is far cheaper while it is in the cache. */
  private void later(Runnable recording) {
    unrecorded.add(recording);
    if (unrecorded.size() == MAX_UNRECORDED) {
      recordAll();
    }
  }

  private void recordAll() {
    unrecorded.forEach(Runnable::run);
    unrecorded.clear();
  }

  /** Its prepares have just been sent. */
  void attempted(Append append) {
    attempts.put(append.getAttempt().getCounter(), new OpenAttempt(append, loop.millis()));
  }

  /** The log has refused its append. */
  void dropped(AttemptId id) {
    attempts.remove(id.getCounter());
  }

  /** This decision is being proposed. */
  void deciding(Decide decide) {
    var open = find(decide.getDecision().getAttempt());
    if (open != null) {
      open.decidedAt = loop.millis();
      open.refusedBy = decide.getDecision().hasPosition() ? -1 : decide.getConflict().getShard();
    }
  }

  /** The log has applied this attempt's decision. If that is a commit, {@link #ended} follows. */
  void decided(Attempt attempt) {
    if (!attempt.hasPosition()) {
      current.conflicts++;
      monitor.conflicted();
    }
    var open = find(attempt.getId());
    committed = attempt.hasPosition() ? open : null;
    if (open == null) {
      return;
    }
    dropped(attempt.getId());
    long writeMillis = loop.millis() - open.decidedAt;
    current.writes.add(writeMillis);
    later(() -> monitor.decided(shard, writeMillis));
    if (!isBookkeeping(open.append.getWorkflow())) {
      open.append.getPartsList().forEach(part -> countChannels(open, part));
    }
  }

  private @Nullable OpenAttempt find(AttemptId id) {
    var open = attempts.get(id.getCounter());
    return open != null && open.append.getAttempt().getTerm() == id.getTerm() ? open : null;
  }

  private void countChannels(OpenAttempt open, Part part) {
    long millis = open.decidedAt - open.beganAt;
    boolean refused = part.getShard() == open.refusedBy;
    var counted = HashSet.<ChannelId>newHashSet(2);
    for (var delta : part.getDeltasList()) {
      if (counted.add(delta.getChannel())) {
        current.attempted(delta.getChannel(), millis, refused);
        var name = delta.getChannel().getName();
        later(() -> monitor.prepared(name, millis, refused));
      }
    }
  }

  void paused(WorkflowState workflow) {
    var paused = workflow.status().getPaused();
    var firstLine = paused.getDetail().lines().findFirst().orElse("");
    LOG.warn("{}: paused as '{}': {}", workflow.id(), paused.getReason(), firstLine);
    monitor.paused(workflow.start().getType(), paused.getReason());
  }

  void migrated(WorkflowState workflow) {
    LOG.debug("{}: migrated", workflow.id());
    monitor.migration(true);
  }

  /**
   * Counts tuples that a workflow skipped as malformed. It logs once in a window, since every
   * consumer of a channel meets the same tuples.
   */
  void passedOver(String workflow, Malformed malformed) {
    monitor.malformed(Namespace.of(workflow).stored(malformed.getChannel()), malformed.getCount());
    if (!current.loggedMalformed) {
      current.loggedMalformed = true;
      LOG.warn(
          "{}: passed over {} on {}/{}: {}",
          workflow,
          malformed.getTuple(),
          malformed.getChannel(),
          malformed.getKey(),
          malformed.getProblem());
    }
  }

  /** Their worker has logged them, among the program's own lines. */
  void branchesFailed(@Nullable WorkflowState workflow, FailedBranches failed) {
    if (workflow != null) {
      monitor.branchesFailed(workflow.status().getType(), failed.getCount());
    }
  }

  /** Counts each rewind of a starving workflow, so that an alert lasts as long as that does. */
  void rewound(@Nullable WorkflowState workflow, Setbacks latest) {
    if (workflow == null || !Starvation.isStarving(workflow.status())) {
      return;
    }
    monitor.starved(workflow.status().getType(), latest.getCount());
    if (workflow.status().getSetbacks().getCount() - latest.getCount() < Starvation.REWINDS) {
      LOG.warn(
          "{}: is starving, since {}/{} keeps changing before it can commit",
          workflow.id(),
          latest.getChannel().getName(),
          latest.getChannel().getKey());
    }
  }

  void replied(@Nullable WorkflowState workflow, Progress progress) {
    for (var intent : progress.getIntentsList()) {
      if (workflow != null && intent.getKind() == Intent.Kind.REPLY) {
        var how = intent.getRefuses() ? Monitor.MessageEvent.REFUSED : Monitor.MessageEvent.REPLIED;
        monitor.message(workflow.start().getType(), how);
      }
    }
  }

  void resumed(WorkflowState workflow) {
    LOG.info("{}: resumed", workflow.id());
  }

  void ended(WorkflowState workflow) {
    var start = workflow.start();
    var attempt = committed;
    committed = null;
    monitor.ended(start.getType(), workflow.hasCommitted());
    if (monitor.traces()) {
      monitor.trace(
          new Monitor.Ended(
              start, workflow.status(), workflow.firstAttemptWallMillis(), loop.wallMillis()));
    }
    if (isBookkeeping(workflow.id())) {
      return;
    }
    if (!start.getProgram().isEmpty()) {
      long millis = since(start.getWallMillis());
      current.lasted(start.getType(), millis);
      monitor.lasted(start.getType(), millis);
    }
    if (!workflow.hasCommitted()) {
      current.aborts++;
      return;
    }
    current.commits++;
    if (workflow.answeredWallMillis() != 0) {
      acknowledged(since(workflow.answeredWallMillis()), attempt);
    }
  }

  /** Without an attempt of this leader's, the whole wait counts as the run. */
  private void acknowledged(long millis, @Nullable OpenAttempt attempt) {
    long decision = attempt == null ? 0 : Math.min(millis, loop.millis() - attempt.decidedAt);
    long prepare =
        attempt == null ? 0 : Math.min(millis - decision, attempt.decidedAt - attempt.beganAt);
    long run = millis - prepare - decision;
    current.acknowledged(run, prepare, decision);
    monitor.acknowledged(run, prepare, decision);
  }

  /** That time may be another node's, so the result includes the skew of their clocks. */
  private long since(long wallMillis) {
    return Math.max(0, loop.wallMillis() - wallMillis);
  }

  private static boolean isBookkeeping(String workflow) {
    return Namespace.localName(workflow).startsWith(BOOKKEEPING);
  }

  @Override
  public void onChange(WorkflowState workflow) {}

  @Override
  public void close() {
    recordAll();
  }

  @Override
  public void tick() {
    recordAll();
    if (loop.millis() - current.since >= WorkflowTimings.METRICS_WINDOW_MILLIS) {
      earlier = current;
      current = new MetricsWindow(loop.millis());
    }
  }

  Pulse pulse(long running, List<ServiceCensus> services) {
    recordAll();
    return MetricsWindow.sumOf(List.of(earlier, current))
        .setSpanMillis(loop.millis() - earlier.since)
        .setRunning(running)
        .addAllServices(services)
        .setLeader(router.self().getNode())
        .setLane(router.lane())
        .setLaneLagMillis(loop.lagMillis())
        .build();
  }
}
