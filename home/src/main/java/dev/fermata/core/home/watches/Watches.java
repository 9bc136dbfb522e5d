package dev.fermata.core.home.watches;

import dev.fermata.core.admission.Flows;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.task.LeaderTask;
import dev.fermata.core.home.task.Slices;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Blocked;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Subscribe;
import dev.fermata.core.schema.Wait;
import dev.fermata.core.schema.Watch;
import dev.fermata.core.tuple.FairLines;
import dev.fermata.core.tuple.Namespace;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Registers a watch on the space's shards for each workflow that is blocked there, so that no
 * worker has to wait for it. The waits themselves are in the store, and not in this leader's
 * memory. When either side has a new leader, a background scan sends the watches again. While a
 * long scan lasts, {@link UrgentWatches} first sends those whose channels change.
 *
 * <p>Invariant: for each stored wait and each shard that it concerns, the watch has been given to
 * that shard's open stream, or the current or the next scan will do so.
 */
public final class Watches implements LeaderTask, WatchStream.Listener {

  /** A stream with this many unsent watches is closed, and a later scan sends its watches again. */
  private static final int MAX_BACKLOG = 64 * WatchStream.BATCH;

  /** A scan of up to this many pages ends before a shard could say which channels have changed. */
  private static final int SHORT_SCAN_PAGES = 2;

  private record RecentWait(Wait it, long since) {}

  private final Subscribe.Builder identity;
  private final WorkflowTable workflows;
  private final Router router;
  private final Loop loop;
  private final Slices slices;
  private final Consumer<WorkflowState> readAgain;
  private final Predicate<Namespace> isFull;
  private final Map<Integer, WatchStream> streams = new TreeMap<>();

  /** The waits whose other claims are not watched yet, by workflow and oldest first. */
  private final SequencedMap<String, RecentWait> recent = new LinkedHashMap<>();

  /** The shards that the current scan serves, and those that need the next. */
  private final Set<Integer> scanning = new TreeSet<>();

  private final Set<Integer> awaitingScan = new TreeSet<>();

  /** The last workflow that the current scan has read; null between scans. */
  private @Nullable String scannedUpTo;

  private int scannedPages;

  /** For each shard that waits for a long scan to end. */
  private final Map<Integer, UrgentWatches> urgent = new TreeMap<>();

  /** For each shard that has no room for all watches. */
  private final Map<Integer, UrgentWatches> overflowed = new TreeMap<>();

  /** The fired watches that wait until more workflows of their namespaces can be woken. */
  private final FairLines<Watch> awaitingRoom =
      new FairLines<>(it -> Namespace.of(it.getWorkflow()));

  private int knownShards;

  public Watches(
      int home,
      long term,
      WorkflowTable workflows,
      Router router,
      Loop loop,
      Slices slices,
      Consumer<WorkflowState> readAgain) {
    this(home, term, workflows, router, loop, slices, readAgain, _ -> false);
  }

  /** No more of a namespace's fired watches are fetched while {@code isFull} keeps some waiting. */
  public Watches(
      int home,
      long term,
      WorkflowTable workflows,
      Router router,
      Loop loop,
      Slices slices,
      Consumer<WorkflowState> readAgain,
      Predicate<Namespace> isFull) {
    this.identity = Subscribe.newBuilder().setHome(home).setTerm(term);
    this.workflows = workflows;
    this.router = router;
    this.loop = loop;
    this.slices = slices;
    this.readAgain = readAgain;
    this.isFull = isFull;
  }

  /** Begins to send the waits that earlier leaders have left. */
  public void inherit() {
    noteNewShards();
    scanIfNeeded();
  }

