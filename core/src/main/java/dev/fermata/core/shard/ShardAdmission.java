package dev.fermata.core.shard;

import dev.fermata.core.admission.Cause;
import dev.fermata.core.admission.Door;
import dev.fermata.core.admission.Flows;
import dev.fermata.core.admission.Gate;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.Permit;
import dev.fermata.core.admission.Priority;
import dev.fermata.core.admission.Tenant;
import dev.fermata.core.home.leader.HomeLeader;
import dev.fermata.core.home.leader.SortedLists;
import dev.fermata.core.port.Log;
import dev.fermata.core.rpc.Server;
import dev.fermata.core.schema.CallPoll;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.InspectRequest;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.Start;
import dev.fermata.core.tuple.ChannelHashes;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.KnownNamespaces;
import java.util.function.Consumer;

/**
 * Assigns each request to a shard's leader a class and a flow in the lane's scheduler. Settles,
 * appends, long polls and the like bypass the scheduler, since they either finish work or cost
 * nothing while they wait.
 */
final class ShardAdmission implements Server {
  /**
   * Backpressure on the log: starts are refused while more bytes than this wait to be replicated.
   */
  private static final long MAX_BACKLOG_BYTES = 4 << 20;

  private static final Response OVERLOADED =
      Response.newBuilder()
          .setHome(HomeResponse.newBuilder().setRefusal(HomeResponse.Refusal.OVERLOADED))
          .build();

  private final LaneScheduler scheduler;
  private final KnownNamespaces namespaces;
  private final Log<?, ?> log;
  private final HomeLeader homeLeader;
  private final Server leader;
  private boolean closed;

  ShardAdmission(
      LaneScheduler scheduler,
      KnownNamespaces namespaces,
      Log<?, ?> log,
      HomeLeader homeLeader,
      Server leader) {
    this.namespaces = namespaces;
    this.scheduler = scheduler;
    this.log = log;
    this.homeLeader = homeLeader;
    this.leader = leader;
  }

  @Override
  public void serve(Request request, Consumer<Response> reply) {
    switch (request.getKindCase()) {
      case HOME -> serve(request.getHome(), request, reply);
      case SPACE -> serve(request.getSpace(), request, marking(request.getSpace(), reply));
      case INSPECT ->
          queue(tenantOf(request.getInspect()), Priority.SCAN, Flows.NONE, request, reply);
      default -> leader.serve(request, reply);
    }
  }

  /** Drops the requests that are still queued. The router sends them to the next leader. */
  void close() {
    closed = true;
  }

  private void serve(HomeRequest home, Request request, Consumer<Response> reply) {
    switch (home.getKindCase()) {
      case INPUT, SEND -> {
        int flow = homeLeader.flowOf(home);
        var id = home.hasSend() ? home.getSend().getWorkflow() : home.getInput().getWorkflow();
        var namespace = namespaces.of(id);
        var tenant =
            homeLeader.isSleeper(id)
                ? scheduler.sleepers(namespace)
                : scheduler.tenant(namespace, Party.CLIENTS);
        queueRefusable(tenant, Priority.ANSWER, flow, request, reply);
      }
      case POLL -> queuePoll(home.getPoll(), request, reply);
      case START -> queueStart(home.getStart(), request, reply);
      case CHILD ->
          queue(
              scheduler.tenant(Namespace.of(home.getChild().getWorkflow()), Party.CHILDREN),
              Priority.START,
              Flows.ofChildren(home.getChild().getType()),
              request,
              reply);
      default -> leader.serve(request, reply);
    }
  }

