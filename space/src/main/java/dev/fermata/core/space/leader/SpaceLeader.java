package dev.fermata.core.space.leader;

import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Sequencer;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Check;
import dev.fermata.core.schema.Checked;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.Settle;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.space.Hold;
import dev.fermata.core.space.Space;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Serves the requests to a shard's space while its replica leads, as the participant in two-phase
 * commit. Any request may arrive more than once.
 */
public final class SpaceLeader {
  /** The shard's log, as a leader uses it. */
  public interface Host {
    void propose(SpaceCommand command, Consumer<Verdict> applied);

    /**
     * Proposes a command after a batch window of a few milliseconds, so that it can share a log
     * entry. The order of commands is kept.
     */
    default void proposeBatched(SpaceCommand command, Consumer<Verdict> applied) {
      propose(command, applied);
    }

    /** Like {@link #proposeBatched}, with a window long enough for a lightly loaded shard. */
    default void proposeWithNext(SpaceCommand command, Consumer<Verdict> applied) {
      proposeBatched(command, applied);
    }

    /** Closes the batch window, and proposes the commands that wait. */
    default void proposeBatchNow() {}

    /** Closes the batch window, and calls back once the commands that waited are applied. */
    default void afterBatch(Runnable then) {
      then.run();
    }

    void confirm(Runnable confirmed);

    /** Like {@link #confirm}, but sends no pings if an entry is likely to leave soon. */
    default void confirmLazily(Runnable confirmed) {
      confirm(confirmed);
    }
  }

  /** A hold that has ended, or only a share of one. */
  private record Release(Hold hold, boolean committed, boolean whole) {}

  private final Space space;
  private final Loop loop;
  private final Host host;
  private final DeadlineQueue deadlines;
  private final Indexer indexer;
  private final MatchFinder finder;
  private final TimestampCache timestampCache;
  private final SnapshotReader snapshotReader;
  private final ChangeWaiters changeWaiters;
  private final FreeCopyWaiters freeCopyWaiters;
  private final Watchers watchers;
  private final Subscribers subscribers;
  private final InDoubtResolver inDoubtResolver;
  private final ConflictQueue conflictQueue;
  private final ChainOrder chainOrder;
  private final LargeCommits largeCommits;
  private final TicketOffice ticketOffice;
  private final Deque<Release> releases = new ArrayDeque<>();
  private final MemoryBudget.Account holdMemory;
  private long commits;
  private boolean closed;

  public SpaceLeader(
      Space space,
      Loop loop,
      LaneScheduler scheduler,
      Router router,
      Sequencer sequencer,
      Host host) {
    var events = new Events();
    this.space = space;
    this.loop = loop;
    this.host = host;
    this.deadlines = new DeadlineQueue(loop);
    this.indexer = new Indexer(space.channels, deadlines, scheduler, host);
    this.finder = new MatchFinder(space, deadlines, scheduler.budgets());
    this.timestampCache = new TimestampCache(sequencer);
    this.snapshotReader =
        new SnapshotReader(
            space, deadlines, scheduler, timestampCache, indexer::buildSortedFor, host::confirm);
    this.changeWaiters = new ChangeWaiters(space, deadlines);
    this.freeCopyWaiters = new FreeCopyWaiters(deadlines, loop.random(), finder::mayHaveFreeCopies);
    this.watchers =
        new Watchers(space, deadlines, indexer, freeCopyWaiters, scheduler.memory(), loop.random());
    this.subscribers = new Subscribers(watchers, deadlines, loop);
    this.inDoubtResolver = new InDoubtResolver(space.holds, deadlines, router, events);
    this.conflictQueue = new ConflictQueue(space, deadlines, inDoubtResolver::isStuck);
    this.chainOrder = new ChainOrder(space, deadlines);
    this.largeCommits = new LargeCommits(space.holds, deadlines, scheduler.budgets(), host);
    this.ticketOffice =
        new TicketOffice(
            space.tickets.table, host, snapshotReader, scheduler.budgets(), router.monitor());
    this.holdMemory = scheduler.memory().open(MemoryBudget.Use.HOLDS);
    holdMemory.set(space.holds.bytes());
    space.observe(events);
  }

