package dev.fermata.core.frontend;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Cause;
import dev.fermata.core.admission.Door;
import dev.fermata.core.admission.Flows;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.Permit;
import dev.fermata.core.admission.Priority;
import dev.fermata.core.admission.StartGroups;
import dev.fermata.core.backup.Backups;
import dev.fermata.core.feed.ChangeFeed;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.RequestTimings;
import dev.fermata.core.program.LocalDeploys;
import dev.fermata.core.program.ProgramLoader;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.sandbox.Supervisor;
import dev.fermata.core.schema.Await;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.ResolveCalls;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.Status;
import dev.fermata.core.schema.TakeOutline;
import dev.fermata.core.schema.TriggerRun;
import dev.fermata.core.service.DeclaredCharsets;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.ChannelUse;
import dev.fermata.core.tuple.JsonText;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.DeployedPrograms;
import dev.fermata.core.view.GrantGate;
import dev.fermata.core.view.KnownNamespaces;
import dev.fermata.core.view.ViewRefresher;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.binding.Encoder;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Validates clients' requests, routes them to the right shards, and times them out. It takes and
 * gives the stored names of a {@link Namespace}.
 */
public final class ClientService {

  private static final int SECRET_BYTES = 16;
  private static final String NOT_JOINED =
      "This node has not joined a cluster yet. Ask another node, or initialize the cluster.";

  final Router router;
  final Loop loop;
  final RequestTimings timings;
  private final LaneScheduler scheduler;
  private final Party party;
  final Door door;
  private final KnownNamespaces namespaces;
  private final StartGroups groups;
  final ProgramLoader programLoader;
  final Supervisor supervisor;
  private final Snapshots snapshots;
  private final ChangeFeed feed;
  final GrantGate grants;
  final ViewRefresher withAllDeploys;
  private final ViewRefresher refresher;
  final StatusResponses statuses;

  public ClientService(
      Router router,
      Loop loop,
      LaneScheduler scheduler,
      Party party,
      ProgramLoader programLoader,
      Supervisor supervisor,
      Snapshots snapshots,
      ChangeFeed feed,
      GrantGate grants,
      ViewRefresher withAllDeploys) {
    this.router = router;
    this.loop = loop;
    this.timings = loop.timings().request();
    this.scheduler = scheduler;
    this.party = party;
    this.door = new Door(loop, scheduler);
    this.namespaces = new KnownNamespaces(router);
    this.groups = new StartGroups(loop);
    this.programLoader = programLoader;
    this.supervisor = supervisor;
    this.snapshots = snapshots;
    this.feed = feed;
    this.grants = grants;
    this.withAllDeploys = withAllDeploys;
    this.refresher = new ViewRefresher(router);
    this.statuses = new StatusResponses(router, party);
  }

  /** See {@link Door#hasOpenStarts}. */
  public boolean hasOpenStarts() {
    return door.hasOpenStarts();
  }

  /**
   * Lets a request with a {@link Flows#isLarge large} body begin, from its parsing on. It is queued
   * at the lowest priority, and is refused before any small request is.
   *
   * @param request must release its permit when it is answered
   */
  public void admitLarge(
      Namespace namespace, int bytes, Consumer<Permit> request, Consumer<Outcome<Void>> refused) {
    scheduler
        .tenant(namespace, party)
        .submit(
            Priority.READ,
            Flows.LARGE,
            timings.timeoutMillis,
            bytes,
            request,
            _ ->
                refused.accept(
                    new Outcome.Refused<>(
                        Why.OVERLOADED,
                        "This node has no room for so large a request. Send it again shortly.")));
  }

  /** Calls {@code next} once its home has room for a start, or answers with a refusal. */
  public void admit(Arrival arrival, Consumer<Outcome<Status>> then, Consumer<ClientStart> next) {
    if (mayAskAbout(arrival.id(), then)) {
      Runnable arrive = () -> new ClientStart(this, arrival, then, next).arrive(arrival);
      if (mayWaitForAGroup(arrival)) {
        groups.add(arrive);
      } else {
        arrive.run();
      }
    }
  }

  /** A transaction's client waits for its commit, and a trigger paces its runs itself. */
  private boolean mayWaitForAGroup(Arrival arrival) {
    return party == Party.CLIENTS
        && !arrival.type().equals(Program.TRANSACTION)
        && !Flows.isLarge(arrival.input().size());
  }

  /** Starts a workflow, and answers once it is durable. */
  public void start(
      String id, String type, ByteString input, String trace, Consumer<Outcome<Status>> then) {
    admit(Arrival.of(id, type, input), then, admitted -> admitted.start(type, input, trace));
  }

