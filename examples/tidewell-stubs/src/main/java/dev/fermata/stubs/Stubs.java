package dev.fermata.stubs;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.fermata.http.ConnectionLoop;
import dev.fermata.http.Port;
import dev.fermata.http.Request;
import dev.fermata.http.Server;
import dev.fermata.stubs.http.AnyNode;
import dev.fermata.stubs.http.ApiPaths;
import dev.fermata.stubs.http.NodeAccess;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.internal.VertxInternal;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All four services behind one port, over HTTP/1.1 and HTTP/2. They are steered by this class's
 * methods or, from another process, by these requests:
 *
 * <pre>
 * PUT  /behaviour/SERVICE   a {@link Behaviour} as JSON
 * POST /release             posts every held answer
 * GET  /counts              requests by service, repeats, and the answers held and owed
 * GET  /counts/KEY          the requests with this idempotency key
 * GET  /clock               the time on the stubs' {@link Clock}
 * </pre>
 */
public final class Stubs implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int MAX_SOCKETS = 100_000;

  private final VertxInternal vertx;
  private final Callbacks callbacks;
  private final StubListener stubListener;
  private final RequestCounts requestCounts = new RequestCounts();
  private final Map<String, StubService> stubServices = new HashMap<>();
  private final String host;
  private final int loops;
  private volatile int port;
  private volatile @Nullable StubWorkers workers;

  private Stubs(
      String host,
      int loops,
      List<URI> nodes,
      ApiPaths apiPaths,
      NodeAccess access,
      StubListener stubListener) {
    this.host = host;
    this.loops = loops;
    this.stubListener = stubListener;
    this.vertx =
        (VertxInternal)
            Vertx.vertx(new VertxOptions().setEventLoopPoolSize(loops).setUseDaemonThread(true));
    this.callbacks =
        new Callbacks(new AnyNode(vertx, loops, nodes, apiPaths, access), stubListener);
    for (var service : Service.values()) {
      stubServices.put(
          path(service),
          new StubService(service, HttpBehaviour.STANDARD, callbacks, requestCounts, stubListener));
    }
  }

  /**
   * Returns once the stubs listen.
   *
   * @param port 0 for any free one
   * @param nodes where to post the answers that go by callback
   */
  public static Stubs start(
      String host,
      int port,
      int loops,
      List<URI> nodes,
      NodeAccess access,
      StubListener stubListener) {
    return start(host, port, loops, nodes, ApiPaths.FERMATA, access, stubListener);
  }

  /** Starts stubs whose callbacks go to another system than Fermata. */
  public static Stubs start(
      String host,
      int port,
      int loops,
      List<URI> nodes,
      ApiPaths apiPaths,
      NodeAccess access,
      StubListener stubListener) {
    var stubs = new Stubs(host, loops, nodes, apiPaths, access, stubListener);
    try {
      stubs.listen(port);
      return stubs;
    } catch (IOException e) {
      stubs.close();
      throw new IllegalStateException(
          "The stubs cannot listen on %s:%d (%s). Choose another address."
              .formatted(host, port, e.getMessage()),
          e);
    }
  }

  /** Where each service is, as a deploy wants to be told, for stubs at this URL. */
  public static Map<String, String> services(URI stubs) {
    var services = new LinkedHashMap<String, String>();
    for (var service : Service.values()) {
      services.put(service.label(), stubs.resolve("/" + service.label()).toString());
    }
    return services;
  }

  public URI url() {
    return URI.create("http://" + host + ":" + port);
  }

  /** From now on, claims the calls of all four services. They must be deployed as pulled. */
  public void pullFrom(List<URI> nodes, NodeAccess access) {
    var started =
        new StubWorkers(new AnyNode(vertx, loops, nodes, ApiPaths.FERMATA, access), stubListener);
    workers = started;
    for (var service : Service.values()) {
      started.serve(service, Objects.requireNonNull(stubServices.get(path(service))));
    }
  }

  /** Posts each answer to the node that leads its home, and not to any node. */
  public void preferHomes() {
    callbacks.preferHomes();
  }

  /** Whether an answer for this workflow had to be posted again because its connection was lost. */
  public boolean lostConnectionFor(String workflow) {
    return callbacks.lostConnectionFor(workflow);
  }

  /** See {@link AnyNode#leaveSilentNodesPromptly}. */
  public void leaveSilentNodesPromptly() {
    callbacks.leaveSilentNodesPromptly();
  }

  /** From now on, posts its answers over this many connections of HTTP/1.1. */
  public void useHttp1(int connections) {
    callbacks.useHttp1(connections);
  }

  /** Keeps at most so many released answers in flight. Answers that fall due pass the others. */
  public void limitReleased(int inFlight) {
    callbacks.limitReleased(inFlight);
  }

  public void behave(Service service, Behaviour behaviour) {
    Objects.requireNonNull(stubServices.get(path(service))).behave(behaviour);
  }

  /**
   * Opens a second supplier service on a port of its own, with TLS, and returns its base URL.
   *
   * @param connections how many it keeps open. It closes any further one at once
   */
  public URI openSupplier(
      Behaviour behaviour, HttpBehaviour httpBehaviour, Supplier<SslHandler> tls, int connections)
      throws IOException {
    var stubService =
        new StubService(Service.SUPPLIER, httpBehaviour, callbacks, requestCounts, stubListener);
    stubService.behave(behaviour);
    var servers = new ArrayList<Server>();
    while (servers.size() < loops) {
      var loop = vertx.nettyEventLoopGroup().next();
      var limits = Server.Limits.lenient(Math.ceilDiv(connections, loops));
      servers.add(
          new Server(
              ConnectionLoop.on(loop),
              new RequestAggregator(loop, stubService::serve),
              tls,
              limits));
    }
    var address =
        Port.open(vertx.acceptorEventLoopGroup().next(), new InetSocketAddress(host, 0), servers);
    return URI.create("https://" + host + ":" + address.getPort() + "/supplier");
  }

  /** Posts these of the held answers, all at once, and returns how many there are. */
  public int release(Predicate<ReceivedCall> which) {
    return callbacks.release(which);
  }

  public int held() {
    return callbacks.held();
  }

  /** The answers, held ones included, that the cluster has neither recorded nor refused yet. */
  public int owed() {
    return callbacks.owed();
  }

  /** Those of them that were held, and have been released. */
  public int releasedAndOwed() {
    return callbacks.releasedAndOwed();
  }

  public RequestCounts requestCounts() {
    return requestCounts;
  }

  @Override
  public void close() {
    Optional.ofNullable(workers).ifPresent(StubWorkers::close);
    callbacks.close();
    vertx.close().await();
  }

  private static String path(Service service) {
    return "/" + service.label() + "/" + service.operation();
  }

  private void listen(int wanted) throws IOException {
    var servers = new ArrayList<Server>();
    while (servers.size() < loops) {
      var loop = vertx.nettyEventLoopGroup().next();
      servers.add(
          new Server(
              ConnectionLoop.on(loop),
              new RequestAggregator(loop, this::route),
              null,
              Server.Limits.lenient(MAX_SOCKETS)));
    }
    port =
        Port.open(
                vertx.acceptorEventLoopGroup().next(), new InetSocketAddress(host, wanted), servers)
            .getPort();
  }

  private void route(Request request, byte[] body, EventLoop loop) throws IOException {
    var stubService = stubServices.get(request.target());
    if (stubService != null) {
      stubService.serve(request, body, loop);
    } else {
      RequestAggregator.respond(request, 200, JSON.writeValueAsString(steer(request, body)));
    }
  }

  private Object steer(Request request, byte[] body) throws IOException {
    var parts = request.target().split("/", 3);
    var rest = parts.length > 2 ? parts[2] : "";
    return switch (request.method() + " " + (parts.length > 1 ? parts[1] : "")) {
      case "GET clock" -> Clock.LOCAL.now();
      case "GET counts" -> rest.isEmpty() ? counts() : requestCounts.requests(rest);
      case "POST release" -> release(_ -> true);
      case "PUT behaviour" -> {
        var service =
            Service.labelled(rest).orElseThrow(() -> new IOException("No such service: " + rest));
        var behaviour = JSON.readValue(body, Behaviour.class);
        behave(service, behaviour);
        yield behaviour;
      }
      default -> throw new IOException("The stubs have no " + request.target());
    };
  }

  private Map<String, Long> counts() {
    var counts = new LinkedHashMap<String, Long>();
    for (var service : Service.values()) {
      counts.put(service.label(), requestCounts.requests(service));
    }
    counts.put("repeats", requestCounts.repeats());
    counts.put("held", (long) held());
    counts.put("owed", (long) owed());
    return counts;
  }
}