  /** A read is refused if it cannot be served within the timeout, unless that is 0. */
  public void serve(SpaceRequest request, long timeoutMillis, Consumer<SpaceResponse> reply) {
    Runnable serve =
        () ->
            indexer.whenReadyFor(
                request,
                () -> answer(request, timeoutMillis, reply),
                why -> reply.accept(refusal(request, why)));
    if (request.getPrepare().hasAfter()) {
      chainOrder.afterPredecessor(request.getPrepare(), serve);
      return;
    }
    if (request.getFind().hasSnapshot()) {
      // No claim will check this answer, so it must not come from a deposed leader.
      host.confirm(serve);
      return;
    }
    if (request.hasFind() && space.holds.isHeld(request.getFind().getPattern().getChannel())) {
      // The settle of such a hold may still be in the batch window.
      host.afterBatch(serve);
      return;
    }
    if (mayWaitForSettles(request)) {
      host.proposeBatchNow();
    }
    serve.run();
  }

  /**
   * Makes commits fetch their positions after their holds, until the backup ends. A backup reads
   * everything, at a position that is not known when it begins.
   */
  public void backupBegins() {
    timestampCache.invalidate();
  }

  public void backupEnds() {
    timestampCache.renew();
  }

  /** Lets the tickets expire whose time is up. */
  public void tick(long shardTime) {
    ticketOffice.tick(shardTime);
  }

  /** Drops every open request. Their senders retry with the next leader. */
  public void close() {
    watchers.close();
    holdMemory.close();
    closed = true;
    space.observe(Space.NOBODY);
    indexer.close();
    deadlines.close();
    snapshotReader.close();
    inDoubtResolver.close();
  }

  private void answer(SpaceRequest request, long timeoutMillis, Consumer<SpaceResponse> reply) {
    switch (request.getKindCase()) {
      case FIND -> find(request, reply);
      case CHECK ->
          check(
              request.getCheck(),
              it -> reply.accept(SpaceResponse.newBuilder().setChecked(it).build()));
      case READ ->
          snapshotReader.read(
              request.getRead(),
              timeoutMillis,
              it -> reply.accept(SpaceResponse.newBuilder().setPage(it).build()));
      case READ_CHANGES ->
          snapshotReader.readChanges(
              request.getReadChanges(),
              timeoutMillis,
              it -> reply.accept(SpaceResponse.newBuilder().setChanges(it).build()));
      case AWAIT_CHANGE ->
          changeWaiters.await(
              request.getAwaitChange(),
              it -> reply.accept(SpaceResponse.newBuilder().setChanged(it).build()));
      case SUBSCRIBE -> {
        var state = subscribers.update(request.getSubscribe());
        watchers.wakeUnlessDue();
        reply.accept(SpaceResponse.newBuilder().setSubscription(state).build());
      }
      case AWAIT_FIRED ->
          subscribers.poll(
              request.getAwaitFired(),
              it -> reply.accept(SpaceResponse.newBuilder().setSubscription(it).build()));
      case LIST_CHANGED ->
          reply.accept(
              SpaceResponse.newBuilder()
                  .setChangedChannels(space.recent.changed(request.getListChanged()))
                  .build());
      case TURN ->
          conflictQueue.request(
              request.getTurn(),
              it -> reply.accept(SpaceResponse.newBuilder().setTurn(it).build()));
      case PREPARE -> prepareInTurn(request, it -> reply.accept(vote(request.getPrepare(), it)));
      case TICKET -> ticketOffice.serve(request.getTicket(), reply);
      case LIST_TICKETS ->
          host.confirm(() -> reply.accept(ticketOffice.list(request.getListTickets())));
      case SETTLE ->
          settle(request.getSettle(), () -> reply.accept(SpaceResponse.getDefaultInstance()));
      case KIND_NOT_SET -> reply.accept(SpaceResponse.getDefaultInstance());
    }
  }

  private void check(Check check, Consumer<Checked> reply) {
    if (check.getLazy() && !check.hasPosition()) {
      host.confirmLazily(() -> reply.accept(snapshotReader.checkNow(check)));
    } else {
      snapshotReader.check(check, reply);
    }
  }

  /**
   * A hold may be that of a commit that is already acknowledged. So a find waits for the holds that
   * could make its answer false, or a workflow that starts after that ack would be rewound. The
   * answer is only provisional, so it does not wait for a home that is down.
   */
  private void find(SpaceRequest request, Consumer<SpaceResponse> reply) {
    var find = request.getFind();
    Consumer<Found> answer = it -> send(find, it, reply);
    var channel = find.getPattern().getChannel();
    if (find.getLinearizable()) {
      findLinearizably(request, reply);
      return;
    }
    if (!find.getAfter().isEmpty()
        || !space.holds.isHeld(channel)
        || inDoubtResolver.isStuck(channel)) {
      answer.accept(finder.find(find));
      return;
    }
    var ample = finder.findDespiteHolds(find);
    if (ample != null) {
      answer.accept(ample);
      return;
    }
    snapshotReader.afterHolds(find.getPattern(), () -> findLate(request, reply));
  }

