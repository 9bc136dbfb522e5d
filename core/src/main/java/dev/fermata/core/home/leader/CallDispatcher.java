package dev.fermata.core.home.leader;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.home.state.CallQueue;
import dev.fermata.core.home.state.CallQueue.Section;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.DeliveryState.Stage;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.ServiceCensus;
import dev.fermata.core.schema.Wake;
import dev.fermata.core.service.ServiceLimits;
import dev.fermata.core.service.TicketCalls;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a home's calls are sent. A new call goes at once if its service has room. All others
 * wait in the {@link CallQueue}: retries, calls over the limit, calls to a service that is down,
 * and detached calls. The dispatcher offers the due ones to a worker, which claims them through the
 * log.
 *
 * <p>It keeps bounded state for each service, and none for a waiting call. Safety does not depend
 * on that state: an offer names the call's generation, so only one claim of the call can succeed.
 */
final class CallDispatcher implements LeaderTask, CallQueue.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(CallDispatcher.class);

  /**
   * The limit on calls in flight to one service from one home, if the deploy gave the service no
   * limit.
   */
  private static final int MAX_IN_FLIGHT = 10_000;

  /**
   * The limit on detached calls in flight. It keeps a backlog from flooding a service that has just
   * recovered, and from using up the service's limit.
   */
  private static final int MAX_DETACHED_IN_FLIGHT = 256;

  /**
   * The limit on offers that the log has yet to apply. It makes a slow log apply backpressure to
   * the draining of a backlog.
   */
  private static final int MAX_OFFERS = 32;

  /** Smaller requests are limited only by their number. */
  private static final int MIN_CHARGED_BYTES = 2 << 10;

  private static final int MAX_LOG_LINES_A_SECOND = 10;

  /**
   * The sections that share, round-robin, the room left by held calls, so that no section's backlog
   * starves another.
   */
  private static final List<Section> ROUND_ROBIN =
      List.of(Section.EARLY_RETRY, Section.RETRY, Section.DETACHED_NEW, Section.DETACHED_RETRY);

  private record Offer(Section section, long madeAt) {}

  private final class Service {
    final String name;
    final Permits permits;

    /** Deeds that have waited for the archive, and need another permit. They count as in flight. */
    final Queue<Runnable> releases = new ArrayDeque<>();

    final ServiceHealth health = new ServiceHealth(loop.timings().workflow(), loop.millis());
    final MostRetried mostRetried = new MostRetried();
    final Map<ByteString, Offer> offers = new HashMap<>();

    /** The sizes of the large requests that are being sent. */
    final Map<ByteString, Integer> charged = new HashMap<>();

    final MemoryBudget.Account memory = budget.open(MemoryBudget.Use.REQUESTS_IN_FLIGHT);

    /** The next requests are expected to be as large. */
    int lastRequestBytes;

    /**
     * For each section, a lower bound on the due times. Scans begin there, to skip deleted keys.
     */
    final long[] earliestDue = new long[Section.values().length];

    /** New calls that were let through, and that the log has yet to apply. */
    int admitted;

    /**
     * The sections of {@link #ROUND_ROBIN}, least recently served first. So one that waits for a
     * token keeps its place while early retries, which need none, are served.
     */
    final List<Section> turns = new ArrayList<>(ROUND_ROBIN);

    /** Its votes may wait for locks that only its confirms and releases free, so those go first. */
    boolean votes;

    /**
     * The votes that have said yes, and when. Each keeps its place in the limit for its ending, or
     * votes that wait for its locks could take every place.
     */
    final Map<ByteString, Long> keptPlaces = new HashMap<>();

    long usedAt = loop.millis();
    boolean warnedOfAddress;
    long loggingSecond;
    int logLines;

    Service(String name) {
      this.name = name;
      this.permits = new Permits(name, shard, router, loop, CallDispatcher.this::dispatch);
    }

    long count(Section section) {
      return queue.count(name, section);
    }

    long offered(Section section) {
      return offers.isEmpty()
          ? 0
          : offers.values().stream().filter(offer -> offer.section == section).count();
    }

    long inFlight() {
      return count(Section.SENDING) + count(Section.DETACHED_SENDING);
    }

    long room() {
      long room = limitOf(name) - inFlight() - admitted - offers.size() - keptPlaces.size();
      if (lastRequestBytes < MIN_CHARGED_BYTES) {
        return charged.isEmpty() || memory.room() > 0 ? room : Math.min(room, 0);
      }
      long affordable = memory.room() / lastRequestBytes + (charged.isEmpty() ? 1 : 0);
      return Math.min(room, affordable - admitted - offers.size());
    }

    void charge(ByteString call, int bytes) {
      lastRequestBytes = bytes;
      if (bytes >= MIN_CHARGED_BYTES && charged.putIfAbsent(call, bytes) == null) {
        memory.add(bytes);
      }
    }

    void refund(ByteString call) {
      var bytes = charged.isEmpty() ? null : charged.remove(call);
      if (bytes != null) {
        memory.add(-bytes);
      }
    }

    boolean hasQueued() {
      return count(Section.HELD) > 0
          || count(Section.EARLY_RETRY) > 0
          || count(Section.RETRY) > 0
          || count(Section.DETACHED_NEW) > 0
          || count(Section.DETACHED_RETRY) > 0;
    }
  }

  private final CallQueue queue;
  private final WorkerPool workerPool;
  private final HomeLog homeLog;
  private final Router router;
  private final Loop loop;
  private final Monitor monitor;
  private final MemoryBudget budget;
  private final int shard;
  private final Map<String, Service> services = new LinkedHashMap<>();
  private boolean dispatchIsDue;
  private boolean closed;

  CallDispatcher(
      int shard,
      CallQueue queue,
      WorkerPool workerPool,
      HomeLog homeLog,
      Router router,
      Loop loop,
      MemoryBudget budget,
      Monitor monitor) {
    this.budget = budget;
    this.shard = shard;
    this.queue = queue;
    this.workerPool = workerPool;
    this.homeLog = homeLog;
    this.router = router;
    this.loop = loop;
    this.monitor = monitor;
    queue.services().forEach(this::service);
    queue.listen(this);
  }

  /**
   * Marks the append's new calls that must wait. The caller must later pass the result to {@link
   * #applied}.
   */
  Append admit(Append append) {
    var held = new ArrayList<ByteString>();
    for (var intent : append.getProgress().getIntentsList()) {
      if (isCall(intent)) {
        var service = service(intent.getService());
        service.lastRequestBytes = Math.max(service.lastRequestBytes, intent.getRequest().size());
        boolean full = !hasRoomForNewCall(service, append);
        // A call to a service without an address is let through to fail at once, so that its author
        // learns of the mistake.
        if (full && router.view().containsServices(service.name)) {
          held.add(intent.getCall());
        } else {
          service.admitted++;
        }
      }
    }
    return held.isEmpty() ? append : append.toBuilder().addAllHeldCalls(held).build();
  }

  void applied(Append append) {
    var held = Set.copyOf(append.getHeldCallsList());
    for (var intent : append.getProgress().getIntentsList()) {
      if (isCall(intent) && !held.contains(intent.getCall())) {
        service(intent.getService()).admitted--;
      }
    }
  }

  /**
   * Whether a new call may be sent now. Held calls come first, but reserve only as much room as can
   * be offered to them at once. A held call costs more log entries than one that goes at once. So
   * if new calls queued behind a backlog while their service had room, a busy log would never clear
   * that backlog.
   *
   * <p>While the service is down, only the calls of an occasional append are sent, as a probe.
   */
  private boolean hasRoomForNewCall(Service service, Append append) {
    if (service.permits.areNeeded()) {
      return false;
    } else if (service.health.isDown()) {
      return service.room() > 0 && service.health.admitsProbe(append.getNonce(), loop.millis());
    }
    long unoffered = service.count(Section.HELD) - service.offered(Section.HELD);
    if (service.votes) {
      unoffered += dueIn(service, Section.DETACHED_RETRY) + dueIn(service, Section.DETACHED_NEW);
    }
    return service.room() > Math.min(unoffered, MAX_OFFERS);
  }

  /** Calls back once these calls, which were granted a while ago, may leave by their rates. */
  void pace(List<Intent> calls, Runnable then) {
    for (int i = 0; i < calls.size(); i++) {
      var name = calls.get(i).getService();
      if (ServiceLimits.rate(router.view(), name).getCalls() > 0) {
        var rest = calls.subList(i + 1, calls.size());
        service(name).releases.add(() -> pace(rest, then));
        dispatchSoon(service(name));
        return;
      }
    }
    then.run();
  }

  Set<String> ratedServices() {
    return router.view().getServiceRatesMap().keySet();
  }

  /** Whether any call waits in the queue, and so needs shard time to advance. */
  boolean hasQueued() {
    return services.values().stream().anyMatch(Service::hasQueued);
  }

  List<ServiceCensus> census() {
    return services.values().stream().map(CallDispatcher::census).toList();
  }

  /**
   * Prepares a report for operators: converts the next try to wall time, and says why a due call is
   * not being sent.
   */
  CallReport explain(CallReport call) {
    if (call.getStage() != Stage.WAITING) {
      return call;
    }
    var shown = call.toBuilder();
    shown.setNextTry(loop.wallMillis() + Math.max(0, call.getNextTry() - homeLog.now()));
    var service = services.get(call.getService());
    if (!isKnown(call.getService())) {
      shown.setLastError("the service has no address").clearNextTry();
    } else if (call.getLastError().isEmpty() && service != null && service.health.isDown()) {
      shown.setLastError("held back, since the service keeps failing");
    }
    return shown.build();
  }

  @Override
  public void onChange(WorkflowState workflow) {}

  @Override
  public void tick() {
    long now = loop.millis();
    long lapsed = now - loop.timings().workflow().callResendMillis;
    for (var service : services.values()) {
      service.offers.values().removeIf(offer -> offer.madeAt <= lapsed);
      service.keptPlaces.values().removeIf(keptAt -> keptAt <= lapsed);
      if (service.hasQueued() || service.inFlight() + service.count(Section.DETACHED_FAILED) > 0) {
        service.usedAt = now;
      }
    }
    services
        .values()
        .removeIf(
            it ->
                it.admitted == 0
                    && now - it.usedAt > loop.timings().workflow().forgetServiceMillis);
    dispatch();
  }

  @Override
  public void close() {
    closed = true;
    services.values().forEach(service -> service.memory.close());
    services.values().forEach(service -> service.permits.close());
    queue.listen(CallQueue.Listener.NONE);
  }

  @Override
  public void added(String name, Section section, long due) {
    var service = service(name);
    service.earliestDue[section.ordinal()] = Math.min(service.earliestDue[section.ordinal()], due);
    dispatchSoon(service);
  }

  @Override
  public void willRetry(String name, CallQueue.Retry retry) {
    service(name).mostRetried.add(retry);
  }

  @Override
  public void sending(String name, ByteString call, IntSupplier requestBytes) {
    service(name).charge(call, requestBytes.getAsInt());
  }

  @Override
  public void removed(String name, ByteString call) {
    var service = service(name);
    service.refund(call);
    service.mostRetried.remove(call);
    if (!service.offers.isEmpty()) {
      service.offers.remove(call);
    }
    dispatchSoon(service);
  }

  @Override
  public void askedToVote(String name) {
    service(name).votes = true;
  }

  @Override
  public void votedYes(String name, ByteString prepare) {
    service(name).keptPlaces.put(prepare, loop.millis());
  }

  @Override
  public void prepareEnded(String name, ByteString prepare, boolean confirmed) {
    service(name).keptPlaces.remove(prepare);
    monitor.prepareEnded(name, confirmed);
  }

  @Override
  public void succeeded(String name) {
    var service = service(name);
    noteRecovery(service);
    service.health.succeeded();
    service.usedAt = loop.millis();
    monitor.attempted(name, Monitor.Attempted.SUCCEEDED);
  }

  @Override
  public void failed(CallReport call, boolean unavailable) {
    var service = service(call.getService());
    service.usedAt = loop.millis();
    boolean wasDown = service.health.isDown();
    if (unavailable) {
      boolean awaited =
          call.getKind() == CallReport.Kind.ONCE
              || call.getKind() == CallReport.Kind.KEYED
              || call.getKind() == CallReport.Kind.PREPARE;
      service.health.failed(
          loop.millis(), awaited && call.getStage() == Stage.WAITING, call.getFailedAttempts());
    } else {
      noteRecovery(service);
      service.health.refused();
    }
    monitor.attempted(
        service.name, unavailable ? Monitor.Attempted.UNAVAILABLE : Monitor.Attempted.REFUSED);
    logFailure(service, call);
    if (!wasDown && service.health.isDown()) {
      LOG.warn(
          "shard {}: '{}' keeps failing, so its calls wait while a few probe it. Last error: {}",
          shard,
          service.name,
          call.getLastError());
    }
  }

  @Override
  public void withheld(CallReport call) {
    LOG.warn(
        "{}: the call of {}/{} waits for an operator: {}",
        call.getWorkflow(),
        call.getService(),
        call.getOperation(),
        call.getLastError());
  }

  @Override
  public void discarded(CallReport call) {
    LOG.warn(
        "{}: an operator has discarded the call of {}/{} with the key {}",
        call.getWorkflow(),
        call.getService(),
        call.getOperation(),
        call.getIdempotencyKey());
  }

  private void noteRecovery(Service service) {
    if (service.health.isDown()) {
      LOG.info("shard {}: '{}' responds again, so its calls are sent", shard, service.name);
    }
  }

  private void logFailure(Service service, CallReport call) {
    if (service.loggingSecond != loop.millis() / 1_000) {
      service.loggingSecond = loop.millis() / 1_000;
      service.logLines = 0;
    }
    if (++service.logLines > MAX_LOG_LINES_A_SECOND) {
      return;
    }
    var nextStep =
        switch (call.getStage()) {
          case WAITING -> "next in " + (call.getNextTry() - homeLog.now()) + " ms";
          case FAILED -> "it is kept until an operator resends or discards it";
          case CLOSED, SENDING, ACCEPTED, UNRECOGNIZED -> "the program is told";
        };
    var line =
        "%s: %s/%s failed at attempt %d (%s); %s%s"
            .formatted(
                call.getWorkflow(),
                call.getService(),
                call.getOperation(),
                call.getFailedAttempts(),
                call.getLastError(),
                nextStep,
                service.logLines == MAX_LOG_LINES_A_SECOND
                    ? ". No more are logged this second"
                    : "");
    if (call.getStage() == Stage.FAILED) {
      LOG.warn("{}", line);
    } else {
      LOG.info("{}", line);
    }
  }

  private void dispatchSoon(Service service) {
    if (!dispatchIsDue && (service.hasQueued() || service.permits.areNeeded())) {
      dispatchIsDue = true;
      loop.soon(
          () -> {
            dispatchIsDue = false;
            dispatch();
          });
    }
  }

  private void dispatch() {
    if (closed) {
      return;
    }
    var wakes = new LinkedHashMap<String, Wake.Builder>();
    for (var service : services.values()) {
      while (!service.releases.isEmpty() && service.permits.left() > 0) {
        service.permits.spend();
        loop.soon(service.releases.remove());
      }
      if (service.hasQueued() && hasAddress(service)) {
        offer(service, wakes);
      }
      if (service.permits.areNeeded()) {
        service.permits.update(
            Math.min(MAX_OFFERS, permitsWanted(service) + service.releases.size()),
            Math.max(0, (int) service.inFlight() - service.releases.size())
                + service.offers.size());
      }
    }
    wakes.forEach((id, wake) -> workerPool.send(workerPool.workerFor(id), wake.setWorkflow(id)));
  }

  /** How many calls lack only a permit. None does while the log is behind, or they would bunch. */
  private int permitsWanted(Service service) {
    long lateIfBefore = loop.millis() - ControlTimings.RATE_SLACK_MILLIS / 2;
    if (service.offers.values().stream().anyMatch(offer -> offer.madeAt < lateIfBefore)) {
      return 0;
    }
    long due = dueIn(service, Section.HELD);
    for (var section : ROUND_ROBIN) {
      due += dueIn(service, section);
    }
    return Math.clamp(Math.min(due, roomIn(service, Section.HELD)), 0, MAX_OFFERS);
  }

  private long dueIn(Service service, Section section) {
    long unoffered = service.count(section) - service.offered(section);
    if (unoffered <= 0 || service.earliestDue[section.ordinal()] > homeLog.now()) {
      return 0;
    }
    long allowed = service.health.allowance(isUrgent(section), loop.millis());
    return Math.clamp(Math.min(roomIn(service, section), allowed), 0, unoffered);
  }

  private static boolean isUrgent(Section section) {
    return section == Section.HELD || section == Section.EARLY_RETRY;
  }

  private boolean isKnown(String service) {
    return router.view().containsServices(service) || service.equals(TicketCalls.SERVICE);
  }

  private boolean hasAddress(Service service) {
    boolean known = isKnown(service.name);
    if (!known && !service.warnedOfAddress) {
      LOG.warn(
          "shard {}: calls of '{}' wait, since it has no address. Deploy with --service {}=URL.",
          shard,
          service.name,
          service.name);
    }
    service.warnedOfAddress = !known;
    return known;
  }

  private void offer(Service service, Map<String, Wake.Builder> wakes) {
    if (service.votes) {
      offer(service, Section.DETACHED_RETRY, wakes);
      offer(service, Section.DETACHED_NEW, wakes);
    }
    offer(service, Section.HELD, wakes);
    for (var section : List.copyOf(service.turns)) {
      int before = service.offers.size();
      offer(service, section, wakes);
      if (service.offers.size() > before) {
        service.turns.remove(section);
        service.turns.add(section);
      }
    }
  }

  private void offer(Service service, Section section, Map<String, Wake.Builder> wakes) {
    if (service.earliestDue[section.ordinal()] > homeLog.now()
        || service.count(section) <= service.offered(section)) {
      return;
    }
    boolean urgent = isUrgent(section);
    long wanted =
        Math.min(roomIn(service, section), service.health.allowance(urgent, loop.millis()));
    wanted = Math.min(wanted, service.permits.left());
    if (wanted > 0 && service.health.needsToken(urgent)) {
      wanted -= offerMostRetried(service, section, wanted, wakes);
    }
    if (wanted > 0) {
      int offered = offerOldest(service, section, wanted, wakes);
      if (service.health.needsToken(urgent)) {
        service.health.spend(offered);
        service.mostRetried.queueSpent(section, offered);
      }
    }
  }

  /** Offers the calls that have been due longest, and returns how many. */
  private int offerOldest(
      Service service, Section section, long wanted, Map<String, Wake.Builder> wakes) {
    long now = homeLog.now();
    int index = section.ordinal();
    int before = service.offers.size();
    long from = service.earliestDue[index];
    service.earliestDue[index] = Long.MAX_VALUE;
    queue.scan(
        section,
        service.name,
        from,
        item -> {
          service.earliestDue[index] = Math.min(service.earliestDue[index], item.due());
          var offer = new Offer(section, loop.millis());
          if (item.due() <= now
              && service.offers.putIfAbsent(item.call().getCall(), offer) == null) {
            wakes.computeIfAbsent(item.workflow(), _ -> Wake.newBuilder()).addDue(item.call());
            service.permits.spend();
          }
          return item.due() <= now && service.offers.size() - before < wanted;
        });
    return service.offers.size() - before;
  }

  /** Offers the calls that have failed most, in this section's turn, and returns how many. */
  private int offerMostRetried(
      Service service, Section turn, long wanted, Map<String, Wake.Builder> wakes) {
    int offered = 0;
    for (var retry : service.mostRetried.dueIn(turn, homeLog.now())) {
      if (offered < wanted
          && roomIn(service, retry.section()) > 0
          && !service.offers.containsKey(retry.call().getCall())
          && service.mostRetried.trySpend(turn)) {
        service.offers.put(retry.call().getCall(), new Offer(retry.section(), loop.millis()));
        wakes.computeIfAbsent(retry.workflow(), _ -> Wake.newBuilder()).addDue(retry.call());
        service.permits.spend();
        offered++;
      }
    }
    service.health.spend(offered);
    return offered;
  }

  private static long roomIn(Service service, Section section) {
    long room = Math.min(service.room(), MAX_OFFERS - service.offers.size());
    if (section != Section.DETACHED_NEW && section != Section.DETACHED_RETRY) {
      return room;
    }
    long sending = service.count(Section.DETACHED_SENDING) + service.offers.size();
    return Math.min(room, MAX_DETACHED_IN_FLIGHT - sending);
  }

  /**
   * This home's share of the service's limit. One that is too low to share needs {@link Permits}.
   */
  private int limitOf(String service) {
    int limit = router.view().getServiceLimitsOrDefault(service, 0);
    if (limit <= 0) {
      return MAX_IN_FLIGHT;
    }
    int shards = Groups.shardCount(router.view());
    return ServiceLimits.isIndivisible(router.view(), service)
        ? limit
        : limit / shards + (shard < limit % shards ? 1 : 0);
  }

  private Service service(String name) {
    var service = services.get(name);
    if (service == null) {
      service = new Service(name);
      services.put(name, service);
    }
    return service;
  }

  private static ServiceCensus census(Service service) {
    return ServiceCensus.newBuilder()
        .setService(service.name)
        .setInFlight(service.inFlight())
        .setWaiting(
            service.count(Section.EARLY_RETRY)
                + service.count(Section.RETRY)
                + service.count(Section.HELD))
        .setPending(
            service.count(Section.DETACHED_NEW)
                + service.count(Section.DETACHED_RETRY)
                + service.count(Section.DETACHED_SENDING))
        .setFailed(service.count(Section.DETACHED_FAILED))
        .setBackingOff(service.health.isDown())
        .build();
  }

  private static boolean isCall(Intent intent) {
    return intent.getKind() == Intent.Kind.ONCE || intent.getKind() == Intent.Kind.KEYED;
  }
}