  /**
   * A pulled service's poll waits behind its namespace's answers, in both of their queues. So a
   * busy home records answers before it offers more calls, however many the workers claim. A home
   * has one poll of each service at a time, which holds no permit while it waits for calls.
   */
  private void queuePoll(CallPoll poll, Request request, Consumer<Response> reply) {
    if (poll.getWanted() == 0) {
      leader.serve(request, reply);
      return;
    }
    var namespace = Namespace.of(poll.getService());
    var clients = scheduler.tenant(namespace, Party.CLIENTS);
    // The sleepers' answers are one flow, which waits for its share even if the lane has room.
    pass(
        scheduler.sleepers(namespace),
        Priority.ANSWER,
        Flows.SLEEPERS,
        () -> pass(clients, Priority.RESUME, Flows.POLLS, () -> leader.serve(request, reply)));
  }

  private void pass(Tenant tenant, Priority priority, int flow, Runnable then) {
    tenant.submit(
        priority,
        flow,
        0,
        permit -> {
          permit.release();
          if (!closed) {
            then.run();
          }
        });
  }

  /**
   * Queues prepares, checks, tickets and the later pages of finds. The space's leader queues reads
   * itself, after the holds that they wait for have ended.
   */
  private void serve(SpaceRequest space, Request request, Consumer<Response> reply) {
    if (space.hasPrepare()) {
      var part = space.getPrepare().getPart();
      int flow = Flows.isLarge(part.getSerializedSize()) ? Flows.LARGE : Flows.of(part);
      if (space.getPrepare().hasAfter() && flow != Flows.LARGE) {
        leader.serve(request, reply); // It may wait for its predecessor, and must hold no permit.
      } else {
        queue(Priority.COMMIT, flow, request, reply);
      }
    } else if (space.hasCheck()) {
      queue(Priority.COMMIT, Flows.of(space.getCheck().getClaimsList()), request, reply);
    } else if (space.hasTicket()) {
      queue(
          Priority.COMMIT,
          ChannelHashes.of(space.getTicket().getId().getChannel()),
          request,
          reply);
    } else if (!space.getFind().getAfter().isEmpty()) {
      int flow = ChannelHashes.of(space.getFind().getPattern().getChannel());
      queue(Priority.SCAN, flow, request, reply);
    } else {
      leader.serve(request, reply);
    }
  }

  /** Has a vote or a check say so if this lane is busy. */
  private Consumer<Response> marking(SpaceRequest space, Consumer<Response> reply) {
    if (!space.hasPrepare() && !space.hasCheck()) {
      return reply;
    }
    return response -> {
      int millis = Math.clamp(scheduler.commitWaitMillis(), 0, Integer.MAX_VALUE);
      reply.accept(
          scheduler.isBusy() ? response.toBuilder().setBusyMillis(millis).build() : response);
    };
  }

  /** Gathering a list may take seconds, so it uses the share of whoever asks for it. */
  private Tenant tenantOf(InspectRequest inspect) {
    return SortedLists.isCounted(inspect.getBrowse())
        ? scheduler.tenant(SortedLists.namespaceOf(inspect.getBrowse()), Party.CLIENTS)
        : scheduler.common();
  }

  private Tenant tenantOf(Start start) {
    var namespace = Namespace.of(start.getWorkflow());
    return start.getProgram().isEmpty()
        ? scheduler.tenantOfRequest(namespace, start.getParty())
        : scheduler.tenant(namespace, start.getParty());
  }

  private void queueStart(Start start, Request request, Consumer<Response> reply) {
    var tenant = tenantOf(start);
    var gate = homeLeader.startGates().of(request.getHome());
    Consumer<Response> advised = answer -> reply.accept(advising(tenant, gate, start, answer));
    if (request.getTimeoutMillis() <= 0) {
      int flow = Flows.isLarge(start.getInput().size()) ? Flows.LARGE : Flows.CLIENTS;
      queueRefusable(tenant, Priority.START, flow, request, advised);
    } else if (!servesAsRepeat(start, advised)) {
      Consumer<Response> unlessAcceptedSince =
          answer -> {
            if (!isRefusal(answer) || !servesAsRepeat(start, advised)) {
              advised.accept(answer);
            }
          };
      tenant.submitStart(
          Flows.isLarge(start.getInput().size()) ? null : gate,
          request.getTimeoutMillis(),
          request.getHome().getReservedMillis(),
          request.getSerializedSize(),
          permit -> serveIfThereIsRoom(Priority.START, request, permit, unlessAcceptedSince),
          _ -> unlessAcceptedSince.accept(OVERLOADED));
    }
  }

