package dev.fermata.core.home.scheduling;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Flows;
import dev.fermata.core.admission.Gate;
import dev.fermata.core.admission.RecentCount;
import dev.fermata.core.home.calls.HeldCalls;
import dev.fermata.core.home.state.AwaitedCall;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.tables.Revisions;
import dev.fermata.core.home.task.LeaderTask;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outages;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Attempt;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.Start;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.Program;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides which starts a home holds back or refuses, for what its accepted work still needs. Each
 * type has a {@link StartGate} for its calls, and is refused while its backlog is full.
 *
 * <p>During an outage, a start is refused only if it would join the backlog. A transaction names
 * its keys, and a workflow's node tries its first step. Which shards a later step needs cannot be
 * known, so only the disk bounds such workflows, as it does parked ones.
 */
public final class StartGates implements LeaderTask {

  /** So many calls of one step to one service, and the shortest of their timeouts. */
  private record Calls(int count, long timeoutMillis) {
    Calls and(Calls more) {
      return new Calls(count + more.count, Math.min(timeoutMillis, more.timeoutMillis));
    }
  }

  private final WorkflowScheduler scheduler;
  private final Router router;
  private final Loop loop;
  private final LateCut standby;
  private final Function<String, HeldCalls> heldCalls;
  private final Map<String, StartGate> gates = new HashMap<>();
  private final Map<Integer, RecentCount> commitsAtBusyShards = new HashMap<>();

  public StartGates(
      WorkflowScheduler scheduler,
      Router router,
      Loop loop,
      LongSupplier cutDelayMillis,
      Function<String, HeldCalls> heldCalls) {
    this.scheduler = scheduler;
    this.router = router;
    this.loop = loop;
    this.standby = new LateCut(loop, cutDelayMillis);
    this.heldCalls = heldCalls;
  }

  /** The gate at which this start waits. */
  public Gate of(HomeRequest request) {
    var gate = of(request.getStart());
    for (int shard : router.busyShards().shards()) {
      if (request.getNeeds().getShardsList().contains(shard)) {
        return gate.feedOf(shard, commitsAt(shard));
      }
    }
    return gate;
  }

  private StartGate of(Start start) {
    return of(typeOf(start));
  }

  private StartGate of(String type) {
    var gate = gates.get(type);
    if (gate == null) {
      gate = new StartGate(loop, standby, heldCalls, router.busyShards());
      gates.put(type, gate);
    }
    return gate;
  }

  private RecentCount commitsAt(int shard) {
    return commitsAtBusyShards.computeIfAbsent(shard, _ -> new RecentCount(loop.millis()));
  }

  public void decided(Attempt attempt) {
    if (!attempt.hasPosition()) {
      return;
    }
    var busy = router.busyShards().shards();
    for (int i = 0; !busy.isEmpty() && i < attempt.getPartsCount(); i++) {
      int shard = attempt.getParts(i).getShard();
      if (busy.contains(shard)) {
        commitsAt(shard).add(loop.millis());
      }
    }
  }

  /** Notes that a service has answered, at this shard time. */
  public void answered(WorkflowState workflow, ByteString id, boolean posted, long now) {
    var call = AwaitedCall.of(workflow.calls(), id);
    if (call != null) {
      long lead = Math.max(0, call.madeAt() - Revisions.startedAt(workflow.revision()));
      of(workflow.start()).answered(call, now - call.madeAt(), lead, posted);
    }
  }

  /** Notes the calls of an append that may have to wait for their turn, at this shard time. */
  public void appended(Append append, long now) {
    var view = router.view();
    boolean mayWait =
        append.getHeldCallsCount() > 0
            || view.getServiceLimitsCount() + view.getServiceRatesCount() > 0;
    var type = mayWait ? scheduler.typeOf(append.getWorkflow()) : null;
    if (type == null) {
      return;
    }
    var held = Set.copyOf(append.getHeldCallsList());
    var byService = new LinkedHashMap<String, Calls>();
    for (var call : append.getProgress().getIntentsList()) {
      var service = call.getService();
      // The timeout of a patient vote begins anew for as long as it only waits for its turn.
      if (call.getTimeoutMillis() > 0
          && !call.getPrepares().getPatient()
          && (held.contains(call.getCall()) || view.getServiceLimitsOrDefault(service, 0) > 0)) {
        byService.merge(service, new Calls(1, call.getTimeoutMillis()), Calls::and);
      }
    }
    long lead = Math.max(0, now - Revisions.startedAt(append.getRevision()));
    byService.forEach((service, it) -> of(type).called(service, it.count, it.timeoutMillis, lead));
    if (append.getEnding().getCommitted()) {
      of(type).committing(append.getEnding().getCommitActions().getCallsList());
    }
  }

  @Override
  public void onChange(WorkflowState workflow) {}

  @Override
  public void tick() {
    gates.values().removeIf(StartGate::tick);
    commitsAtBusyShards.keySet().retainAll(router.busyShards().shards());
  }

  @Override
  public void close() {
    gates.values().forEach(StartGate::close);
  }

  /**
   * The type under which a workflow is counted. Each namespace's transactions are one of their own.
   */
  static String typeOf(Start start) {
    var type = start.getType();
    return type.equals(Program.TRANSACTION) ? Namespace.of(start.getWorkflow()).stored(type) : type;
  }

  /**
   * What the client is told, if this start must be refused. A large one has not waited at its gate,
   * and is refused while that is shut.
   */
  public Optional<String> refusalOf(HomeRequest request) {
    var start = request.getStart();
    var type = start.getType();
    if (!scheduler.isFullOf(start)) {
      var gate = of(start);
      boolean mustAsk = Flows.isLarge(start.getInput().size()) || standby.isHopeless();
      return mustAsk ? gate.whyShut() : Optional.empty();
    }
    if (Outages.shardGroups(router).findAny().isEmpty()) {
      return Optional.of(tooMany(type, "for their turn"));
    }
    return groupsNeededBy(request)
        .filter(group -> Outages.mayBeDown(router, group))
        .mapToObj(group -> tooMany(type, "while " + Groups.name(group) + " has no majority"))
        .findFirst();
  }

  /** The shards for which starts of this type are held back or refused, or soon may be. */
  public List<Integer> scarceShardsFor(Start start) {
    if (start.getProgram().isEmpty()) {
      return List.of();
    }
    var busy = router.busyShards().shards();
    if (scheduler.backlogFillOf(start) == 0) {
      return busy;
    }
    var down = Outages.shardGroups(router).map(Groups::shardOfGroup).boxed();
    return Stream.concat(down, busy.stream()).toList();
  }

  private static String tooMany(String type, String why) {
    return "Too many of the type '%s' wait %s. Send the same request again later."
        .formatted(type, why);
  }

  /** Every commit also needs a position from the control group. */
  private IntStream groupsNeededBy(HomeRequest request) {
    var start = request.getStart();
    IntStream shards;
    if (start.getType().equals(Program.TRANSACTION)) {
      shards = Program.keysOfTransaction(start).mapToInt(router::shardOf).distinct();
    } else if (request.hasNeeds()) {
      int count = Groups.shardCount(router.view());
      shards =
          request.getNeeds().getShardsList().stream()
              .mapToInt(it -> it)
              .filter(it -> it >= 0 && it < count);
    } else {
      return Outages.shardGroups(router);
    }
    return IntStream.concat(shards.map(Groups::ofShard), IntStream.of(Groups.CONTROL));
  }
}