  /** Starts a trigger's workflow. It takes a tuple, if one is named, before its program runs. */
  public void startRun(
      String trigger,
      String id,
      String type,
      ByteString input,
      @Nullable Pattern take,
      TriggerRun run,
      Consumer<Outcome<Status>> then) {
    var start = startOf(id, type, input).setRun(run);
    start.getStarterBuilder().setTrigger(trigger);
    admit(
        Arrival.of(id, type, input),
        then,
        admitted -> admitted.start(take == null ? start : start.setTake(take)));
  }

  /**
   * Refuses a type that is not deployed, or an input with which it could not start.
   *
   * @param input null for a type that is to consume tuples
   */
  public void check(String type, @Nullable ByteString input, Consumer<Outcome<Boolean>> then) {
    begin(
        type,
        timings.timeoutMillis,
        then,
        clientRequest ->
            load(
                withAllDeploys.begin(),
                type,
                "",
                why -> clientRequest.refuse(Why.INVALID, why),
                program -> {
                  var problem =
                      input != null
                          ? supervisor.problemWith(program, startOf(type, type, input))
                          : Optional.of(Program.READ_ONLY_CONSUMER)
                              .filter(_ -> program.isReadOnly(type));
                  problem.ifPresentOrElse(
                      why -> clientRequest.refuse(Why.INVALID, why),
                      () -> clientRequest.done(true));
                }));
  }

  /** Runs a transaction, and answers once it has ended. */
  public void transact(String id, ByteString body, Consumer<Outcome<Status>> then) {
    admit(
        Arrival.of(id, Program.TRANSACTION, body),
        then,
        admitted ->
            admitted.transact(
                checkTransaction(Namespace.of(id), new TransactionBody(body, List.of()))));
  }

  /** A transaction's input, and the outlines that were sent with it. */
  public record TransactionBody(ByteString input, List<TakeOutline> outlines) {
    /** Throws an {@link IllegalArgumentException} if the outlines are malformed. */
    public static TransactionBody of(JsonText json) {
      return new TransactionBody(TakeOutlines.without(json), TakeOutlines.of(json));
    }
  }

  /**
   * Checks a transaction's body. Any thread may call this, so that a large one need not be checked
   * on a lane.
   */
  public static CheckedTransaction checkTransaction(Namespace namespace, TransactionBody body) {
    try {
      return new CheckedTransaction(
          body, Program.checkTransaction(namespace, body.input()), Optional.empty());
    } catch (IllegalArgumentException e) {
      return new CheckedTransaction(body, List.of(), Optional.of(String.valueOf(e.getMessage())));
    }
  }

  /**
   * A transaction's body, what it does with other namespaces' channels, and why it is invalid if it
   * is.
   */
  public record CheckedTransaction(
      TransactionBody body, List<ChannelUse> foreign, Optional<String> problem) {}

  /** Answers when the workflow has ended, or the wait is over. */
  public void status(String id, long waitMillis, Consumer<Outcome<Status>> then) {
    status(id, waitMillis, false, then);
  }

  public void statusOnceEndedOrHeldUp(String id, long waitMillis, Consumer<Outcome<Status>> then) {
    status(id, waitMillis, true, then);
  }

  private void status(
      String id, long waitMillis, boolean untilPaused, Consumer<Outcome<Status>> then) {
    begin(
        id,
        waitMillis + timings.timeoutMillis,
        then,
        clientRequest -> {
          Consumer<HomeResponse> tell =
              response -> statuses.onStatus(clientRequest, id, response, clientRequest::done);
          if (waitMillis == 0) {
            clientRequest.ask(await(id, 0), tell);
            return;
          }
          var over =
              loop.after(
                  waitMillis + timings.waitSlackMillis,
                  () -> clientRequest.ask(await(id, 0), tell));
          var poll = await(id, waitMillis);
          poll.getAwaitBuilder().setUntilPaused(untilPaused);
          clientRequest.ask(poll, tell.andThen(_ -> over.cancel()));
        });
  }

  public void cancel(String id, Consumer<Outcome<Status>> then) {
    intervene(Intervention.cancel(id), then);
  }

  public void pause(String id, Consumer<Outcome<Status>> then) {
    intervene(Intervention.pause(id), then);
  }

  public void resume(String id, Consumer<Outcome<Status>> then) {
    intervene(Intervention.resume(id), then);
  }

  public void resolveCalls(ResolveCalls calls, Consumer<Outcome<Status>> then) {
    intervene(Intervention.resolve(calls), then);
  }

  /** Answers with the status that the workflow has afterwards. */
  public void intervene(Intervention asked, Consumer<Outcome<Status>> then) {
    begin(asked.id, timings.timeoutMillis, then, request -> statuses.intervene(request, asked));
  }

  /** Records a service's answer to a call. A status of 2xx makes it a value. */
  public void reply(String token, int status, ByteString body, Consumer<Outcome<Receipt>> then) {
    reply(token, status, body, "", then);
  }

  /** The same for text in a charset that {@link DeclaredCharsets} has named. */
  public void reply(
      String token, int status, ByteString body, String charset, Consumer<Outcome<Receipt>> then) {
    new ReplySender(this, loop).send(token, 0, status, body, charset, false, then);
  }