  /**
   * Answers a start whose workflow exists, and returns whether it does. That is no new work, so it
   * passes no gate. A trigger's run goes through the log, which pins it.
   */
  private boolean servesAsRepeat(Start start, Consumer<Response> reply) {
    if (closed || start.hasStarter() || !homeLeader.has(start.getWorkflow())) {
      return false;
    }
    var lookUp = HomeRequest.newBuilder().setLookUp(start);
    leader.serve(Request.newBuilder().setHome(lookUp).build(), reply);
    return true;
  }

  private static boolean isRefusal(Response answer) {
    return answer.getHome().getRefusal() == HomeResponse.Refusal.OVERLOADED;
  }

  /** Tells a start's {@link Door} if it should send fewer, and why. */
  private Response advising(Tenant tenant, Gate gate, Start start, Response answer) {
    boolean hasEnough = isRefusal(answer) || tenant.hasEnoughStarts(gate);
    var scarce = homeLeader.startGates().scarceShardsFor(start);
    if (!hasEnough && scarce.isEmpty()) {
      return answer;
    }
    var advice =
        answer.getHome().toBuilder().setHasEnoughStarts(hasEnough).addAllScarceShards(scarce);
    if (hasEnough && advice.getBacklog().isEmpty()) {
      gate.reason().ifPresent(advice::setBacklog);
    }
    return answer.toBuilder().setHome(advice).build();
  }

  private void queue(Priority priority, int flow, Request request, Consumer<Response> reply) {
    queue(scheduler.common(), priority, flow, request, reply);
  }

  private void queue(
      Tenant tenant, Priority priority, int flow, Request request, Consumer<Response> reply) {
    tenant.submit(
        priority,
        flow,
        flow == Flows.LARGE ? request.getSerializedSize() : 0,
        permit -> {
          if (closed) {
            permit.release();
          } else {
            leader.serve(request, permit.releasing(reply));
          }
        });
  }

  private void queueRefusable(
      Tenant tenant, Priority priority, int flow, Request request, Consumer<Response> reply) {
    tenant.submit(
        priority,
        flow,
        request.getTimeoutMillis(),
        request.getSerializedSize(),
        permit -> serveIfThereIsRoom(priority, request, permit, reply),
        _ -> reply.accept(OVERLOADED));
  }

  private void serveIfThereIsRoom(
      Priority priority, Request request, Permit permit, Consumer<Response> reply) {
    boolean refusable = request.getTimeoutMillis() > 0;
    // Answers may fill the log further than starts, so they are the last to be refused.
    long maxBytes = priority == Priority.START ? MAX_BACKLOG_BYTES : 8 * MAX_BACKLOG_BYTES;
    if (closed) {
      permit.release();
    } else if (refusable && (log.backlogBytes() > maxBytes || log.isShortOfMemory())) {
      scheduler.countRefusal(priority, Cause.LOG_FULL);
      permit.releasing(reply).accept(OVERLOADED);
    } else if (refusable && priority == Priority.START) {
      startIfThereIsRoom(request, permit.releasing(reply));
    } else {
      leader.serve(request, permit.releasing(reply));
    }
  }

  private void startIfThereIsRoom(Request request, Consumer<Response> reply) {
    var why = homeLeader.startGates().refusalOf(request.getHome());
    if (why.isEmpty()) {
      leader.serve(request, reply);
      return;
    }
    scheduler.countRefusal(Priority.START, Cause.BACKLOG);
    var refusal = OVERLOADED.getHome().toBuilder().setBacklog(why.get());
    reply.accept(Response.newBuilder().setHome(refusal).build());
  }
}
