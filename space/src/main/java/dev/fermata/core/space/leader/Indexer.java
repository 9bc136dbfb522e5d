package dev.fermata.core.space.leader;

import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.ExtendIndex;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Range;
import dev.fermata.core.schema.Read;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.space.channel.Channels;
import dev.fermata.core.space.channel.Counters;
import dev.fermata.core.space.channel.ExtraIndex;
import dev.fermata.core.space.channel.SortedTuples;
import dev.fermata.core.tuple.ChannelHashes;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Ordering;
import dev.fermata.core.tuple.Patterns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds the indexes and counters that a request needs, before the request is served. The build
 * goes through the log, one slice at a time for the whole shard. So a large channel never blocks
 * the lane's commits, and every replica has the index before it must judge a claim.
 *
 * <p>All the claims of a request are then judged in one task. So a request is refused if its claims
 * would together examine too many tuples, or need more counters than a channel keeps. If that is
 * for want of an index, it first tries again with {@link ExtraIndex extra ones}, in a turn of its
 * own.
 */
final class Indexer {
  /**
   * Bounds the builds that reads start. Reads do not wait for their index, so nothing else limits
   * them.
   */
  private static final int MAX_CHANNELS_FOR_READS = 1_024;

  /**
   * A prepare with fewer conflicts than this is refused where it would queue for counters, since
   * its attempt has holds on other shards meanwhile. Its worker then waits here without any.
   */
  private static final int CONFLICTS_FOR_QUEUEING = 2;

  /**
   * The build of one index or counter.
   *
   * @param lacking returns the next step, or null once the build is complete
   */
  private record Build(Supplier<@Nullable ExtendIndex> lacking, List<Runnable> waiting) {}

  /** Why a request is not served. */
  enum Refusal {
    /** It is beyond the limits, whatever others do. */
    TOO_COSTLY,
    /** Others use the indexes or the counters that it needs, so it should be sent again. */
    CROWDED
  }

  private final Channels channels;
  private final ExtraPlaces extraPlaces;
  private final SortedPlaces sortedPlaces;
  private final LaneScheduler scheduler;
  private final SpaceLeader.Host host;

  /**
   * The builds by channel. Channels are served round-robin, and each channel's builds run one after
   * another.
   */
  private final SequencedMap<ChannelId, SequencedMap<ExtendIndex, Build>> builds =
      new LinkedHashMap<>();

  private final CounterTurns counterTurns = new CounterTurns();
  private boolean stepping;
  private boolean closed;

  Indexer(
      Channels channels, DeadlineQueue deadlines, LaneScheduler scheduler, SpaceLeader.Host host) {
    this.extraPlaces = new ExtraPlaces(channels, deadlines);
    this.sortedPlaces = new SortedPlaces(channels.sorted, deadlines);
    this.channels = channels;
    this.scheduler = scheduler;
    this.host = host;
  }

  /**
   * Runs {@code task} once the request's indexes and counters exist, or else {@code refuse}.
   * Usually that happens before this method returns.
   */
  void whenReadyFor(SpaceRequest request, Runnable task, Consumer<Refusal> refuse) {
    var query = request.getRead().getQuery();
    // A read does not wait for its index, and scans a page at a time until then. It asks for a
    // sorted one only if that scan is long.
    if (Ordering.isIn(query.getPattern()) || isLookUp(request.getRead())) {
      sortedPlaces.use(query);
    } else if (request.hasRead()
        && !query.getEveryKey()
        && builds.size() < MAX_CHANNELS_FOR_READS) {
      if (!builds.containsKey(query.getPattern().getChannel())) {
        buildForRead(query.getPattern());
      }
    }
    boolean counts =
        !request.hasFind()
            || request.getFind().getCountOnly()
            || !request.getFind().getReader().isEmpty();
    var patterns = patternsOf(request);
    if (patterns.isEmpty()) {
      task.run();
    } else {
      boolean mayQueue =
          !request.hasPrepare()
              || request.getPrepare().getContender().getConflicts() >= CONFLICTS_FOR_QUEUEING;
      long queuedMillis = request.getTurn().getWaitMillis();
      new Preparation(patterns, counts, mayQueue, queuedMillis, task, refuse).proceed();
    }
  }

