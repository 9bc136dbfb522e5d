package dev.fermata.verification.driver;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.client.Credentials;
import dev.fermata.stubs.Clock;
import dev.fermata.stubs.http.AnyNode;
import dev.fermata.stubs.http.ApiPaths;
import dev.fermata.stubs.http.NodeAccess;
import dev.fermata.stubs.http.Request;
import dev.fermata.stubs.http.Response;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Event.Cancellation;
import dev.fermata.verification.history.Event.Query;
import dev.fermata.verification.history.Event.Read;
import dev.fermata.verification.history.Event.Refusal;
import dev.fermata.verification.history.Event.Submission;
import dev.fermata.verification.history.Json;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A client that records all it sends and sees. Its methods are for any thread and don't block; an
 * unknown outcome is asked again, of other nodes, until it is known.
 */
public final class Driver implements AutoCloseable {
  /** The bound on open requests: whoever makes load must wait while the driver is full. */
  private static final int MAX_OPEN = 500_000;

  private final Vertx vertx;
  private final AnyNode nodes;
  private final Clock clock;
  private final Consumer<Event> history;
  private final AtomicInteger open = new AtomicInteger();
  private final Queue<Throwable> surprises = new ConcurrentLinkedQueue<>();

  /** A driver with the credentials that the environment has, if any. */
  public Driver(List<URI> urls, int loops, Clock clock, Consumer<Event> history) {
    this(urls, ApiPaths.FERMATA, Credentials.fromEnvironment(), loops, clock, history);
  }

  public Driver(
      List<URI> urls,
      ApiPaths apiPaths,
      Credentials credentials,
      int loops,
      Clock clock,
      Consumer<Event> history) {
    var access = new NodeAccess(credentials.authority(), credentials.token());
    this.vertx =
        Vertx.vertx(new VertxOptions().setEventLoopPoolSize(loops).setUseDaemonThread(true));
    this.nodes = new AnyNode(vertx, loops, urls, apiPaths, access);
    this.clock = clock;
    this.history = history;
  }

  public Clock clock() {
    return clock;
  }

  /** Submits and awaits each workflow at the node that leads its home, and not at any node. */
  public void preferHomes() {
    nodes.preferHomes();
  }

  /** Whether a request about this workflow had to be repeated because its connection was lost. */
  public boolean lostConnectionFor(String workflow) {
    return nodes.lostConnectionFor(workflow);
  }

  /** See {@link AnyNode#leaveSilentNodesPromptly}. */
  public void leaveSilentNodesPromptly() {
    nodes.leaveSilentNodesPromptly();
  }

  public void record(Event event) {
    history.accept(event);
  }

  /** Submits a workflow, however long the cluster says that it is overloaded. */
  public CompletableFuture<Status> submit(String id, String type, Object input) {
    var request = announce(new Submission(id, type, Json.write(input), clock.now()));
    return track(nodes.send(request).thenApply(response -> status(request, response)));
  }

  /** Waits for a workflow's outcome, and records it. */
  public CompletableFuture<Status> await(String id) {
    return track(poll(id));
  }

  public CompletableFuture<Status> run(String id, String type, Object input) {
    return track(submit(id, type, input).thenCompose(this::outcome));
  }

  /** Sees a workflow to its outcome, unless it is refused more than {@code retries} times. */
  public CompletableFuture<Optional<Status>> offer(Submission submission, int retries) {
    return offer(submission, null, retries);
  }

  /** The same, in the flow of this name. */
  public CompletableFuture<Optional<Status>> offer(
      Submission submission, @Nullable String flow, int retries) {
    return track(offer(submission.workflow(), announce(submission).inFlow(flow), retries));
  }

  /** Cancels a workflow that was accepted, and records whichever outcome it has then. */
  public CompletableFuture<Status> cancel(String id) {
    record(new Cancellation(id, clock.now()));
    var request = Request.delete("/v1/workflows/" + id);
    return track(nodes.send(request).thenApply(response -> ended(status(request, response))));
  }

  public CompletableFuture<Status> transact(String id, Object takesAndPuts) {
    var body = Json.write(takesAndPuts);
    record(new Submission(id, Submission.TRANSACTION, body, clock.now()));
    var request = Request.put("/v1/transactions/" + id, body);
    return track(nodes.send(request).thenApply(response -> ended(status(request, response))));
  }

  /** Reads one snapshot to its last page, and records it as begun at the given time. */
  public CompletableFuture<Read> read(List<Query> queries, long beganAt) {
    return track(read(queries, beganAt, nodes::send));
  }

