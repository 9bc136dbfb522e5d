package dev.fermata.core.home.calls;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.home.state.AwaitedCall;
import dev.fermata.core.home.state.CallQueue;
import dev.fermata.core.home.state.CallQueue.Section;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.CallPoll;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.DeliveryState.Stage;
import dev.fermata.core.schema.PermitRequest;
import dev.fermata.core.schema.QueuedCall;
import dev.fermata.core.schema.ServiceCensus;
import dev.fermata.core.schema.Wake;
import dev.fermata.core.service.Prepares;
import dev.fermata.core.service.PulledServices;
import dev.fermata.core.service.ServiceLimits;
import dev.fermata.core.service.TicketCalls;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/** One home's calls to one service: how many may go, and which of those that wait go next. */
final class ServiceCalls {
  /**
   * The limit on calls in flight to one service from one home, if the deploy gave the service no
   * limit.
   */
  private static final int MAX_IN_FLIGHT = 10_000;

  /**
   * The limit on detached calls in flight. It keeps a backlog from flooding a service that has just
   * recovered, and from using up the service's limit. Endings have as much again to themselves,
   * since the other calls may be waiting for the locks that they free.
   */
  private static final int MAX_DETACHED_IN_FLIGHT = 256;

  /**
   * The limit on offers that the log has yet to apply. It makes a slow log apply backpressure to
   * the draining of a backlog.
   */
  private static final int MAX_OFFERS = 32;

  /** The same for a pulled service, whose offers wait for a broker's log entry too. */
  private static final int MAX_PULLED_OFFERS = 256;

  /** The sections that take turns, so that no section's backlog starves another. */
  private static final List<Section> ROUND_ROBIN =
      List.of(
          Section.HELD,
          Section.EARLY_RETRY,
          Section.RETRY,
          Section.DETACHED_NEW,
          Section.DETACHED_RETRY,
          Section.ENDING_RETRY,
          Section.ENDING_REFUSED,
          Section.DETACHED_REFUSED);

  private record Offer(Section section, long madeAt) {}

  private final int shard;
  private final WorkflowTable workflows;
  private final CallQueue queue;
  private final CallCounts counts;
  private final HomeLog homeLog;
  private final Router router;
  private final Loop loop;
  private final FailureLog failureLog;
  final String name;
  final Permits permits;

  /** Deeds that have waited for the archive, and need another permit. They count as in flight. */
  final Queue<Runnable> releases = new ArrayDeque<>();

  final ServiceHealth health;
  final HeldCalls held;
  final MostRetried mostRetried = new MostRetried();
  final UnofferedCalls newCalls = new UnofferedCalls();
  private final Map<ByteString, Offer> offers = new HashMap<>();

  final CallMemory memory;

  /** For each section, a lower bound on the due times. Scans begin there, to skip deleted keys. */
  final long[] earliestDue = new long[Section.values().length];

  private final UsualTime usualTime;

  /** Since then, scans may have passed over calls that were too late. It is 0 if none has. */
  private long passedOverAt;

  /** The calls that scans have passed over. They wait for their timeout, and not for a turn. */
  private final Set<ByteString> tooLate = new HashSet<>();

  /** New calls that were let through, and that the log has yet to apply. */
  int admitted;

  /**
   * The sections of {@link #ROUND_ROBIN}, least recently served first. So one that waits for a
   * token keeps its place while first attempts, which need none, are served.
   */
  private final List<Section> turns = new ArrayList<>(ROUND_ROBIN);

  /**
   * The votes that have said yes, and when. Each keeps its place in the limit for its ending, or
   * votes that wait for its locks could take every place.
   */
  final Map<ByteString, Long> keptPlaces = new HashMap<>();

  /** The kept places whose endings have just been recorded. */
  private int placesOfEndings;

  /** How many offers there may be after this dispatch. */
  private int maxOffers = MAX_OFFERS;

  private boolean offersOnlyEndings;

  /** The broker that has the offers of a pulled service. */
  private long broker;

  private long usedAt;

  /** A new leader gives the service the benefit of the doubt. */
  private long respondedAt;

