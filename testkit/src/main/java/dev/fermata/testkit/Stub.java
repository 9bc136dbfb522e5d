package dev.fermata.testkit;

import com.google.protobuf.ByteString;
import dev.fermata.api.Operation;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.HttpHeader;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.service.Responses;
import dev.fermata.core.workflow.binding.HttpAnswers;
import dev.fermata.core.workflow.binding.HttpRequests;
import dev.fermata.memory.SoloCluster;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One operation of an outside service. Unless it is told how to {@link #answer}, it accepts each
 * call and holds it until the test takes it with {@link #next}.
 */
public final class Stub<Q extends Record, A extends Record> {
  private static final int NO_CONTENT = 204;
  private static final int ACCEPTED = 202;

  /** A call that waits for its answer. Each way to answer says whether that came in time. */
  public final class Held {
    private final Q request;
    private final String token;

    private Held(Q request, String token) {
      this.request = request;
      this.token = token;
    }

    /** What the workflow sent. */
    public Q request() {
      return request;
    }

    /** Answers with a success. */
    public boolean answer(A answer) {
      var response = HttpAnswers.encode(answer);
      return reply(response.getStatus(), response.getBody().toStringUtf8());
    }

    /**
     * Whether its service has been told that nobody waits for it. See {@link Operation#onCancel}.
     */
    public boolean isCancelled() {
      time.passUntil(() -> cancelled.contains(token), Duration.ofSeconds(1));
      return cancelled.contains(token);
    }

    /** Answers with a failure that has this HTTP status. It is final, and is not retried. */
    public boolean fail(int status) {
      return reply(status, "");
    }

    /** Posts any body. A success that the program could not read is refused, and the call waits. */
    public boolean reply(int status, String body) {
      var bytes = ByteString.copyFromUtf8(body);
      Outcome<Receipt> outcome =
          cluster.await(then -> cluster.lane().clientService().reply(token, status, bytes, then));
      return outcome instanceof Outcome.Done;
    }
  }

  enum Fate {
    PREPARED,
    CONFIRMED,
    RELEASED
  }

  private final String name;
  private final Class<Q> requestType;
  private final SoloCluster cluster;
  private final SkippedTime time;
  private final List<Q> requests = new ArrayList<>();
  private final Queue<Held> held = new ArrayDeque<>();
  private @Nullable Held last;
  private @Nullable Function<Q, A> answerer;
  private final List<String> keys = new ArrayList<>();
  private final Set<String> accepted = new HashSet<>();
  private final Set<String> cancelled = new HashSet<>();

  /** The prepares that have arrived, and how each has ended, by {@code Fermata-Call}. */
  private final Map<String, Q> prepares = new LinkedHashMap<>();

  private final Map<String, Fate> fates = new HashMap<>();

  /** What the next requests get in place of an answer. */
  private final Queue<CallTransport.Result> faults = new ArrayDeque<>();

  Stub(String name, Class<Q> requestType, SoloCluster cluster, SkippedTime time) {
    this.name = name;
    this.requestType = requestType;
    this.cluster = cluster;
    this.time = time;
  }

  /** From now on, answers each call at once. */
  public Stub<Q, A> answer(Function<Q, A> answerer) {
    this.answerer = answerer;
    return this;
  }

  /** The next so many requests arrive, but their connections break. */
  public Stub<Q, A> breakConnections(int calls) {
    return enqueue(calls, new CallTransport.Broken("the test broke the connection"));
  }

  /** The next so many attempts get no connection, and so never arrive. */
  public Stub<Q, A> refuseConnections(int attempts) {
    return enqueue(attempts, new CallTransport.Broken("the test refused the connection", true));
  }

  /** The next so many requests get this status, which the operation's policy may retry. */
  public Stub<Q, A> failWith(int status, int calls) {
    return failWith(status, Map.of(), "", calls);
  }

  /** The same with headers, such as {@code Retry-After}, and a body. */
  public Stub<Q, A> failWith(int status, Map<String, String> headers, String body, int calls) {
    var all = new ArrayList<HttpHeader>();
    new TreeMap<>(headers)
        .forEach(
            (header, value) ->
                all.add(
                    HttpHeader.newBuilder()
                        .setName(header.toLowerCase(Locale.ROOT))
                        .setValue(value)
                        .build()));
    return enqueue(calls, new CallTransport.Responded(status, ByteString.copyFromUtf8(body), all));
  }

  /** The oldest call that is held. Lets time pass until there is one. */
  public Held next() {
    if (!time.passUntil(() -> !held.isEmpty(), Duration.ofDays(365))) {
      throw new AssertionError("Nobody calls " + name + ".");
    }
    return held.remove();
  }

  /** The call whose request came last, so that a test can post its answer after a failure. */
  public Held last() {
    if (last == null) {
      throw new AssertionError("Nobody has called " + name + ".");
    }
    return last;
  }

  /** Every request that has arrived, repeats included. */
  public List<Q> requests() {
    return List.copyOf(requests);
  }

  /** The {@code Idempotency-Key} of each of those requests. */
  public List<String> keys() {
    return List.copyOf(keys);
  }

  /** If its operation prepares: the requests that have had neither a confirm nor a release. */
  public List<Q> prepared() {
    return thoseThatAre(Fate.PREPARED);
  }

  /** The requests that have been confirmed. */
  public List<Q> confirmed() {
    return thoseThatAre(Fate.CONFIRMED);
  }

  /** The requests that have been released, refused ones included. */
  public List<Q> released() {
    return thoseThatAre(Fate.RELEASED);
  }

  /** Lets a second pass first, in which any ending that is due arrives. */
  private List<Q> thoseThatAre(Fate fate) {
    time.passUntil(() -> false, Duration.ofSeconds(1));
    return prepares.entrySet().stream()
        .filter(it -> fates.getOrDefault(it.getKey(), Fate.PREPARED) == fate)
        .map(Map.Entry::getValue)
        .toList();
  }

  boolean hasReceived(String call) {
    return prepares.containsKey(call);
  }

  void receiveEnding(Fate fate, CallTransport.Post post, Consumer<CallTransport.Result> then) {
    if (fates.computeIfAbsent(post.call(), _ -> fate) != fate) {
      throw new AssertionError("A call of " + name + " is both confirmed and released.");
    }
    acknowledge(then);
  }

  private void acknowledge(Consumer<CallTransport.Result> then) {
    cluster
        .scheduler()
        .after(1, () -> then.accept(new CallTransport.Responded(NO_CONTENT, ByteString.EMPTY)));
  }

  void receive(CallTransport.Post post, Consumer<CallTransport.Result> then) {
    var fault = faults.poll();
    boolean arrives = !(fault instanceof CallTransport.Broken broken && broken.unsent());
    var request =
        HttpRequests.decode(name, new HttpRequests.Request(post.http(), post.body()), requestType);
    if (arrives) {
      last = new Held(request, post.replyToken());
      requests.add(request);
      keys.add(post.idempotencyKey());
      prepares.put(post.call(), request);
    }
    var result = fault != null ? fault : respond(request, post);
    cluster.scheduler().after(1, () -> then.accept(Responses.asReceived(result)));
  }

  /** Says whether the notice is about one of this stub's calls. */
  boolean receiveCancellation(CallTransport.Post post, Consumer<CallTransport.Result> then) {
    if (!accepted.contains(post.call()) || post.operation().equals(name)) {
      return false;
    }
    cancelled.add(post.replyToken());
    acknowledge(then);
    return true;
  }

  private CallTransport.Result respond(Q request, CallTransport.Post post) {
    if (answerer == null) {
      accepted.add(post.call());
      held.add(new Held(request, post.replyToken()));
      return new CallTransport.Responded(ACCEPTED, ByteString.EMPTY);
    }
    var answer = HttpAnswers.encode(answerer.apply(request));
    return new CallTransport.Responded(
        answer.getStatus(), answer.getBody(), answer.getHeadersList());
  }

  private Stub<Q, A> enqueue(int calls, CallTransport.Result fault) {
    faults.addAll(Collections.nCopies(calls, fault));
    return this;
  }
}
