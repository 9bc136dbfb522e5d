package dev.fermata.core.space.leader;

import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.ExtendIndex;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.space.channel.Channels;
import dev.fermata.core.tuple.ChannelHashes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has the indexes and counters built that a request needs, before it is served. That goes through
 * the log, one slice at a time for the whole shard: no lane is kept from its commits by a large
 * channel, and followers have them by the time that they must judge a claim.
 */
final class Indexer {
  /** Nobody waits for the index of a read, so only this bounds how many are asked for. */
  private static final int MAX_CHANNELS_FOR_READS = 1_024;

  /**
   * One index or counter.
   *
   * @param lacking gives its step for as long as it is incomplete
   */
  private record Build(Supplier<@Nullable ExtendIndex> lacking, List<Runnable> waiting) {}

  private final Channels channels;
  private final LaneScheduler scheduler;
  private final SpaceLeader.Host host;

  /** Channels take steps in turn. Within one, each build is finished before the next begins. */
  private final SequencedMap<ChannelId, SequencedMap<ExtendIndex, Build>> builds =
      new LinkedHashMap<>();

  private boolean stepping;

  Indexer(Channels channels, LaneScheduler scheduler, SpaceLeader.Host host) {
    this.channels = channels;
    this.scheduler = scheduler;
    this.host = host;
  }

  /** Runs the task at once, unless an index or a counter is lacking. */
  void whenReadyFor(SpaceRequest request, Runnable task) {
    var query = request.getRead().getQuery();
    // A read scans a page at a time until its index is there. One of every key asks for none.
    if (request.hasRead() && !query.getEveryKey() && builds.size() < MAX_CHANNELS_FOR_READS) {
      if (!builds.containsKey(query.getPattern().getChannel())) {
        var _ = build(() -> channels.lackingIndex(query.getPattern(), true));
      }
    }
    boolean counts = !request.hasFind() || request.getFind().getCountOnly();
    whenReady(patternsOf(request), 0, counts, task);
  }

  private void whenReady(List<Pattern> patterns, int first, boolean counts, Runnable task) {
    for (int i = first; i < patterns.size(); i++) {
      var pattern = patterns.get(i);
      if (pattern.getConditionsCount() == 0) {
        continue;
      }
      var index = build(() -> channels.lackingIndex(pattern, false));
      var build = index != null || !counts ? index : build(() -> lackingCounter(pattern));
      if (build != null) {
        int next = index != null ? i : i + 1;
        build.waiting.add(() -> whenReady(patterns, next, counts, task));
        return;
      }
    }
    task.run();
  }

  private @Nullable ExtendIndex lackingCounter(Pattern pattern) {
    var budgets = scheduler.budgets();
    return channels.lackingCounter(pattern, budgets.sliceTuples(), budgets.sliceBytes());
  }

  /** Begins or joins the build of what is lacking, if anything is. */
  private @Nullable Build build(Supplier<@Nullable ExtendIndex> lacking) {
    var step = lacking.get();
    if (step == null) {
      return null;
    }
    var build =
        builds
            .computeIfAbsent(step.getChannel(), _ -> new LinkedHashMap<>())
            .computeIfAbsent(step, _ -> new Build(lacking, new ArrayList<>()));
    stepSoon();
    return build;
  }

  private void stepSoon() {
    if (!stepping && !builds.isEmpty()) {
      stepping = true;
      scheduler.slice(ChannelHashes.of(builds.firstEntry().getKey()), this::step);
    }
  }

  private void step() {
    var own = builds.firstEntry().getValue();
    var step = own.firstEntry().getKey();
    var budgets = scheduler.budgets();
    var sized =
        step.toBuilder().setMaxTuples(budgets.sliceTuples()).setMaxBytes(budgets.sliceBytes());
    host.propose(SpaceCommand.newBuilder().setExtendIndex(sized).build(), _ -> stepped(step, own));
  }

  private void stepped(ExtendIndex step, SequencedMap<ExtendIndex, Build> own) {
    var build = own.firstEntry().getValue();
    boolean done = !step.equals(build.lacking.get());
    if (done) {
      own.remove(step);
    }
    if (own.isEmpty()) {
      builds.remove(step.getChannel());
    } else {
      builds.putLast(step.getChannel(), own);
    }
    stepping = false;
    if (done) {
      build.waiting.forEach(Runnable::run);
    }
    stepSoon();
  }

  private static List<Pattern> patternsOf(SpaceRequest request) {
    return switch (request.getKindCase()) {
      case FIND -> List.of(request.getFind().getPattern());
      case CHECK -> patternsOf(request.getCheck().getClaimsList());
      case SUBSCRIBE ->
          patternsOf(
              request.getSubscribe().getWatchesList().stream()
                  .flatMap(watch -> watch.getClaimsList().stream())
                  .toList());
      case TURN -> patternsOf(request.getTurn().getPart().getClaimsList());
      case PREPARE -> patternsOf(request.getPrepare().getPart().getClaimsList());
      case READ ->
          request.getRead().getCountOnly()
              ? List.of(request.getRead().getQuery().getPattern())
              : List.of();
      case SETTLE, AWAIT_FIRED, READ_CHANGES, AWAIT_CHANGE, KIND_NOT_SET -> List.of();
    };
  }

  private static List<Pattern> patternsOf(List<Claim> claims) {
    var patterns = new ArrayList<Pattern>(claims.size());
    claims.forEach(claim -> patterns.add(claim.getPattern()));
    return patterns;
  }
}
