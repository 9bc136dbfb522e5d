package dev.fermata.node.calls;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.ArrivedAnswers;
import dev.fermata.core.rpc.TokenKeeper.Lender;
import dev.fermata.core.schema.BorrowToken;
import dev.fermata.core.schema.Repeat;
import dev.fermata.core.service.OnceDeeds;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.node.calls.Logins.Login;
import dev.fermata.node.calls.OAuthClient.Sharing;
import dev.fermata.node.loop.LaneLoop;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sends one lane's outside calls, on that lane's thread. Each service has its own connection pool.
 * HTTP/2 services at one address share a pool, so their calls in one turn share a write.
 */
public final class HttpCallTransport implements CallTransport {
  private static final long SWEEP_MILLIS = 250;

  /** Calls of different kinds share no connections. */
  private enum Kind {
    USUAL,
    /** These need new connections, and would close the others' idle ones. */
    ONCE,
    /** These must not wait behind the calls that wait for them. */
    UNBLOCKING;

    static Kind of(Post post) {
      return post.once() ? ONCE : post.http().getUnblocks() ? UNBLOCKING : USUAL;
    }
  }

  private record Service(String name, String baseUrl, Kind kind, boolean needsTunnel) {}

  /** A pool's key: the endpoint, and the service's name, which is empty for a shared pool. */
  private record Owner(Endpoint endpoint, String service, Kind kind) {}

  private record Route(RequestHeaders requestHeaders, ConnectionPool pool, @Nullable Login login) {}

  private final Connector connector;
  private final LaneLoop loop;
  private final Supplier<ServiceCredentials> latest;
  private ServiceCredentials credentials;
  private final Proxies proxies;
  private final SocketBudget sockets;
  private final AnswerGate gate;
  private final Map<Service, Route> routes = new HashMap<>();
  private final Map<Owner, ConnectionPool> pools = new HashMap<>();
  private final Logins logins;
  private final MemoryBudget memory;
  private Lender keeper = Lender.NONE;
  private BooleanSupplier hasPeers = () -> false;

  /** These outlive the pools, since a limit is learnt only by losing calls. */
  private final Map<Target, StreamLimit> streamLimits = new HashMap<>();

  /** For a transport that holds all answers on the heap. */
  public HttpCallTransport(LaneLoop loop, ServiceCredentials credentials, int maxSockets) {
    this(
        loop,
        () -> credentials,
        Proxies.NONE,
        maxSockets,
        new MemoryBudget(Long.MAX_VALUE),
        new Spool(Path.of(""), new AnswerRoom(() -> Long.MAX_VALUE)),
        new ArrivedAnswers());
  }

  /**
   * Opens nothing until the first call.
   *
   * @param maxSockets for all services and lanes together; calls beyond that wait for a connection
   */
  public HttpCallTransport(
      LaneLoop loop,
      Supplier<ServiceCredentials> credentials,
      Proxies proxies,
      int maxSockets,
      MemoryBudget memory,
      Spool spool,
      ArrivedAnswers arrived) {
    this(
        loop,
        credentials,
        proxies,
        new SocketBudget(maxSockets),
        memory,
        spool,
        arrived,
        new Logins());
  }

  private HttpCallTransport(
      LaneLoop loop,
      Supplier<ServiceCredentials> credentials,
      Proxies proxies,
      SocketBudget sockets,
      MemoryBudget memory,
      Spool spool,
      ArrivedAnswers arrived,
      Logins logins) {
    this.logins = logins;
    this.memory = memory;
    this.gate = new AnswerGate(loop, memory, spool, arrived);
    this.connector = new Connector(loop);
    this.loop = loop;
    this.latest = credentials;
    this.credentials = credentials.get();
    this.proxies = proxies;
    this.sockets = sockets;
  }

  /**
   * A transport like this one for another lane of its node, with which it shares access tokens,
   * sockets and the disk's room.
   */
  public HttpCallTransport forLane(LaneLoop other) {
    return new HttpCallTransport(
        other, latest, proxies, sockets, memory, gate.spool.forAnotherLane(), gate.arrived, logins);
  }

  /** Gives the cluster this lane's lender of access tokens, and gets the way to their keeper. */
  public void shareTokens(UnaryOperator<Lender> cluster) {
    keeper = cluster.apply(this::lend);
  }

  /** Tells it how to find out whether its cluster has other nodes. */
  public void watchPeers(BooleanSupplier hasPeers) {
    this.hasPeers = hasPeers;
  }

  private void lend(BorrowToken request, Consumer<ByteString> then) {
    Login login;
    try {
      login =
          routeOf(new Service(request.getService(), request.getBaseUrl(), Kind.USUAL, false))
              .login();
    } catch (IllegalArgumentException badUrl) {
      login = null;
    }
    if (login == null || login.client().sharing() != Sharing.SHARED) {
      then.accept(ByteString.EMPTY);
    } else {
      logins
          .of(login, loop)
          .lend(
              request,
              loop,
              keeperFor(request.getService(), request.getBaseUrl()),
              serverOf(login),
              then);
    }
  }