  /** Whether a client looks for a field's value under every key. */
  static boolean isLookUp(Read read) {
    return read.getQuery().getEveryKey()
        && read.getParty() == Party.CLIENTS
        && read.getQuery().getPattern().getConditionsList().stream().anyMatch(Condition::hasEqual);
  }

  /** Starts to build the sorted index of a read, if there is room for it. */
  void buildSortedFor(Query query) {
    if (builds.size() < MAX_CHANNELS_FOR_READS) {
      var _ = buildSorted(query, true);
    }
  }

  private @Nullable Build buildSorted(Query query, boolean forRead) {
    var step = sortedPlaces.stepFor(query, forRead);
    var queued = step == null ? null : builds.get(step.getChannel());
    if (step == null || (forRead && queued != null && queued.size() >= SortedTuples.PLACES)) {
      return null;
    }
    return build(() -> channels.sorted.lacks(step) && !isBeingEvicted(step) ? step : null);
  }

  /** Whether another build deletes this name's indexes. The two would undo each other for ever. */
  private boolean isBeingEvicted(ExtendIndex step) {
    return step.getSorted().getEveryKey()
        && builds.values().stream()
            .flatMap(it -> it.keySet().stream())
            .anyMatch(it -> it.getSorted().getEvicts().equals(step.getChannel().getName()));
  }

  private @Nullable Build buildIndexOf(Pattern pattern) {
    if (!Ordering.isIn(pattern)) {
      return build(() -> channels.lackingIndex(pattern, false));
    }
    var query = Query.newBuilder().setPattern(pattern).build();
    sortedPlaces.use(query);
    return buildSorted(query, false);
  }

  private boolean cannotBeSorted(Pattern pattern) {
    return Ordering.isIn(pattern)
        && !channels.sorted.canList(Query.newBuilder().setPattern(pattern).build());
  }

  /** Starts a build that keeps only its field, since it outlasts the read and its large values. */
  private void buildForRead(Pattern pattern) {
    var step = channels.lackingIndex(pattern, true);
    if (step != null) {
      var anyValue = Range.newBuilder().setOrder(step.getOrder());
      var condition = Condition.newBuilder().addAllPath(step.getPathList()).setRange(anyValue);
      if (step.hasOutline()) {
        condition.setOutline(step.getOutline());
      }
      var field =
          Pattern.newBuilder().setChannel(step.getChannel()).addConditions(condition).build();
      var _ = build(() -> channels.lackingIndex(field, true));
    }
  }

  /**
   * Returns the cost of counting the pattern now. It is empty if a counter is needed first, which
   * {@link #whenCountable} builds.
   */
  OptionalLong countingCost(Pattern pattern) {
    return channels.hasCounter(pattern) ? OptionalLong.of(1) : scanCost(pattern);
  }

  void whenCountable(Pattern pattern, Runnable task) {
    new Preparation(List.of(pattern), true, true, 0, task, _ -> task.run()).proceed();
  }

  void close() {
    closed = true;
  }

  /** Goes through the patterns of one request, a slice at a time. */
  private final class Preparation {
    final List<Pattern> patterns;
    final boolean counts;
    final boolean mayQueue;
    final long queuedMillis;
    final Runnable task;
    final Consumer<Refusal> refuse;

    /** The patterns examined so far that rely on a counter, by channel. */
    final Map<ChannelId, Map<List<Condition>, Pattern>> counted = new HashMap<>(0);

    /** The fields of those patterns that rely on an extra index, by channel. */
    final Map<ChannelId, Set<ExtendIndex>> extraFields = new LinkedHashMap<>(0);

    int next;
    long cost;
    boolean hasTurn;

    /** Whether a channel had no room to index one of the fields so far. */
    boolean lackedRoom;