  /**
   * Updates the watches of a workflow that has a new revision, and was or is now blocked on the
   * space.
   */
  public void waitChanged(WorkflowState workflow, @Nullable Blocked before) {
    var blocked = workflow.blocked();
    var wait = Wait.newBuilder().setWorkflow(workflow.id()).setRevision(workflow.revision());
    boolean wasRecent = recent.remove(workflow.id()) != null;
    // Large claims are sent at once, since they would pile up here.
    boolean large = blocked != null && Flows.isLarge(blocked.getSerializedSize());
    if (blocked != null) {
      wait.setBlocked(blocked);
      if (blocked.getClaimsCount() > 0 && !large) {
        recent.put(workflow.id(), new RecentWait(wait.build(), loop.millis()));
      }
    }
    var watches = watchesOf(wait.build(), large);
    if (before != null) {
      var removal = Watch.newBuilder().setWorkflow(workflow.id());
      claimsOf(before, !wasRecent).stream()
          .map(this::shardOf)
          .filter(streams::containsKey)
          .forEach(shard -> watches.putIfAbsent(shard, removal));
    }
    watches.forEach(this::send);
  }

  @Override
  public void onChange(WorkflowState workflow) {}

  @Override
  public void tick() {
    wakeThoseWithRoom();
    streams.values().forEach(WatchStream::pollAgainIfThereIsRoom);
    long due = loop.millis() - loop.timings().workflow().watchClaimsAfterMillis;
    while (!recent.isEmpty() && recent.firstEntry().getValue().since <= due) {
      watchesOf(recent.pollFirstEntry().getValue().it, true).forEach(this::send);
    }
    noteNewShards();
    scanIfNeeded();
    if (scannedPages > SHORT_SCAN_PAGES) {
      scanning.forEach(shard -> urgent.computeIfAbsent(shard, this::newUrgentWatches));
      awaitingScan.forEach(shard -> urgent.computeIfAbsent(shard, this::newUrgentWatches));
    }
    urgent.values().forEach(UrgentWatches::advance);
    overflowed.values().forEach(UrgentWatches::scheduleSlice);
  }

  @Override
  public void close() {
    urgent.values().forEach(UrgentWatches::close);
    overflowed.values().forEach(UrgentWatches::close);
    streams.values().forEach(WatchStream::close);
  }

  @Override
  public void fired(int shard, List<Watch> watches, Runnable next) {
    for (var watch : watches) {
      if (watch.hasChannelHash()) {
        overflowed
            .computeIfAbsent(shard, _ -> newUrgentWatches(shard, () -> ""))
            .sendAgain(watch.getChannelHash());
      } else {
        awaitingRoom.add(watch);
      }
    }
    wakeThoseWithRoom();
    if (watches.size() < WatchStream.BATCH) {
      next.run();
    } else {
      slices.next(next);
    }
  }

  @Override
  public Set<Namespace> withoutRoom() {
    return awaitingRoom.namespaces();
  }

  private void wakeThoseWithRoom() {
    var hasRoom = isFull.negate();
    for (var watch = awaitingRoom.poll(hasRoom);
        watch != null;
        watch = awaitingRoom.poll(hasRoom)) {
      var workflow = workflows.find(watch.getWorkflow());
      // A later revision has a watch of its own.
      if (workflow != null
          && workflow.blocked() != null
          && workflow.revision() == watch.getRevision()) {
        readAgain.accept(workflow);
      }
    }
  }

  @Override
  public void lost(int shard) {
    streams.remove(shard);
    close(urgent.remove(shard));
    close(overflowed.remove(shard));
    scanning.remove(shard);
    awaitingScan.add(shard);
    scanIfNeeded();
  }

  @Override
  public void idle(int shard) {
    streams.remove(shard);
  }

  @Override
  public boolean isScanningFor(int shard) {
    return scanning.contains(shard);
  }

  /** Schedules a scan for each new shard, since a shard that a split has created has no watches. */
  private void noteNewShards() {
    for (int count = router.shardMap().count(); knownShards < count; knownShards++) {
      awaitingScan.add(knownShards);
    }
  }

  private void scanIfNeeded() {
    if (scannedUpTo != null || awaitingScan.isEmpty()) {
      return;
    }
    // A shard without a leader must not hold up the others, so it waits for a later scan.
    awaitingScan.stream().filter(shard -> !isStalled(shard)).forEach(scanning::add);
    awaitingScan.removeAll(scanning);
    if (!scanning.isEmpty()) {
      scannedUpTo = "";
      slices.next(this::scanSlice);
    }
  }

