package dev.fermata.stubs.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fermata.client.Homes;
import dev.fermata.client.json.JsonValues;
import io.vertx.core.Context;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.net.PemTrustOptions;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Sends requests to the nodes of a cluster in turn, from any thread, over one connection for each
 * event loop and node. It never gives up: callers bound how much they ask and how long they wait.
 */
public final class AnyNode implements AutoCloseable {
  private static final long FIRST_PAUSE_MILLIS = 5;
  private static final long SECOND_PAUSE_MILLIS = FIRST_PAUSE_MILLIS + FIRST_PAUSE_MILLIS / 4;
  private static final long MAX_PAUSE_MILLIS = 1000;
  private static final int SENDERS_AT_A_TIME = 32;

  private static final long MILLIS_BETWEEN_LAYOUTS = 5000;
  private static final Request LAYOUT = Request.get("/v1/map");
  private static final int MAX_INTERRUPTED = 1_000_000;
  private static final long PROBE_MILLIS = 250;

  /** In a large cluster each node is probed less often, so that the cost stays the same. */
  private static final int PROBES_AT_A_TIME = 8;

  private final Vertx vertx;
  private final List<URI> nodes;
  private final NodeAccess access;
  private final List<Lane> lanes = new CopyOnWriteArrayList<>();
  private final Set<String> interrupted = ConcurrentHashMap.newKeySet();
  private final String deployment;
  private volatile Homes homes = Homes.UNKNOWN;
  private volatile boolean closed;

  public AnyNode(Vertx vertx, int loops, List<URI> nodes, ApiPaths apiPaths, NodeAccess access) {
    this.access = access;
    this.vertx = vertx;
    this.nodes = nodes;
    this.deployment =
        vertx
            .deployVerticle(
                () ->
                    context ->
                        Future.succeededFuture(lanes.add(new Lane(context, nodes, apiPaths))),
                new DeploymentOptions().setInstances(loops))
            .await();
  }

  /**
   * From now on, the first two tries of a request about a workflow go to its {@link Homes home}.
   */
  public void preferHomes() {
    var _ =
        send(LAYOUT)
            .thenAccept(
                layout -> {
                  homes = homesIn(layout);
                  vertx.setTimer(MILLIS_BETWEEN_LAYOUTS, _ -> preferHomes());
                });
  }

  private static Homes homesIn(Response layout) {
    try {
      return Homes.of(JsonValues.parse(layout.body().getBytes(UTF_8)));
    } catch (IllegalArgumentException notJson) {
      return Homes.UNKNOWN;
    }
  }

  /** Whether a request about this workflow had to be repeated because its connection was lost. */
  public boolean lostConnectionFor(String workflow) {
    return interrupted.contains(workflow);
  }

  /**
   * From now on it speaks HTTP/1.1, as most services do: over this many connections in all, with
   * one request at a time on each, and a queue for the rest. Returns once they have been opened.
   */
  public void useHttp1(int connections) {
    int each = Math.max(1, connections / lanes.size() / nodes.size());
    lanes.stream().map(lane -> lane.useHttp1(each)).toList().forEach(opening -> opening.await());
  }

  /** From now on it leaves a silent node about as soon as the Java client does. */
  public void leaveSilentNodesPromptly() {
    lanes.forEach(lane -> lane.context.runOnContext(_ -> lane.links.forEach(Link::leavePromptly)));
  }

  /** Sends a request until some node gives a definite answer other than "overloaded". */
  public CompletableFuture<Response> send(Request request) {
    return start(request, true);
  }

  /** Like {@link #send}, but takes "overloaded" for an answer if no try can have had an effect. */
  public CompletableFuture<Response> offer(Request request) {
    return start(request, false);
  }

  /**
   * Runs tasks that send requests, as fast as the loops can but a few at a time. A request that
   * falls due meanwhile would otherwise wait in this process for all of them.
   */
  public void interleave(Queue<Runnable> senders) {
    lanes.forEach(lane -> lane.interleave(senders));
  }

  /** Sends a request once, to the node with this index, even if that node seems to be down. */
  public CompletableFuture<Response> sendOnce(int node, Request request) {
    var answer = new CompletableFuture<Response>();
    var lane = lane();
    lane.context.runOnContext(_ -> lane.links.get(node).send(request, answer::complete));
    return answer;
  }

  @Override
  public void close() {
    closed = true;
    vertx.undeploy(deployment).await();
  }

  private CompletableFuture<Response> start(Request request, boolean retrying) {
    var answer = new CompletableFuture<Response>();
    var lane = lane();
    lane.context.runOnContext(_ -> lane.attempt(request, retrying, FIRST_PAUSE_MILLIS, answer));
    return answer;
  }

  /** A follow-up stays on the loop that it was made on, which saves waking another. */
  private Lane lane() {
    var current = Vertx.currentContext();
    for (var lane : lanes) {
      if (lane.context == current) {
        return lane;
      }
    }
    return lanes.get(ThreadLocalRandom.current().nextInt(lanes.size()));
  }