  /** Like {@link #read}, but gives up if the cluster refuses the first page. */
  public CompletableFuture<Optional<Read>> offerRead(List<Query> queries, long beganAt) {
    var pages = new Pages(queries, nodes::send, clock);
    var request = pages.nextRequest();
    return track(
        nodes
            .offer(request)
            .thenCompose(
                response ->
                    response.isOverloaded()
                        ? CompletableFuture.completedFuture(Optional.<Read>empty())
                        : pages
                            .readOn(request, response, beganAt)
                            .thenApply(read -> Optional.of(recorded(read)))));
  }

  /** Like {@link #read}, but asks one node, once: the future fails if that gives no snapshot. */
  public CompletableFuture<Read> readOn(int node, List<Query> queries) {
    return read(queries, clock.now(), request -> nodes.sendOnce(node, request));
  }

  public CompletableFuture<Status> status(String id) {
    var request = Request.get("/v1/workflows/" + id);
    return nodes.send(request).thenApply(response -> status(request, response));
  }

  /** Gets a document that is no part of the history, such as the cluster's layout. */
  public CompletableFuture<JsonNode> get(String path) {
    var request = Request.get(path);
    return nodes.send(request).thenApply(response -> body(request, response));
  }

  /** Asks the readiness probe of the node with this index, once. */
  public CompletableFuture<Boolean> isReady(int node) {
    return nodes.sendOnce(node, Request.get("/health/ready")).thenApply(it -> it.status() == 200);
  }

  /** Asks that node, once, whether another may be stopped. */
  public CompletableFuture<Boolean> isSettled(int node) {
    return nodes.sendOnce(node, Request.get("/health/settled")).thenApply(it -> it.status() == 200);
  }

  /** How many workflows, transactions and reads have no outcome yet. */
  public int open() {
    return open.get();
  }

  public boolean isFull() {
    return open.get() >= MAX_OPEN;
  }

  /**
   * Waits until nothing is open, or the time is up; the checker will miss what is open then.
   *
   * @throws IllegalStateException if a node has given an answer that its contract rules out
   */
  public void drain(Duration patience) {
    var _ = Await.until(patience, () -> open.get() == 0);
    var first = surprises.peek();
    if (first != null) {
      throw new IllegalStateException(
          "%d answers broke the contract, the first: %s".formatted(surprises.size(), first), first);
    }
  }

  @Override
  public void close() {
    nodes.close();
    vertx.close().await();
  }

  static JsonNode body(Request request, Response response) {
    if (response.status() / 100 != 2) {
      throw new IllegalStateException(
          "%s %s got %d: %s"
              .formatted(request.method(), request.path(), response.status(), response.body()));
    }
    return Json.parse(response.body());
  }

  private Request announce(Submission submission) {
    record(submission);
    return Request.put(
            "/v1/workflows/" + submission.workflow(),
            "{\"type\":\"" + submission.type() + "\",\"input\":" + submission.input() + "}")
        .about(submission.workflow());
  }

  private CompletableFuture<Optional<Status>> offer(String id, Request request, int retries) {
    return nodes.offer(request).thenCompose(response -> followUp(id, request, response, retries));
  }

  private CompletableFuture<Optional<Status>> followUp(
      String id, Request sent, Response response, int retries) {
    if (!response.isOverloaded()) {
      return outcome(status(sent, response)).thenApply(Optional::of);
    }
    if (retries == 0) {
      record(new Refusal(id, clock.now()));
      return CompletableFuture.completedFuture(Optional.empty());
    }
    var later = vertx.timer(response.retryAfterSeconds(), TimeUnit.SECONDS).toCompletionStage();
    return later.thenCompose(_ -> offer(id, sent, retries - 1)).toCompletableFuture();
  }

  private CompletableFuture<Status> outcome(Status status) {
    return status.hasEnded() ? CompletableFuture.completedFuture(ended(status)) : poll(status.id());
  }

  private CompletableFuture<Status> poll(String id) {
    var request = Request.get("/v1/workflows/" + id + "?wait=60s").about(id);
    return nodes.send(request).thenCompose(response -> outcome(status(request, response)));
  }

  private CompletableFuture<Read> read(
      List<Query> queries, long beganAt, Function<Request, CompletableFuture<Response>> send) {
    return new Pages(queries, send, clock).read(beganAt).thenApply(this::recorded);
  }

  private Read recorded(Read read) {
    record(read);
    return read;
  }

  private Status status(Request request, Response response) {
    long seenAt = clock.now();
    return new Status(body(request, response), seenAt);
  }

  private Status ended(Status status) {
    record(status.outcome());
    return status;
  }

  private <T> CompletableFuture<T> track(CompletableFuture<T> work) {
    open.incrementAndGet();
    var result = new CompletableFuture<T>();
    var _ =
        work.whenComplete(
            (value, failure) -> {
              // Completing first lets follow-up work open before this closes, so a drain sees no
              // gap.
              if (failure == null) {
                result.complete(value);
              } else {
                surprises.add(failure);
                result.completeExceptionally(failure);
              }
              open.decrementAndGet();
            });
    return result;
  }
}
