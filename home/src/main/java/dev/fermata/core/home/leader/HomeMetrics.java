package dev.fermata.core.home.leader;

import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.tables.Starvation;
import dev.fermata.core.home.task.LeaderTask;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.port.timing.WorkflowTimings;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.FailedBranches;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Malformed;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.Pulse;
import dev.fermata.core.schema.Setbacks;
import dev.fermata.core.tuple.Namespace;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects a home leader's metrics. They are kept only in memory, so the next leader starts from
 * zero.
 */
final class HomeMetrics implements LeaderTask {
  private static final Logger LOG = LoggerFactory.getLogger(HomeMetrics.class);

  /**
   * The most channels that one window counts. Later ones are ignored, since a hot channel almost
   * always appears early.
   */
  private static final int MAX_CHANNELS = 256;

  private static final int HOTTEST = 32;

  private static final class Window {
    final long since;
    final Map<Long, Long> answerToAck = new HashMap<>();
    final Map<ChannelId, Long> channels = new LinkedHashMap<>();
    long commits;
    long aborts;
    long conflicts;
    boolean loggedMalformed;

    Window(long since) {
      this.since = since;
    }
  }

  private final Loop loop;
  private final Monitor monitor;

  private Window earlier;
  private Window current;

  HomeMetrics(Loop loop, Monitor monitor) {
    this.loop = loop;
    this.monitor = monitor;
    earlier = new Window(loop.millis());
    current = new Window(loop.millis());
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

  void attempted(Append append) {
    for (var part : append.getPartsList()) {
      var counted = HashSet.<ChannelId>newHashSet(2);
      for (var delta : part.getDeltasList()) {
        if (counted.add(delta.getChannel())) {
          countAttempt(delta.getChannel());
        }
      }
    }
  }

  void conflicted() {
    current.conflicts++;
    monitor.conflicted();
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
    boolean committed = workflow.hasCommitted();
    monitor.ended(workflow.start().getType(), committed);
    if (monitor.traces()) {
      monitor.trace(
          new Monitor.Ended(
              workflow.start(),
              workflow.status(),
              workflow.firstAttemptWallMillis(),
              loop.wallMillis()));
    }
    if (!committed) {
      current.aborts++;
      return;
    }
    current.commits++;
    if (workflow.answeredWallMillis() != 0) {
      // The answer may have reached another node or leader, so this uses wall clocks, and includes
      // their skew.
      long millis = Math.max(0, loop.wallMillis() - workflow.answeredWallMillis());
      current.answerToAck.merge(rounded(millis), 1L, Long::sum);
      monitor.acknowledged(millis);
    }
  }

  @Override
  public void onChange(WorkflowState workflow) {}

  @Override
  public void tick() {
    if (loop.millis() - current.since >= WorkflowTimings.METRICS_WINDOW_MILLIS) {
      earlier = current;
      current = new Window(loop.millis());
    }
  }

  Pulse pulse(long running) {
    var answerToAck = new TreeMap<>(earlier.answerToAck);
    current.answerToAck.forEach((millis, count) -> answerToAck.merge(millis, count, Long::sum));
    var channels = new LinkedHashMap<>(earlier.channels);
    current.channels.forEach((channel, count) -> channels.merge(channel, count, Long::sum));
    var pulse =
        Pulse.newBuilder()
            .setSpanMillis(loop.millis() - earlier.since)
            .setRunning(running)
            .setCommits(earlier.commits + current.commits)
            .setAborts(earlier.aborts + current.aborts)
            .setConflicts(earlier.conflicts + current.conflicts)
            .putAllAnswerToAck(answerToAck);
    channels.entrySet().stream()
        .sorted(Map.Entry.<ChannelId, Long>comparingByValue().reversed())
        .limit(HOTTEST)
        .forEach(
            hot -> pulse.addHottestBuilder().setChannel(hot.getKey()).setAttempts(hot.getValue()));
    return pulse.build();
  }

  private void countAttempt(ChannelId channel) {
    if (current.channels.size() < MAX_CHANNELS || current.channels.containsKey(channel)) {
      current.channels.merge(channel, 1L, Long::sum);
    }
  }

  /** Rounds up to five significant bits, which leaves a few hundred distinct values at most. */
  private static long rounded(long millis) {
    long step = Math.max(1, Long.highestOneBit(millis) >> 4);
    return Math.ceilDiv(millis, step) * step;
  }
}