  private void scanSlice() {
    scanning.stream().filter(this::isStalled).forEach(awaitingScan::add);
    scanning.removeIf(this::isStalled);
    if (scanning.stream().anyMatch(this::isBehind)) {
      slices.next(this::scanSlice);
      return;
    }
    var page =
        scannedUpTo == null || scanning.isEmpty()
            ? List.<Wait>of()
            : workflows.suspendedIndex().waits(scannedUpTo, WatchStream.BATCH);
    if (page.isEmpty()) {
      scannedUpTo = null;
      scannedPages = 0;
      scanning.forEach(shard -> close(urgent.remove(shard)));
      scanning.clear();
      return;
    }
    page.forEach(wait -> sendAgain(wait, scanning));
    scannedUpTo = page.getLast().getWorkflow();
    scannedPages++;
    slices.next(this::scanSlice);
  }

  /** Sends a workflow's watches again, if it is blocked on the space. */
  public void sendAgain(String workflow) {
    recent.remove(workflow); // All its claims are sent, so all must be withdrawn when it wakes.
    workflows
        .suspendedIndex()
        .waitOf(workflow)
        .ifPresent(wait -> watchesOf(wait, true).forEach(this::send));
  }

  private void sendAgain(Wait wait, Set<Integer> shards) {
    if (workflows.isOwn(wait.getWorkflow())) {
      var watches = watchesOf(wait, !recent.containsKey(wait.getWorkflow()));
      watches.keySet().retainAll(shards);
      watches.forEach(this::send);
    }
  }

  private UrgentWatches newUrgentWatches(int shard) {
    return newUrgentWatches(
        shard, () -> scannedUpTo != null && scanning.contains(shard) ? scannedUpTo : "");
  }

  private UrgentWatches newUrgentWatches(int shard, Supplier<String> sentUpTo) {
    var sender =
        new UrgentWatches.Sender() {
          @Override
          public String sentUpTo() {
            return sentUpTo.get();
          }

          @Override
          public boolean hasRoom() {
            // The scan alone never queues this many.
            return backlog(shard) < 2 * WatchStream.BATCH;
          }

          @Override
          public void send(Wait wait) {
            sendAgain(wait, Set.of(shard));
          }
        };
    return new UrgentWatches(shard, workflows.suspendedIndex(), router, slices, sender);
  }

  private static void close(@Nullable UrgentWatches watches) {
    if (watches != null) {
      watches.close();
    }
  }

  private int backlog(int shard) {
    var stream = streams.get(shard);
    return stream == null ? 0 : stream.backlog();
  }

  private boolean isBehind(int shard) {
    return backlog(shard) >= WatchStream.BATCH;
  }

  private boolean isStalled(int shard) {
    return isBehind(shard) && router.isLeaderless(Groups.ofShard(shard));
  }

  private void send(int shard, Watch.Builder watch) {
    var stream = streams.get(shard);
    if (stream != null && stream.backlog() >= MAX_BACKLOG) {
      stream.close();
      lost(shard);
    }
    streams.computeIfAbsent(shard, this::openStream).send(watch.build());
  }

  private WatchStream openStream(int shard) {
    identity.setNumber(identity.getNumber() + 1);
    return new WatchStream(shard, identity.build(), router, this);
  }

  private Map<Integer, Watch.Builder> watchesOf(Wait wait, boolean withObservations) {
    var watches = new TreeMap<Integer, Watch.Builder>();
    for (var claim : claimsOf(wait.getBlocked(), withObservations)) {
      watches
          .computeIfAbsent(
              shardOf(claim),
              _ ->
                  Watch.newBuilder()
                      .setWorkflow(wait.getWorkflow())
                      .setRevision(wait.getRevision()))
          .addClaims(claim);
    }
    return watches;
  }

  private static List<Claim> claimsOf(Blocked blocked, boolean withObservations) {
    return withObservations && blocked.getClaimsCount() > 0
        ? blocked.toBuilder().addAllUntil(blocked.getClaimsList()).getUntilList()
        : blocked.getUntilList();
  }

  private int shardOf(Claim claim) {
    return router.shardOf(claim.getPattern().getChannel().getKey());
  }
}