  ServiceCalls(
      String name,
      int shard,
      WorkflowTable workflows,
      HomeLog homeLog,
      Router router,
      Loop loop,
      MemoryBudget budget,
      Runnable dispatch) {
    this.name = name;
    this.shard = shard;
    this.workflows = workflows;
    this.queue = workflows.callQueue();
    this.counts = new CallCounts(queue, name);
    this.homeLog = homeLog;
    this.router = router;
    this.loop = loop;
    failureLog = new FailureLog(shard, name, homeLog, loop);
    permits = new Permits(name, shard, router, loop, dispatch);
    health = new ServiceHealth(loop.timings().workflow(), loop.millis());
    held = new HeldCalls(this::waitingForATurn, this::leastMillisPerCall, loop.millis());
    usualTime = new UsualTime(loop.millis());
    memory = new CallMemory(budget);
    respondedAt = loop.millis();
    usedAt = loop.millis();
  }

  private long count(Section section) {
    return counts.in(section);
  }

  /** The calls to a service that is down, or has no worker, hold no start back. */
  private long waitingForATurn() {
    long longAgo = loop.millis() - loop.timings().workflow().serviceDownMillis;
    if (health.isDown() || (isPulled() && counts.inFlight() == 0 && held.sentAt < longAgo)) {
      return 0;
    }
    long owed = count(Section.DETACHED_NEW) + count(Section.ENDING_NEW);
    if (earliestDue[Section.EARLY_RETRY.ordinal()] <= homeLog.now()) {
      owed += count(Section.EARLY_RETRY);
    }
    return Math.max(0, count(Section.HELD) + (isScarce() ? owed : 0) - tooLate.size());
  }

  private double leastMillisPerCall() {
    var rate = ServiceLimits.rate(router.view(), name);
    double byRate = rate.getCalls() == 0 ? 0 : (double) rate.getMillis() / rate.getCalls();
    return Math.max(byRate, limit() < MAX_IN_FLIGHT ? usualTime.millis() / limit() : 0);
  }

  /** Whether one call's turn is lost to the others. */
  private boolean isScarce() {
    return permits.areNeeded() || isPulled() || limit() < MAX_IN_FLIGHT;
  }

  private long offered(Section section) {
    return offers.isEmpty() || count(section) == 0
        ? 0
        : offers.values().stream().filter(offer -> offer.section == section).count();
  }

  private long freePlaces() {
    return limit() - counts.inFlight() - admitted - offers.size() - keptPlaces.size();
  }

  private long room() {
    chargeCalls();
    return Math.min(freePlaces(), memory.room(admitted + offers.size()));
  }

  /** The calls that have spent the memory may be waiting for the locks that these free. */
  private long roomForEndings() {
    return memory.hasOnlySmallRequests() ? freePlaces() : room();
  }

  /** A pulled call has no sender among the nodes, and so takes no memory there. */
  private void chargeCalls() {
    memory.setCalls(isPulled() ? 0 : counts.inFlight() + admitted + offers.size());
  }

  void removed(ByteString call) {
    mostRetried.remove(call);
    newCalls.remove(call);
    if (!offers.isEmpty()) {
      offers.remove(call);
    }
    if (!tooLate.isEmpty()) {
      tooLate.remove(call);
    }
    memory.release(call);
  }

  boolean hasQueued() {
    return counts.hasQueued();
  }

  /** Whether a vote that waits for its turn has reason to wait on. */
  boolean isLive() {
    return loop.millis() - respondedAt < Prepares.VOTE_TIMEOUT.toMillis();
  }

  /**
   * Whether a new call may be sent now. Held calls come first, but reserve only as much room as can
   * be offered to them at once. A held call costs more log entries than one that goes at once. So
   * if new calls queued behind a backlog while their service had room, a busy log would never clear
   * that backlog.
   *
   * <p>While the service is down, only the calls of an occasional append are sent, as a probe.
   */
  boolean hasRoomForNewCall(Append append) {
    if (permits.areNeeded() || isPulled()) {
      return false;
    } else if (health.isDown()) {
      return roomBesideEndings() > 0 && health.admitsProbe(append.getNonce(), loop.millis());
    }
    long unoffered = count(Section.HELD) - offered(Section.HELD);
    unoffered += dueIn(Section.ENDING_NEW) + dueIn(Section.ENDING_RETRY);
    return roomBesideEndings() > Math.min(unoffered, MAX_OFFERS);
  }

  boolean isPulled() {
    return PulledServices.isPulled(router.view(), name);
  }

  /** Takes back the offers that a broker has declined, and all those of the broker before it. */
  void polledBy(CallPoll poll) {
    poll.getDeclinedList().forEach(call -> offers.remove(call.getCall()));
    if (poll.getWanted() > 0 && poll.getBroker() != broker) {
      broker = poll.getBroker();
      offers.clear();
    }
  }