    boolean buildsExtras;

    Preparation(
        List<Pattern> patterns,
        boolean counts,
        boolean mayQueue,
        long queuedMillis,
        Runnable task,
        Consumer<Refusal> refuse) {
      this.patterns = patterns;
      this.counts = counts;
      this.mayQueue = mayQueue;
      this.queuedMillis = queuedMillis;
      this.task = task;
      this.refuse = refuse;
    }

    void proceed() {
      if (closed) {
        return;
      }
      for (long costBefore = cost; next < patterns.size(); next++) {
        var pattern = patterns.get(next);
        if (cost - costBefore >= scheduler.budgets().sliceTuples()) {
          scheduler.slice(ChannelHashes.of(pattern.getChannel()), this::proceed);
          return;
        }
        var build = buildIndexOf(pattern);
        if (build == null && cannotBeSorted(pattern)) {
          finish(() -> refuse.accept(Refusal.TOO_COSTLY));
          return;
        }
        if (build == null && counts && !hasExtraIndexes(pattern)) {
          return;
        }
        if (build == null && counts && !addCost(pattern)) {
          if (!hasTurn) {
            awaitTurn(pattern.getChannel());
            return;
          }
          build = build(() -> channels.lackingCounter(pattern));
        }
        if (build != null) {
          build.waiting.add(this::proceed);
          return;
        }
        if (cost > Limits.MAX_SCAN_COST || needsTooManyCounters(pattern.getChannel())) {
          refuseOrBuildExtras(pattern.getChannel());
          return;
        }
      }
      var extras = extraFields.values().stream().flatMap(Set::stream).toList();
      if (counted.values().stream()
              .flatMap(it -> it.values().stream())
              .allMatch(channels::hasCounter)
          && extras.stream().allMatch(extraPlaces::isIndexed)) {
        extras.forEach(field -> extraPlaces.lease(field, queuedMillis));
        finish(task);
      } else { // One has been evicted meanwhile. None that it builds in its turn can be.
        startAgain();
      }
    }

    private void refuseOrBuildExtras(ChannelId channel) {
      if (buildsExtras || !lackedRoom) {
        finish(() -> refuse.accept(Refusal.TOO_COSTLY));
        return;
      }
      buildsExtras = true;
      if (hasTurn) {
        scheduler.slice(ChannelHashes.of(channel), this::startAgain);
      } else {
        awaitTurn(channel);
      }
    }

    /**
     * Notes the extra indexes that the pattern relies on. Returns false if it must wait for one,
     * after which it proceeds again, or if it was refused.
     */
    private boolean hasExtraIndexes(Pattern pattern) {
      for (var field : channels.fieldsWithoutRoom(pattern)) {
        lackedRoom = true;
        var own = extraFields.computeIfAbsent(field.getChannel(), _ -> new LinkedHashSet<>());
        if (own.contains(field) || extraPlaces.isIndexed(field)) {
          own.add(field);
        } else if (buildsExtras && own.size() < ExtraIndex.PLACES) {
          buildExtra(extraPlaces.stepFor(field, own));
          return false;
        }
      }
      return true;
    }

    /** Never waits for a lease to end, since its holder and all counts would queue behind it. */
    private void buildExtra(@Nullable ExtendIndex step) {
      var build = step == null ? null : build(() -> channels.lacksExtraIndex(step) ? step : null);
      if (step == null) {
        finish(() -> refuse.accept(Refusal.CROWDED));
      } else if (build == null) {
        extraPlaces.later(this::proceed);
      } else {
        build.waiting.add(this::proceed);
      }
    }

    private void awaitTurn(ChannelId channel) {
      if (!mayQueue && counterTurns.wouldWait(patterns)) {
        refuse.accept(Refusal.CROWDED);
        return;
      }
      hasTurn = true;
      counterTurns.enter(
          patterns, () -> scheduler.slice(ChannelHashes.of(channel), this::startAgain));
    }

    private void startAgain() {
      counted.clear();
      extraFields.clear();
      next = 0;
      cost = 0;
      proceed();
    }