  /** The same for an operator, for whom a repeat counts as recorded if it is the same answer. */
  public void answerByHand(
      String token, int status, ByteString body, Consumer<Outcome<Receipt>> then) {
    new ReplySender(this, loop).send(token, 0, status, body, "", true, then);
  }

  /** Counts a body against its home's bound. If there is no room, this refuses the request. */
  boolean holdAsAnswer(ClientRequest<?> request, String id, int bytes) {
    var way = door.to(namespaces.of(id), router.homeOf(id));
    if (way.hasBytesFor(Priority.ANSWER)) {
      request.hold(way, Priority.ANSWER, bytes);
      return true;
    }
    scheduler.countRefusal(Priority.ANSWER, Cause.PENDING_BYTES);
    request.refuseForOverload();
    return false;
  }

  /** Whoever reads for a namespace does so through this. Transactions are judged here anyway. */
  public GrantGate grants() {
    return grants;
  }

  public ManyReplies manyReplies() {
    return new ManyReplies(this, loop);
  }

  public ClaimSender claims() {
    return new ClaimSender(this, router, loop, refresher);
  }

  public LeaseSender leases() {
    return new LeaseSender(this, loop);
  }

  public MessageSender messages() {
    return new MessageSender(this, loop);
  }

  public void read(
      List<Query> queries,
      int limit,
      @Nullable String after,
      Consumer<Outcome<Snapshots.Reading>> then) {
    read(Namespace.DEFAULT, queries, limit, after, then);
  }

  /** A read uses its reader's share of the lanes, whoever owns the channels. */
  public void read(
      Namespace reader,
      List<Query> queries,
      int limit,
      @Nullable String after,
      Consumer<Outcome<Snapshots.Reading>> then) {
    if (isOpen()) {
      snapshots.read(reader, queries, limit, after, then);
    } else {
      then.accept(closed());
    }
  }

  public void changes(ChangeFeed.Request request, Consumer<Outcome<ChangeFeed.Page>> then) {
    if (isOpen()) {
      feed.read(request, then);
    } else {
      then.accept(closed());
    }
  }

  public Outcome<Integer> shardOf(String keyOrId) {
    return isOpen() ? new Outcome.Done<>(router.shardOf(keyOrId)) : closed();
  }

  <T> void begin(
      String id, long timeoutMillis, Consumer<Outcome<T>> then, Consumer<ClientRequest<T>> steps) {
    if (mayAskAbout(id, then)) {
      steps.accept(new ClientRequest<>(id, timeoutMillis, router, loop, then));
    }
  }

  /** If not, this has answered the request. */
  private <T> boolean mayAskAbout(String id, Consumer<Outcome<T>> then) {
    if (!Limits.isId(Namespace.localName(id))) {
      then.accept(new Outcome.Refused<>(Why.INVALID, Limits.RULE_FOR_IDS));
      return false;
    }
    if (!isOpen()) {
      then.accept(closed());
      return false;
    }
    return true;
  }

  /** Loads the program for a new workflow, as of the latest deploy that has returned. */
  void load(
      long viewRequest, String type, String id, Consumer<String> missing, Consumer<Program> then) {
    Runnable load =
        () -> {
          var hash = DeployedPrograms.forStart(router.view(), type, id);
          if (hash != null) {
            programLoader.load(hash, then);
            return;
          }
          var types =
              LocalDeploys.in(router.view(), Namespace.of(type)).getTypesMap().keySet().stream()
                  .sorted()
                  .toList();
          missing.accept(
              "No deployed program has the workflow type '%s'. The types are %s."
                  .formatted(Namespace.localName(type), types));
        };
    withAllDeploys.await(
        viewRequest, () -> refresher.refreshUnless(router.view().containsTypes(type), load));
  }

  Start.Builder startOf(String id, String type, ByteString input) {
    var secret = new byte[SECRET_BYTES];
    loop.random().nextBytes(secret);
    return Start.newBuilder()
        .setWorkflow(id)
        .setType(type)
        .setInput(input)
        .setEncoding(Encoder.VERSION)
        .setKeepsTranscript(true)
        .setMarksPosts(true)
        .setHasTimedChildren(true)
        .setParty(party)
        .setSecret(ByteString.copyFrom(secret))
        .setWallMillis(loop.wallMillis());
  }

  static HomeRequest.Builder await(String id, long waitMillis) {
    return HomeRequest.newBuilder()
        .setAwait(Await.newBuilder().setWorkflow(id).setWaitMillis(waitMillis));
  }

  private boolean isOpen() {
    return router.view().getGroupsCount() > 0 && !router.view().getRestoring();
  }

  private <T> Outcome<T> closed() {
    return new Outcome.Unknown<>(router.view().getRestoring() ? Backups.RESTORING : NOT_JOINED);
  }
}
