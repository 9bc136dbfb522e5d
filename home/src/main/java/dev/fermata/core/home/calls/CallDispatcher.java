package dev.fermata.core.home.calls;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.home.state.CallQueue;
import dev.fermata.core.home.state.CallQueue.Section;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.home.task.LeaderTask;
import dev.fermata.core.home.task.WorkerPool;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.CallPoll;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.DeliveryState.Stage;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.QueuedCall;
import dev.fermata.core.schema.ServiceCensus;
import dev.fermata.core.schema.Wake;
import dev.fermata.core.service.PulledServices;
import dev.fermata.core.service.ServiceLimits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a home's calls are sent. A new call goes at once if its service has room. All others
 * wait in the {@link CallQueue}: retries, calls over the limit, calls to a service that is down,
 * and detached calls. The dispatcher offers the due ones to a worker, which claims them through the
 * log. The calls of a pulled service always wait, and are offered to the poll of its broker.
 *
 * <p>It keeps bounded state for each service, in {@link ServiceCalls}, and none for a waiting call.
 * Safety does not depend on that state: an offer names the call's generation, so only one claim of
 * the call can succeed.
 */
public final class CallDispatcher implements LeaderTask, CallQueue.Listener {
  /** Is told how long each attempt took. */
  public interface Timer {
    void timed(String service, long millis, boolean failed);
  }

  private static final Logger LOG = LoggerFactory.getLogger(CallDispatcher.class);

  private final WorkflowTable workflows;
  private final CallQueue queue;
  private final CallPolls polls;
  private final WorkerPool workerPool;
  private final HomeLog homeLog;
  private final Router router;
  private final Loop loop;
  private final Monitor monitor;
  private final Timer timer;
  private final MemoryBudget budget;
  private final int shard;
  private final Map<String, ServiceCalls> services = new LinkedHashMap<>();
  private boolean dispatchIsDue;
  private boolean readOnly;
  private boolean closed;