  /**
   * The page also shows commits that were applied while it waited, and a hold that is still open
   * may be ordered before those. A tuple on the page was there all the same. But an empty page may
   * never have been true, so it is read again.
   */
  private void findLinearizably(SpaceRequest request, Consumer<SpaceResponse> reply) {
    var pattern = request.getFind().getPattern();
    long commitsBefore = commits;
    Consumer<SpaceResponse> unlessTorn =
        response -> {
          var page = response.getFound();
          if (response.hasFound()
              && page.getRowsCount() + page.getTotal() == 0
              && commits != commitsBefore
              && snapshotReader.isHeld(pattern)) {
            findLinearizably(request, reply);
          } else {
            reply.accept(response);
          }
        };
    var heldUp = SpaceResponse.newBuilder().setChecked(Checked.newBuilder().setHeldUp(true));
    snapshotReader.afterEarlierCommits(
        pattern, () -> findLate(request, unlessTorn), () -> reply.accept(heldUp.build()));
  }

  /** The channel may have grown during a wait, so the indexer is asked again. */
  private void findLate(SpaceRequest request, Consumer<SpaceResponse> reply) {
    var find = request.getFind();
    indexer.whenReadyFor(
        request,
        () -> send(find, finder.find(find), reply),
        why -> reply.accept(refusal(request, why)));
  }

  /** No claim checks a refusal as reserved, so it must not rest on a deposed leader's word. */
  private void send(Find find, Found found, Consumer<SpaceResponse> reply) {
    var channel = find.getPattern().getChannel();
    var page =
        space.channels.hasTickets(channel)
            ? found.toBuilder().setVersion(freeCopyWaiters.versionOf(channel)).build()
            : found;
    var response = SpaceResponse.newBuilder().setFound(page).build();
    if (find.getFreeOnly() || found.getRowsList().stream().anyMatch(it -> it.getReserved() > 0)) {
      host.confirm(() -> reply.accept(response));
    } else {
      reply.accept(response);
    }
  }

  /**
   * Builds the answer to a request that the indexer refuses. A prepare is told BUSY and a turn is
   * granted, which leads the worker to a check. Only the check can report the real reason. One that
   * is only held up is sent again.
   */
  private static SpaceResponse refusal(SpaceRequest request, Indexer.Refusal why) {
    var response = SpaceResponse.newBuilder();
    if (request.hasPrepare()) {
      response.setVerdict(Verdict.BUSY);
    } else if (request.hasTurn()) {
      response.getTurnBuilder().setGranted(true);
    } else {
      response.getCheckedBuilder().setTooCostly(why == Indexer.Refusal.TOO_COSTLY).setHeldUp(true);
    }
    return response.build();
  }

  /**
   * Whether the request could be delayed by settles in the batch window. A check without a position
   * is not, since it never waits for a hold.
   */
  private static boolean mayWaitForSettles(SpaceRequest request) {
    return request.hasCheck() ? request.getCheck().hasPosition() : !request.hasSettle();
  }

  private void prepareInTurn(SpaceRequest request, Consumer<Verdict> reply) {
    var prepare = request.getPrepare();
    if (!largeCommits.isLarge(prepare) || space.knownVerdict(prepare.getAttempt()) != null) {
      prepare(prepare, reply);
      return;
    }
    // The channels may have grown during the wait, so the indexer is asked again.
    largeCommits.prepareInTurn(
        done -> {
          var judged = reply.andThen(_ -> done.run());
          indexer.whenReadyFor(
              request, () -> prepare(prepare, judged), _ -> judged.accept(Verdict.BUSY));
        });
  }

  private void prepare(Prepare prepare, Consumer<Verdict> reply) {
    Consumer<Verdict> judged =
        verdict -> {
          chainOrder.onJudged(prepare);
          conflictQueue.judged(prepare, verdict);
          reply.accept(verdict);
        };
    // A verdict that has been applied is durable, so a repeated prepare needs no log entry.
    var knownVerdict = space.knownVerdict(prepare);
    if (knownVerdict != null) {
      reply.accept(knownVerdict);
    } else if (!hasRoomFor(prepare)) {
      // The home aborts the attempt, and its worker makes another at once, so this paces them.
      loop.after(
          loop.timings().commit().queueRefusedMillis, () -> reply.accept(Verdict.UNREACHABLE));
    } else if (conflictQueue.admits(prepare)) {
      host.propose(SpaceCommand.newBuilder().setPrepare(prepare).build(), judged);
      chainOrder.onProposed(prepare);
    } else {
      judged.accept(Verdict.BUSY);
    }
  }

