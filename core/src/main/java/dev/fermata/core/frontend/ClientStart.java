package dev.fermata.core.frontend;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Door;
import dev.fermata.core.admission.Flows;
import dev.fermata.core.admission.Priority;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Needs;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.TimedIds;
import dev.fermata.core.view.DeployedPrograms;
import dev.fermata.core.workflow.Program;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A start or a transaction on its way through the {@link Door}. Once it has passed, its body may be
 * parsed. Call one of its public methods at once then, or none if the body is malformed.
 */
public final class ClientStart implements Door.Visitor {
  /** A longer run is not worth its time at the door. */
  private static final int MAX_KEYS_TRIED = 16;

  private final ClientService service;
  private final Router router;
  private final Loop loop;
  private final String id;
  private final Door.Way way;
  private final Door.Window window;
  private final IntConsumer retryAfter;
  private final Consumer<Outcome<Status>> then;
  private final long arrivedAtMillis;
  private Consumer<ClientStart> next;
  private boolean keepsPlace;
  private boolean isLetIn;

  /** The repeat of a transaction, while it is let in only to be parsed and looked up. */
  private @Nullable Arrival unparsedRepeat;

  /** If it had to wait at the door, the request for the view that was made meanwhile. */
  private long viewRequest;

  /** Null unless its first step has been tried. */
  private @Nullable Needs needs;

  private final @Nullable List<String> keys;

  ClientStart(
      ClientService service,
      Arrival arrival,
      Consumer<Outcome<Status>> then,
      Consumer<ClientStart> next) {
    this.service = service;
    this.router = service.router;
    this.loop = service.loop;
    this.arrivedAtMillis = loop.millis();
    this.id = arrival.id();
    this.way = service.door.to(Namespace.of(id), router.homeOf(id));
    this.retryAfter = arrival.retryAfter();
    this.then = then.andThen(_ -> leavePlace());
    this.next = next;
    var type = arrival.type();
    // Clients can name any type, so those that are not deployed share a window.
    boolean isKnown = type.equals(Program.TRANSACTION) || router.view().containsTypes(type);
    var usual = way.of(isKnown ? type : "");
    var scarce = usual.scarceShards();
    this.keys = scarce.isEmpty() ? null : tryFirstStep(arrival, keysWorthTrying(scarce));
    if (keys == null) {
      this.window = usual;
    } else {
      var shards = keys.stream().map(router::shardOf).distinct().toList();
      this.needs = Needs.newBuilder().addAllShards(shards).build();
      this.window = usual.forThoseThatNeed(shards);
    }
  }

  void arrive(Arrival arrival) {
    if (!arrival.isRepeat() || !window.isFull()) {
      enter(arrival);
    } else if (arrival.type().equals(Program.TRANSACTION)) {
      unparsedRepeat = arrival;
      letIn();
    } else {
      enterUnlessAccepted(arrival, service.startOf(id, arrival.type(), arrival.input()));
    }
  }

  /**
   * The repeat of an accepted start would otherwise be refused for as long as a flood lasts, while
   * its workflow has long ended. To look up every start that must wait would cost too much.
   */
  private void enterUnlessAccepted(Arrival arrival, Start.Builder start) {
    Outcome<Status> isNew = new Outcome.Refused<>(Why.OVERLOADED, "It has not been accepted.");
    Consumer<Outcome<Status>> found =
        outcome -> {
          if (outcome.equals(isNew)) {
            enter(arrival);
          } else {
            then.accept(outcome);
          }
        };
    boolean isTransaction = arrival.type().equals(Program.TRANSACTION);
    var timings = service.timings;
    long millis = isTransaction ? timings.longTimeoutMillis : timings.timeoutMillis;
    var request = new ClientRequest<>(id, millis, router, loop, found);
    endUnlessRepeat(
        request, start, isNew, isTransaction ? it -> awaitEnding(request, it) : request::done);
  }

  private void enter(Arrival arrival) {
    window.enter(flowOf(arrival), arrival.bytes(), this);
    if (!isLetIn && !arrival.type().equals(Program.TRANSACTION)) {
      // Otherwise it would spend up to two more round trips in its place in the window.
      viewRequest = service.withAllDeploys.begin();
    }
  }

  /** One that names none, and joins a queue that stands, is in the flow of its first key. */
  private String flowOf(Arrival arrival) {
    if (!arrival.flow().isEmpty() || !window.isBackedUp()) {
      return arrival.flow();
    }
    var shown = keys != null ? keys : tryFirstStep(arrival, 1);
    return shown == null || shown.isEmpty() ? "" : shown.getFirst();
  }

  /** A whole step costs five times as much as its first key, which is too much in a flood. */
  private int keysWorthTrying(List<Integer> scarceShards) {
    for (int shard : scarceShards) {
      if (router.isLeaderless(Groups.ofShard(shard))) {
        return MAX_KEYS_TRIED;
      }
    }
    return 1;
  }

  /** Returns the keys that it would use, or null if that cannot be found out at once. */
  private @Nullable List<String> tryFirstStep(Arrival arrival, int enough) {
    var hash = DeployedPrograms.forStart(router.view(), arrival.type(), id);
    var program = hash == null ? null : service.programLoader.find(hash);
    if (program == null || Flows.isLarge(arrival.input().size())) {
      return null;
    }
    var start = service.startOf(id, arrival.type(), arrival.input()).setProgram(hash).build();
    return service.supervisor.keysOfFirstStep(program, start, enough);
  }