  public CallDispatcher(
      int shard,
      WorkflowTable workflows,
      WorkerPool workerPool,
      HomeLog homeLog,
      Router router,
      Loop loop,
      MemoryBudget budget,
      Monitor monitor,
      Timer timer) {
    this.timer = timer;
    this.budget = budget;
    this.shard = shard;
    this.workflows = workflows;
    this.queue = workflows.callQueue();
    this.polls = new CallPolls(workflows, loop);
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
  public Append admit(Append append) {
    var held = new ArrayList<ByteString>();
    for (var intent : append.getProgress().getIntentsList()) {
      if (isCall(intent)) {
        var service = service(intent.getService());
        service.memory.expect(intent.getRequest().size());
        boolean full = !service.hasRoomForNewCall(append);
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

  public void applied(Append append) {
    var held = Set.copyOf(append.getHeldCallsList());
    for (var intent : append.getProgress().getIntentsList()) {
      if (isCall(intent) && !held.contains(intent.getCall())) {
        service(intent.getService()).admitted--;
      }
    }
  }

  /** Calls back once these calls, which were granted a while ago, may leave by their rates. */
  public void pace(List<Intent> calls, Runnable then) {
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

  /** The services whose calls go back to the queue when their sender is lost. */
  public Set<String> queuedServices() {
    var view = router.view();
    var names = new TreeSet<>(view.getServiceRatesMap().keySet());
    view.getServicesMap().keySet().stream()
        .filter(name -> PulledServices.isPulled(view, name))
        .forEach(names::add);
    return names;
  }

  /** Answers a broker once some calls of its service may go. */
  public void poll(CallPoll poll, Consumer<HomeResponse> reply) {
    var service = service(poll.getService());
    service.polledBy(poll);
    polls.add(poll, reply);
    dispatchSoon(service);
  }

  /** Whether any call waits in the queue, and so needs shard time to advance. */
  public boolean hasQueued() {
    return services.values().stream().anyMatch(ServiceCalls::hasQueued);
  }

  public boolean isLive(String service) {
    return service(service).isLive();
  }

  public HeldCalls heldCalls(String service) {
    return service(service).held;
  }

  public List<ServiceCensus> census() {
    return services.values().stream().map(ServiceCalls::census).toList();
  }

  /**
   * Prepares a report for operators: converts the next try to wall time, and says why a due call is
   * not being sent.
   */
  public CallReport explain(CallReport call) {
    if (call.getStage() != Stage.WAITING) {
      return call;
    }
    var shown = call.toBuilder();
    shown.setNextTry(loop.wallMillis() + Math.max(0, call.getNextTry() - homeLog.now()));
    var service = services.get(call.getService());
    if (!ServiceCalls.isKnown(router, call.getService())) {
      shown.setLastError("the service has no address").clearNextTry();
    } else if (call.getLastError().isEmpty() && service != null && service.health.isDown()) {
      shown.setLastError("held back, since the service keeps failing");
    } else if (call.getLastError().isEmpty() && service != null && service.isPulled()) {
      shown.setLastError("it waits for a worker to claim it");
    }
    return shown.build();
  }

  @Override
  public void onChange(WorkflowState workflow) {}

  @Override
  public void tick() {
    readOnly = false;
    polls.tick();
    services.values().forEach(ServiceCalls::tick);
    services.values().removeIf(ServiceCalls::isLongUnused);
    dispatch();
  }

  /**
   * Replaces {@link #tick} while no call may be granted. Nothing is offered meanwhile, or all those
   * calls would leave at once afterwards.
   */
  public void tickReadOnly() {
    readOnly = true;
    polls.tick();
    services.values().forEach(ServiceCalls::tickReadOnly);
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
  public void held(String name, long due, String workflow, QueuedCall call) {
    var service = service(name);
    if (service.isPulled()) {
      service.newCalls.add(new UnofferedCalls.Call(due, workflow, call));
    }
  }

  @Override
  public void willRetry(String name, CallQueue.Retry retry) {
    service(name).mostRetried.add(retry);
  }

  @Override
  public void sending(String name, ByteString call, IntSupplier requestBytes) {
    service(name).memory.charge(call, requestBytes.getAsInt());
  }

  @Override
  public void removed(String name, ByteString call) {
    var service = service(name);
    service.removed(call);
    dispatchSoon(service);
  }

  @Override
  public void votedYes(String name, ByteString prepare) {
    service(name).keptPlaces.put(prepare, loop.millis());
  }

  @Override
  public void prepareEnded(String name, ByteString prepare, boolean confirmed) {
    service(name).prepareEnded(prepare);
    monitor.prepareEnded(name, confirmed);
  }

  @Override
  public void timed(String name, long millis, boolean failed) {
    timer.timed(name, millis, failed);
  }

  @Override
  public void cancelled(String name) {
    service(name).held.cancelled();
  }

  @Override
  public void succeeded(String name, long millis) {
    service(name).succeeded(millis);
    monitor.attempted(name, Monitor.Attempted.SUCCEEDED);
  }

  @Override
  public void failed(CallReport call, boolean unavailable) {
    service(call.getService()).failed(call, unavailable);
    monitor.attempted(
        call.getService(), unavailable ? Monitor.Attempted.UNAVAILABLE : Monitor.Attempted.REFUSED);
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

  private void dispatchSoon(ServiceCalls service) {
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
    if (closed || readOnly) {
      return;
    }
    var wakes = new LinkedHashMap<String, Wake.Builder>();
    for (var service : services.values()) {
      if (service.isPulled()) {
        var offered = new LinkedHashMap<String, Wake.Builder>();
        service.dispatch(offered, polls.wanted(service.name), polls.wantsOnlyEndings(service.name));
        if (!offered.isEmpty()) {
          polls.offer(service.name, offered);
        }
      } else {
        service.dispatch(wakes, 0, false);
      }
    }
    wakes.forEach((id, wake) -> workerPool.send(workerPool.workerFor(id), wake.setWorkflow(id)));
  }

  private ServiceCalls service(String name) {
    var service = services.get(name);
    if (service == null) {
      service =
          new ServiceCalls(name, shard, workflows, homeLog, router, loop, budget, this::dispatch);
      services.put(name, service);
    }
    return service;
  }

  private static boolean isCall(Intent intent) {
    return intent.getKind() == Intent.Kind.ONCE || intent.getKind() == Intent.Kind.KEYED;
  }
}