  private Lender keeperFor(String service, String baseUrl) {
    return (request, then) ->
        keeper.lend(request.toBuilder().setService(service).setBaseUrl(baseUrl).build(), then);
  }

  private CallTransport serverOf(Login login) {
    return (request, then) -> askForToken(login.server(), request, then);
  }

  @Override
  public void send(Post post, Consumer<Result> then) {
    enqueue(post, null, then);
  }

  @Override
  public void repeat(Post post, Repeat why, Consumer<Result> then) {
    enqueue(post, why, then);
  }

  private void enqueue(Post post, @Nullable Repeat repeat, Consumer<Result> then) {
    long decidedAt = loop.millis();
    Route route;
    try {
      route = routeOf(post);
    } catch (IllegalArgumentException badUrl) {
      loop.soon(() -> then.accept(new Broken(String.valueOf(badUrl.getMessage()), true)));
      return;
    }
    var login = route.login();
    if (login == null) {
      route
          .pool()
          .send(new PendingCall(post, repeat, decidedAt, route.requestHeaders(), loop, gate, then));
      return;
    }
    if (login.client().sharing() == Sharing.UNSAID && hasPeers.getAsBoolean()) {
      // The node's seeds named no other node, so its start could not refuse this line.
      var why = "no access token: the line for " + login.client() + " " + OAuthClient.SAY_SHARING;
      loop.soon(() -> then.accept(new Broken(why, true)));
      return;
    }
    var source = logins.of(login, loop);
    boolean isTrial = post.http().getNeedsNewToken() && source.prepareRetry(post.call());
    source.authorize(
        loop,
        keeperFor(post.service(), post.baseUrl()),
        serverOf(login),
        token -> {
          // The pool may have been closed as idle while the token was being fetched.
          var open = routeOf(post);
          var pendingCall =
              new PendingCall(
                  post,
                  repeat,
                  decidedAt,
                  open.requestHeaders(),
                  loop,
                  gate,
                  result -> source.observe(token, post, isTrial, result, then));
          pendingCall.accessToken = token;
          open.pool().send(pendingCall);
        },
        why -> loop.soon(() -> then.accept(new Broken("no access token: " + why, true))));
  }

  private Route routeOf(Post post) {
    boolean needsTunnel = post.once() && OnceDeeds.isRepeatable(post.method());
    return routeOf(new Service(post.service(), post.baseUrl(), Kind.of(post), needsTunnel));
  }

  private Route routeOf(Service service) {
    if (credentials != latest.get()) {
      credentials = latest.get();
      routes.clear();
      logins.keepOnly(credentials);
    }
    return routes.computeIfAbsent(service, this::routeTo);
  }

  private void askForToken(Endpoint endpoint, Post post, Consumer<Result> then) {
    var pool = pools.computeIfAbsent(new Owner(endpoint, "", Kind.USUAL), this::open);
    pool.send(
        new PendingCall(
            post,
            null,
            loop.millis(),
            new RequestHeaders(endpoint.origin(), List.of(), null, endpoint.forwarder()),
            loop,
            gate,
            then));
  }

  private Route routeTo(Service service) {
    var target = Target.parse(service.baseUrl());
    var usable = credentials.usableBy(Namespace.of(service.name()));
    var endpoint = endpointOf(target, service.needsTunnel(), usable);
    var pool = pools.computeIfAbsent(ownerOf(service, target, endpoint), this::open);
    return new Route(
        new RequestHeaders(
            target, usable.of(target), usable.closest(Signer.class, target), endpoint.forwarder()),
        pool,
        loginOf(usable.closest(OAuthClient.class, target), usable));
  }

  private static Owner ownerOf(Service service, Target target, Endpoint endpoint) {
    if (service.kind() != Kind.ONCE) {
      return new Owner(endpoint, target.multiplexed() ? "" : service.name(), service.kind());
    }
    return target.multiplexed() && target.believed()
        ? new Owner(endpoint, "", Kind.USUAL)
        : new Owner(endpoint.forOneCall(), service.name(), Kind.ONCE);
  }

  private @Nullable Login loginOf(@Nullable OAuthClient client, ServiceCredentials usable) {
    return client == null ? null : new Login(client, endpointOf(client.server(), false, usable));
  }

  private Endpoint endpointOf(Target target, boolean needsTunnel, ServiceCredentials usable) {
    var proxy = proxies.of(target);
    boolean forwarded = proxy != null && !needsTunnel && !target.secure() && !target.multiplexed();
    return new Endpoint(
        target.origin(), proxy, forwarded, usable.closest(ServiceTls.class, target), false);
  }

  private ConnectionPool open(Owner owner) {
    var pool =
        new ConnectionPool(
            owner.endpoint(),
            connector,
            loop,
            sockets,
            streamLimits.computeIfAbsent(owner.endpoint().origin(), _ -> new StreamLimit()));
    sweepLater(owner, pool);
    return pool;
  }

  private void sweepLater(Owner owner, ConnectionPool pool) {
    loop.after(
        SWEEP_MILLIS,
        () -> {
          if (pool.sweep(loop.millis())) {
            pools.remove(owner);
            routes.values().removeIf(route -> route.pool() == pool);
          } else {
            sweepLater(owner, pool);
          }
        });
  }
}