  private boolean hasRoomFor(Prepare prepare) {
    holdMemory.set(space.holds.bytes());
    return !holdMemory.isSpent()
        || space.holds.bytesOf(prepare.getAttempt().getHome()) < holdMemory.reserve();
  }

  private SpaceResponse vote(Prepare prepare, Verdict verdict) {
    var vote = SpaceResponse.newBuilder().setVerdict(verdict);
    var hold = space.holds.get(prepare.getAttempt());
    var latestAccess = hold == null ? null : timestampCache.latestAccess(hold);
    return (latestAccess == null ? vote : vote.setLatestAccess(latestAccess)).build();
  }

  /**
   * Proposes a settle in the batch window, since its commit is already acknowledged. The window is
   * closed at once if any request on this shard is waiting. It is long only if the shard has no
   * other holds, since a home sends its next decisions only after this settle's answer.
   */
  private void settle(Settle settle, Runnable applied) {
    var command = SpaceCommand.newBuilder().setSettle(largeCommits.limit(settle)).build();
    if (endsAllHolds(settle)) {
      host.proposeWithNext(command, _ -> applied.run());
    } else {
      host.proposeBatched(command, _ -> applied.run());
    }
    for (var decision : settle.getDecisionsList()) {
      var hold = space.holds.get(decision.getAttempt());
      // An abort counts only once it is logged here. A home presumes it of what it has forgotten,
      // which includes a commit that this leader's successor has settled.
      if (decision.hasPosition()
          && hold != null
          && !hold.isCombined()
          && !largeCommits.isLarge(hold.prepare())) {
        snapshotReader.commits(hold, decision.getPosition());
      }
    }
    if (snapshotReader.hasWaiting()
        || !watchers.isEmpty()
        || !conflictQueue.isEmpty()
        || !changeWaiters.isEmpty()) {
      host.proposeBatchNow();
    }
  }

  private boolean endsAllHolds(Settle settle) {
    return space.holds.size() == settle.getDecisionsCount()
        && settle.getDecisionsList().stream()
            .allMatch(it -> space.holds.get(it.getAttempt()) != null);
  }

  /**
   * Tells the waiting requests which holds have ended. It runs once for a whole batch of settles,
   * after the log has been applied.
   */
  private void announceReleases() {
    if (closed) {
      return;
    }
    for (var release = releases.poll(); release != null; release = releases.poll()) {
      if (release.whole()) {
        snapshotReader.released(release.hold());
        conflictQueue.released(release.hold(), release.committed());
      } else {
        snapshotReader.releasedShare(release.hold());
        conflictQueue.reconsider(release.hold());
      }
      if (release.committed()) {
        watchers.committed(release.hold());
        subscribers.committed(release.hold());
        for (var part : release.hold().channelParts()) {
          if (!part.changes().isEmpty()) {
            freeCopyWaiters.changed(part.channel());
          }
        }
        changeWaiters.committed(release.hold());
      }
    }
    holdMemory.set(space.holds.bytes());
    conflictQueue.advance();
  }

  private final class Events implements Space.Observer, InDoubtResolver.Listener {
    @Override
    public void granted() {
      holdMemory.set(space.holds.bytes());
      inDoubtResolver.scheduleSweep();
    }

    @Override
    public void committed(Hold hold, Position position) {
      commits++;
      timestampCache.committed(hold, position);
      largeCommits.committed(hold);
    }

    @Override
    public void ticketEnded(ChannelId channel) {
      freeCopyWaiters.changed(channel);
      subscribers.changed(channel);
    }

    @Override
    public void releasedShare(Hold share, boolean committed) {
      announceSoon(new Release(share, committed, /* whole= */ false));
    }

    @Override
    public void released(Hold hold, boolean committed) {
      announceSoon(new Release(hold, committed, /* whole= */ true));
    }

    private void announceSoon(Release release) {
      if (releases.isEmpty()) {
        loop.soon(SpaceLeader.this::announceReleases);
      }
      releases.add(release);
    }

    @Override
    public void settle(Settle settle, Runnable applied) {
      SpaceLeader.this.settle(settle, applied);
    }

    @Override
    public void stuck(Hold hold) {
      conflictQueue.reconsider(hold);
    }
  }
}