    private void finish(Runnable outcome) {
      outcome.run();
      if (hasTurn) {
        counterTurns.leave(patterns);
      }
    }

    /** Adds the cost of counting the pattern. Returns false if that needs a counter first. */
    private boolean addCost(Pattern pattern) {
      // Counters that were made for want of an index must not count against it once it has one.
      if (channels.hasCounter(pattern) && !(buildsExtras && scanCost(pattern).isPresent())) {
        // A count and the claim of its hash share one counter.
        counted
            .computeIfAbsent(pattern.getChannel(), _ -> new HashMap<>())
            .putIfAbsent(pattern.getConditionsList(), pattern);
        return true;
      }
      var scan = scanCost(pattern);
      cost += followsItsHash(pattern) ? 0 : scan.orElse(0);
      return scan.isPresent();
    }

    /** Such a count costs nothing, since the channel remembers the scan for the hash. */
    private boolean followsItsHash(Pattern pattern) {
      return next > 0
          && patterns.get(next - 1).hasUnlessHash()
          && patterns.get(next - 1).toBuilder().clearUnlessHash().build().equals(pattern);
    }

    /**
     * Whether the request needs over half of a channel's counters. The other half is left for other
     * requests.
     */
    private boolean needsTooManyCounters(ChannelId channel) {
      var own = counted.getOrDefault(channel, Map.of()).values();
      return own.size() > Counters.MAX_COUNTERS / 2
          || (own.size() > 1
              && own.stream().mapToInt(Pattern::getSerializedSize).sum() > Counters.MAX_BYTES / 2);
    }
  }

  private OptionalLong scanCost(Pattern pattern) {
    var budgets = scheduler.budgets();
    return channels.scanCost(pattern, budgets.sliceTuples(), budgets.sliceBytes());
  }

  /**
   * Starts or joins the build of a missing index or counter. Returns null if nothing is missing.
   */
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
      release(build.waiting, step.getChannel());
    }
    stepSoon();
  }

  /**
   * Lets the requests that waited for a build proceed, each in a slice of its own, since there may
   * be any number. The first goes at once, before its counter can be evicted.
   */
  private void release(List<Runnable> waiting, ChannelId channel) {
    if (!waiting.isEmpty()) {
      waiting.getFirst().run();
      waiting.stream().skip(1).forEach(it -> scheduler.slice(ChannelHashes.of(channel), it));
    }
  }

  /**
   * Returns the patterns with conditions that the request matches or counts. {@link Watchers}
   * handles those of watches.
   */
  private static List<Pattern> patternsOf(SpaceRequest request) {
    return switch (request.getKindCase()) {
      case FIND -> {
        var find = request.getFind();
        var pattern =
            find.getReader().isEmpty()
                ? find.getPattern()
                : find.getPattern().toBuilder().setUnlessHash(0).build();
        yield Patterns.needsScan(pattern) ? List.of(pattern) : List.of();
      }
      case CHECK -> patternsOf(request.getCheck().getClaimsList());
      case TURN ->
          request.getTurn().getDone()
              ? List.of()
              : patternsOf(request.getTurn().getPart().getClaimsList());
      case PREPARE -> patternsOf(request.getPrepare().getPart().getClaimsList());
      case READ ->
          request.getRead().getCountOnly()
              ? List.of(request.getRead().getQuery().getPattern())
              : List.of();
      case SUBSCRIBE,
          SETTLE,
          AWAIT_FIRED,
          READ_CHANGES,
          AWAIT_CHANGE,
          LIST_CHANGED,
          TICKET,
          LIST_TICKETS,
          KIND_NOT_SET ->
          List.of();
    };
  }

  private static List<Pattern> patternsOf(List<Claim> claims) {
    var patterns = new ArrayList<Pattern>();
    for (var claim : claims) {
      if (Patterns.needsScan(claim.getPattern())) {
        patterns.add(claim.getPattern());
      }
    }
    return patterns;
  }
}