  /**
   * Adds the calls that may go now to the wakes of their workflows.
   *
   * @param polled how many calls a broker waits for. It counts only if the service is pulled
   * @param onlyEndings whether that broker takes only confirms and releases
   */
  void dispatch(Map<String, Wake.Builder> wakes, int polled, boolean onlyEndings) {
    offersOnlyEndings = onlyEndings;
    maxOffers = isPulled() ? Math.min(MAX_PULLED_OFFERS, offers.size() + polled) : MAX_OFFERS;
    if (placesOfEndings > 0) {
      permits.reuse(placesOfEndings, () -> offer(Section.ENDING_NEW, wakes));
      placesOfEndings = 0;
    }
    while (!releases.isEmpty() && permits.left() > 0) {
      permits.spend();
      loop.soon(releases.remove());
    }
    if (hasQueued() && hasAddress() && offers.size() < maxOffers) {
      offer(wakes);
    }
    if (permits.areNeeded()) {
      permits.update(
          Math.min(MAX_OFFERS, permitsWanted() + releases.size()), takenPlaces(), ending());
    }
  }

  private int takenPlaces() {
    return Math.max(0, (int) counts.inFlight() - releases.size())
        + offers.size()
        + keptPlaces.size();
  }

  /**
   * Keeps its places in the limit, and wants no more. Nothing lapses, since the claim of an offer
   * waits for the mode to end. The releases need no turn, since a closed shard lets no call go.
   */
  void tickReadOnly() {
    while (!releases.isEmpty()) {
      loop.soon(releases.remove());
    }
    offers.replaceAll((_, offer) -> new Offer(offer.section, loop.millis()));
    keptPlaces.replaceAll((_, _) -> loop.millis());
    if (permits.areNeeded()) {
      boolean owesAnEnding = needsPlaceForEnding();
      permits.update(
          0, takenPlaces(), owesAnEnding ? PermitRequest.Ending.OWED : PermitRequest.Ending.NONE);
    }
  }

  void tick() {
    held.tick(loop.millis());
    chargeCalls();
    long lapsed = loop.millis() - loop.timings().workflow().callResendMillis;
    offers.values().removeIf(offer -> offer.madeAt <= lapsed);
    keptPlaces.values().removeIf(keptAt -> keptAt <= lapsed);
    if (passedOverAt != 0 && passedOverAt <= lapsed) {
      passedOverAt = 0;
      Arrays.fill(earliestDue, 0); // A rewind may have given one of them a longer timeout.
    }
    if (counts.hasAny()) {
      usedAt = loop.millis();
    }
  }

  boolean isLongUnused() {
    return admitted == 0 && loop.millis() - usedAt > loop.timings().workflow().forgetServiceMillis;
  }

  void prepareEnded(ByteString prepare) {
    placesOfEndings += keptPlaces.remove(prepare) == null ? 0 : 1;
  }

  void succeeded(long millis) {
    usualTime.add(loop.millis(), millis);
    noteResponse();
    health.succeeded();
    usedAt = loop.millis();
  }

  void failed(CallReport call, boolean unavailable) {
    usedAt = loop.millis();
    boolean wasDown = health.isDown();
    // One shard that is down says nothing about the others.
    if (unavailable && !isTheSpace()) {
      boolean awaited =
          call.getKind() == CallReport.Kind.ONCE
              || call.getKind() == CallReport.Kind.KEYED
              || call.getKind() == CallReport.Kind.PREPARE;
      health.failed(
          loop.millis(), awaited && call.getStage() == Stage.WAITING, call.getFailedAttempts());
    } else {
      noteResponse();
      health.refused();
    }
    failureLog.add(call);
    if (!wasDown && health.isDown()) {
      failureLog.wentDown(call.getLastError());
    }
  }

  ServiceCensus census() {
    return counts.census().setBackingOff(health.isDown()).build();
  }

  private void noteResponse() {
    respondedAt = loop.millis();
    if (health.isDown()) {
      failureLog.cameBack();
    }
  }