  /** Without a place, any number of starts would pass the door while this one awaits the view. */
  private void keepPlace() {
    keepsPlace = true;
    window.keepPlace();
  }

  private void leavePlace() {
    if (keepsPlace) {
      keepsPlace = false;
      window.givenUp();
    }
  }

  @Override
  public void letIn() {
    isLetIn = true;
    var withBody = next;
    next = _ -> {};
    withBody.accept(this);
  }

  @Override
  public void refuse(String reason, int retryAfterSeconds) {
    retryAfter.accept(retryAfterSeconds);
    then.accept(
        new Outcome.Refused<>(
            Why.OVERLOADED, reason.isEmpty() ? ClientRequest.OVERLOADED : reason));
  }

  /** Starts a workflow, and answers once it is durable. */
  public void start(String type, ByteString input, String trace) {
    if (input.size() > Limits.MAX_BODY_BYTES) {
      then.accept(new Outcome.Refused<>(Why.INVALID, "An input may have 1 MiB at most."));
    } else {
      start(service.startOf(id, type, input).setTrace(trace));
    }
  }

  void start(Start.Builder start) {
    keepPlace();
    var request = open(start, service.timings.timeoutMillis);
    service.load(
        viewRequest == 0 ? service.withAllDeploys.begin() : viewRequest,
        start.getType(),
        id,
        request.whileOpen(why -> refuseUnlessRepeat(request, start, why)),
        request.whileOpen(
            program -> {
              start.setProgram(program.hash()).setOnEnd(program.onEnd(start.getType()));
              var problem = service.supervisor.problemWith(program, start);
              if (problem.isPresent()) {
                refuseUnlessRepeat(request, start, problem.get());
              } else {
                send(request, start, request::done);
              }
            }));
  }

  /** Runs a transaction, and answers once it has ended. */
  public void transact(ClientService.CheckedTransaction checked) {
    var start = service.startOf(id, Program.TRANSACTION, checked.body().input());
    var repeat = unparsedRepeat;
    if (repeat != null) {
      unparsedRepeat = null;
      next = _ -> transact(checked);
      enterUnlessAccepted(repeat, start);
      return;
    }
    keepPlace();
    var request = open(start, service.timings.longTimeoutMillis);
    if (checked.problem().isPresent()) {
      request.refuse(Why.INVALID, checked.problem().get());
    } else {
      start.addAllTakeOutlines(checked.body().outlines());
      Consumer<Status> started = status -> awaitEnding(request, status);
      service.grants.<Status>check(
          Namespace.of(id),
          checked.foreign(),
          () -> send(request, start, started),
          refusal -> endUnlessRepeat(request, start, refusal, started));
    }
  }

  private ClientRequest<Status> open(Start.Builder start, long timeoutMillis) {
    long leftMillis = Math.max(1, arrivedAtMillis + timeoutMillis - loop.millis());
    var request = new ClientRequest<>(id, leftMillis, router, loop, then);

    request.hold(way, Priority.START, start.getInput().size());
    return request;
  }

  private void send(ClientRequest<Status> request, Start.Builder start, Consumer<Status> started) {
    long waitsUntil = arrivedAtMillis + loop.timings().admission().doorWaitMillis;
    long reservedMillis = loop.millis() + request.timeoutMillis() - waitsUntil;
    var asked =
        HomeRequest.newBuilder().setStart(start).setReservedMillis(Math.max(0, reservedMillis));
    if (needs != null) {
      asked.setNeeds(needs);
    }
    Consumer<HomeResponse> answered =
        response -> service.statuses.onStatus(request, id, response, started);
    // A large start has a queue of its own, and a trigger's may wait for another shard.
    if (start.getParty() == Party.CLIENTS && TimedIds.isFromTheFuture(id, loop.wallMillis())) {
      var why = "The time in this id lies in the future. Check the clock of the client.";
      endUnlessRepeat(request, start, new Outcome.Refused<>(Why.INVALID, why), started);
    } else if (Flows.isLarge(start.getInput().size()) || start.hasStarter()) {
      request.ask(asked, answered);
    } else {
      request.askThrough(window, asked, answered);
    }
    leavePlace();
  }

  /** A start that the latest deploy refuses may repeat one that an earlier deploy accepted. */
  private void refuseUnlessRepeat(
      ClientRequest<Status> clientRequest, Start.Builder start, String why) {
    endUnlessRepeat(
        clientRequest, start, new Outcome.Refused<>(Why.INVALID, why), clientRequest::done);
  }

  private void endUnlessRepeat(
      ClientRequest<Status> clientRequest,
      Start.Builder start,
      Outcome<Status> refusal,
      Consumer<Status> repeated) {
    clientRequest.ask(
        HomeRequest.newBuilder().setLookUp(start),
        response -> {
          if (response.hasStatus() || response.getRefusal() == HomeResponse.Refusal.ID_USED) {
            service.statuses.onStatus(clientRequest, start.getWorkflow(), response, repeated);
          } else {
            clientRequest.end(refusal);
          }
        });
  }

  private void awaitEnding(ClientRequest<Status> clientRequest, Status status) {
    if (status.hasEnding()) {
      clientRequest.done(status);
      return;
    }
    clientRequest.releaseBody(); // It may wait for a dead shard, and must keep no other out.
    var id = status.getWorkflow();
    clientRequest.ask(
        ClientService.await(id, service.timings.longTimeoutMillis),
        response ->
            service.statuses.onStatus(
                clientRequest, id, response, newer -> awaitEnding(clientRequest, newer)));
  }
}