  private final class Lane {
    private final Context context;
    private final List<Link> links;
    private final Map<String, Link> linksByUrl = new HashMap<>();
    private int turn;
    private int probed;

    Lane(Context context, List<URI> nodes, ApiPaths apiPaths) {
      this.context = context;
      var client = newClient();
      this.links =
          nodes.stream().map(node -> new Link(client, node, apiPaths, access.token())).toList();
      for (int i = 0; i < nodes.size(); i++) {
        linksByUrl.put(nodes.get(i).toString(), links.get(i));
      }
      vertx.setPeriodic(Link.TICK_MILLIS, _ -> links.forEach(Link::tick));
      if (apiPaths == ApiPaths.FERMATA && links.size() > 1) {
        vertx.setPeriodic(PROBE_MILLIS, _ -> probeSome());
      }
    }

    private void probeSome() {
      for (int n = 0; n < Math.min(PROBES_AT_A_TIME, links.size()); n++) {
        probed = (probed + 1) % links.size();
        links.get(probed).probeReadiness();
      }
    }

    Future<Void> useHttp1(int connectionsToANode) {
      var opened = Promise.<Void>promise();
      var unanswered = new AtomicInteger(connectionsToANode * links.size());
      context.runOnContext(
          _ -> {
            var pool =
                vertx.createHttpClient(
                    trusting(new HttpClientOptions()),
                    new PoolOptions().setHttp1MaxSize(connectionsToANode));
            for (var link : links) {
              link.sendThrough(pool);
              for (int i = 0; i < connectionsToANode; i++) {
                link.send(
                    Request.get("/health/live"),
                    _ -> {
                      if (unanswered.decrementAndGet() == 0) {
                        opened.complete();
                      }
                    });
              }
            }
          });
      return opened.future();
    }

    void interleave(Queue<Runnable> senders) {
      context.runOnContext(
          _ -> {
            Stream.generate(senders::poll)
                .limit(SENDERS_AT_A_TIME)
                .filter(Objects::nonNull)
                .forEach(Runnable::run);
            if (!senders.isEmpty()) {
              interleave(senders);
            }
          });
    }

    void attempt(
        Request request, boolean retrying, long pause, CompletableFuture<Response> answer) {
      (pause <= SECOND_PAUSE_MILLIS ? bestLink(request) : nextLink())
          .send(
              request,
              response -> {
                if (Link.isLoss(response)
                    && request.workflow() != null
                    && interrupted.size() < MAX_INTERRUPTED) {
                  interrupted.add(request.workflow());
                }
                if (!response.isUnknown() && !(retrying && response.isOverloaded())) {
                  answer.complete(response);
                } else if (!closed) {
                  // A slowly growing backoff keeps a failover brief, and still limits the rate of
                  // retries.
                  long now = response.isOverloaded() ? MAX_PAUSE_MILLIS : pause;
                  long next = Math.min(now + now / 4, MAX_PAUSE_MILLIS);
                  var again = response.isUnknown() ? request.repeated() : request;
                  vertx.setTimer(now, _ -> attempt(again, true, next, answer));
                }
              });
    }

    private Link bestLink(Request request) {
      var workflow = request.workflow();
      for (var url : workflow == null ? List.<String>of() : homes.replicaUrls(workflow)) {
        var link = linksByUrl.get(url);
        if (link != null && link.isReady()) {
          return link;
        }
      }
      return nextLink();
    }

    /** A node that is ready; failing that, one that answers; failing that, any. */
    private Link nextLink() {
      return next(Link::isReady)
          .or(() -> next(link -> !link.isSuspect()))
          .or(() -> next(_ -> true))
          .orElseThrow();
    }

    private Optional<Link> next(Predicate<Link> suitable) {
      for (int tried = 0; tried < links.size(); tried++) {
        turn = (turn + 1) % links.size();
        if (suitable.test(links.get(turn))) {
          return Optional.of(links.get(turn));
        }
      }
      return Optional.empty();
    }

    private HttpClientAgent newClient() {
      var options =
          new HttpClientOptions()
              .setProtocolVersion(HttpVersion.HTTP_2)
              .setHttp2ClearTextUpgrade(false)
              .setHttp2ConnectionWindowSize(ManyStreams.WINDOW_BYTES)
              .setInitialSettings(
                  new Http2Settings().setInitialWindowSize(ManyStreams.WINDOW_BYTES))
              .setUseAlpn(true);
      return vertx.createHttpClient(trusting(options));
    }

    private HttpClientOptions trusting(HttpClientOptions options) {
      if (access.authority() != null) {
        options.setTrustOptions(new PemTrustOptions().addCertPath(access.authority().toString()));
      }
      return options;
    }
  }
}