  /** How many calls lack only a permit. None does while the log is behind, or they would bunch. */
  private int permitsWanted() {
    long lateIfBefore = loop.millis() - ControlTimings.RATE_SLACK_MILLIS / 2;
    if (offers.values().stream().anyMatch(offer -> offer.madeAt < lateIfBefore)) {
      return 0;
    }
    long due = dueIn(Section.ENDING_NEW);
    for (var section : ROUND_ROBIN) {
      due += dueIn(section);
    }
    long room = Math.max(roomIn(Section.HELD), roomIn(Section.ENDING_NEW));
    return Math.clamp(Math.min(due, room), 0, MAX_OFFERS);
  }

  private long dueIn(Section section) {
    long unoffered = count(section) - offered(section);
    if (unoffered <= 0 || earliestDue[section.ordinal()] > homeLog.now()) {
      return 0;
    }
    long allowed = health.allowance(isUrgent(section), loop.millis());
    return Math.clamp(Math.min(roomIn(section), allowed), 0, unoffered);
  }

  private boolean isUrgent(Section section) {
    return section == Section.HELD
        || section == Section.EARLY_RETRY
        || section == Section.ENDING_NEW
        || (section == Section.DETACHED_NEW && isTheSpace());
  }

  private boolean isTheSpace() {
    return name.equals(TicketCalls.SERVICE);
  }

  static boolean isKnown(Router router, String service) {
    return router.view().containsServices(service) || service.equals(TicketCalls.SERVICE);
  }

  private boolean hasAddress() {
    boolean known = isKnown(router, name);
    failureLog.noteAddress(known);
    return known;
  }

  private void offer(Map<String, Wake.Builder> wakes) {
    offer(Section.ENDING_NEW, wakes);
    if (count(Section.HELD) > 0 || permits.areNeeded()) {
      // The others would leave these no room.
      offer(Section.ENDING_RETRY, wakes);
      offer(Section.ENDING_REFUSED, wakes);
    }
    if (!health.isDown()) {
      offer(Section.EARLY_RETRY, wakes);
    }
    // One that took all tokens in its turn, and earned none, would hold the others to the probes'
    // rate.
    var wantTokens = EnumSet.noneOf(Section.class);
    for (var section : turns) {
      if (health.needsToken(isUrgent(section)) && dueIn(section) > 0) {
        wantTokens.add(section);
      }
    }
    for (var section : List.copyOf(turns)) {
      int before = offers.size();
      offer(section, wantTokens.remove(section) ? wantTokens.size() : 0, wakes);
      if (offers.size() > before) {
        turns.remove(section);
        turns.add(section);
      }
    }
  }

  private void offer(Section section, Map<String, Wake.Builder> wakes) {
    offer(section, 0, wakes);
  }

  /** Leaves equal parts of the retry budget to so many other sections. */
  private void offer(Section section, int others, Map<String, Wake.Builder> wakes) {
    if (earliestDue[section.ordinal()] > homeLog.now() || count(section) <= offered(section)) {
      return;
    }
    boolean urgent = isUrgent(section);
    long allowed = health.allowance(urgent, loop.millis());
    long wanted = Math.min(roomIn(section), Math.max(allowed / (1 + others), Math.min(allowed, 1)));
    wanted = Math.min(wanted, permits.left());
    if (wanted > 0 && health.needsToken(urgent)) {
      wanted -= offerMostRetried(section, wanted, wakes);
    }
    if (wanted > 0) {
      int offered = offerOldest(section, wanted, wakes);
      held.sent(isUrgent(section) || section == Section.DETACHED_NEW ? offered : 0);
      if (health.needsToken(urgent)) {
        health.spend(offered);
        mostRetried.queueSpent(section, offered);
      }
    }
  }

  /** Offers the calls that have been due longest, and returns how many. */
  private int offerOldest(Section section, long wanted, Map<String, Wake.Builder> wakes) {
    long now = homeLog.now();
    int index = section.ordinal();
    int before = offers.size();
    if (section == Section.HELD && newCalls.size() == count(section) - offered(section)) {
      var oldest = newCalls.due(now, wanted);
      if (oldest.stream().noneMatch(it -> isTooLate(it.workflow(), it.queued()))) {
        oldest.forEach(it -> offer(section, it.workflow(), it.queued(), wakes));
        return offers.size() - before;
      }
    }
    long from = earliestDue[index];
    earliestDue[index] = Long.MAX_VALUE;
    queue.scan(
        section,
        name,
        from,
        item -> {
          if (item.due() <= now && isTooLate(item.workflow(), item.call())) {
            passedOverAt = passedOverAt == 0 ? loop.millis() : passedOverAt;
            if (isUrgent(section) && tooLate.add(item.call().getCall())) {
              held.passedOver();
            }
            return true;
          }
          earliestDue[index] = Math.min(earliestDue[index], item.due());
          if (item.due() <= now && !offers.containsKey(item.call().getCall())) {
            offer(section, item.workflow(), item.call(), wakes);
          }
          return item.due() <= now && offers.size() - before < wanted;
        });
    return offers.size() - before;
  }

  private boolean isTooLate(String id, QueuedCall queued) {
    var workflow = usualTime.millis() >= 1 && isScarce() ? workflows.find(id) : null;
    var call = workflow == null ? null : AwaitedCall.of(workflow.calls(), queued.getCall());
    return call != null && usualTime.isTooLateFor(call, homeLog.now());
  }

  /** Offers the calls that have failed most, in this section's turn, and returns how many. */
  private int offerMostRetried(Section turn, long wanted, Map<String, Wake.Builder> wakes) {
    int offered = 0;
    for (var retry : mostRetried.dueIn(turn, homeLog.now())) {
      if (offered < wanted
          && roomIn(retry.section()) > 0
          && !offers.containsKey(retry.call().getCall())
          && mostRetried.trySpend(turn)) {
        offer(retry.section(), retry.workflow(), retry.call(), wakes);
        offered++;
      }
    }
    health.spend(offered);
    return offered;
  }

  private void offer(
      Section section, String workflow, QueuedCall call, Map<String, Wake.Builder> wakes) {
    offers.put(call.getCall(), new Offer(section, loop.millis()));
    newCalls.remove(call.getCall());
    if (!tooLate.isEmpty()) {
      tooLate.remove(call.getCall());
    }
    wakes.computeIfAbsent(workflow, _ -> Wake.newBuilder()).addDue(call);
    permits.spend();
  }

  private long roomIn(Section section) {
    long room =
        switch (section) {
          case DETACHED_NEW, DETACHED_RETRY, DETACHED_REFUSED ->
              Math.min(roomBesideEndings(), detachedRoom());
          case ENDING_NEW, ENDING_RETRY, ENDING_REFUSED ->
              Math.min(roomForEndings(), detachedRoom() + MAX_DETACHED_IN_FLIGHT);
          case HELD, EARLY_RETRY, RETRY -> roomBesideEndings();
          case SENDING, DETACHED_SENDING, DETACHED_FAILED, VOTED, ACCEPTED -> 0;
        };
    return Math.min(room, maxOffers - offers.size());
  }

  /**
   * Leaves the last place to an ending that is still to come, since the calls in all others may be
   * waiting for its locks.
   */
  private long roomBesideEndings() {
    if (offersOnlyEndings) {
      return 0;
    }
    return needsPlaceForEnding() ? Math.min(room(), freePlaces() - 1) : room();
  }

  private boolean needsPlaceForEnding() {
    return keptPlaces.isEmpty()
        && count(Section.VOTED) + count(Section.ENDING_RETRY) + count(Section.ENDING_REFUSED) > 0;
  }

  private PermitRequest.Ending ending() {
    if (isSurelyDue(Section.ENDING_NEW)
        || isSurelyDue(Section.ENDING_RETRY)
        || isSurelyDue(Section.ENDING_REFUSED)) {
      return PermitRequest.Ending.DUE;
    }
    return needsPlaceForEnding() ? PermitRequest.Ending.OWED : PermitRequest.Ending.NONE;
  }

  /**
   * {@link #dueIn} goes by a lower bound. The last place, if given in vain, goes to another call.
   */
  private boolean isSurelyDue(Section section) {
    if (dueIn(section) > 0) {
      queue.scan(
          section,
          name,
          earliestDue[section.ordinal()],
          first -> {
            earliestDue[section.ordinal()] = first.due();
            return false;
          });
    }
    return dueIn(section) > 0;
  }

  private long detachedRoom() {
    return MAX_DETACHED_IN_FLIGHT - count(Section.DETACHED_SENDING) - offers.size();
  }

  /**
   * This home's share of the service's limit. One that is too low to share needs {@link Permits}.
   */
  private int limit() {
    int limit = router.view().getServiceLimitsOrDefault(name, 0);
    if (limit <= 0) {
      return MAX_IN_FLIGHT;
    }
    int shards = Groups.shardCount(router.view());
    return ServiceLimits.isIndivisible(router.view(), name)
        ? limit
        : limit / shards + (shard < limit % shards ? 1 : 0);
  }
}
