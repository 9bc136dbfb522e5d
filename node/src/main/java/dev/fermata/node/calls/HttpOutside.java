package dev.fermata.node.calls;

import dev.fermata.core.port.Outside;
import dev.fermata.node.loop.LaneLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes one lane's outside calls, on that lane's thread. Each service has a pool of its own, but
 * those that speak HTTP/2 at one address share one, and so a turn's calls to them share a write.
 */
public final class HttpOutside implements Outside {
  private static final long SWEEP_MILLIS = 250;

  private record Service(String name, String baseUrl) {}

  /** Whose pool it is: a target without its path, and the service unless it is shared. */
  private record Owner(Target origin, String service) {}

  private record Way(Heads heads, Pool pool, @Nullable OAuthClient client) {}

  private final Dialler dialler;
  private final LaneLoop loop;
  private final ServiceHeaders headers;
  private final int mostSockets;
  private final Map<Service, Way> ways = new HashMap<>();
  private final Map<Owner, Pool> pools = new HashMap<>();
  private final Map<OAuthClient, AccessTokens> tokens = new HashMap<>();

  /**
   * Opens nothing until the first call.
   *
   * @param mostSockets for all services together; calls beyond that wait for a connection
   */
  public HttpOutside(LaneLoop loop, ServiceHeaders headers, int mostSockets) {
    this.dialler = new Dialler(loop);
    this.loop = loop;
    this.headers = headers;
    this.mostSockets = mostSockets;
  }

  @Override
  public void send(Post post, Consumer<Result> then) {
    enqueue(post, false, then);
  }

  @Override
  public void repeat(Post post, Consumer<Result> then) {
    enqueue(post, true, then);
  }

  private void enqueue(Post post, boolean repeat, Consumer<Result> then) {
    Way way;
    try {
      way = ways.computeIfAbsent(new Service(post.service(), post.baseUrl()), this::wayTo);
    } catch (IllegalArgumentException badUrl) {
      loop.soon(() -> then.accept(new Broken(String.valueOf(badUrl.getMessage()), true)));
      return;
    }
    var client = way.client();
    if (client == null) {
      way.pool().send(new Posting(post, repeat, way.heads(), loop, then));
      return;
    }
    var source =
        tokens.computeIfAbsent(client, _ -> new AccessTokens(client, loop, this::askForToken));
    source.authorize(
        token -> {
          // The pool may have been closed as idle while the token was being fetched.
          var open = ways.computeIfAbsent(new Service(post.service(), post.baseUrl()), this::wayTo);
          var posting =
              new Posting(
                  post, repeat, open.heads(), loop, result -> source.observe(token, result, then));
          posting.accessToken = token;
          open.pool().send(posting);
        },
        why -> loop.soon(() -> then.accept(new Broken("no access token: " + why, true))));
  }

  private void askForToken(Post post, Consumer<Result> then) {
    var target = Target.parse(post.baseUrl());
    var pool = pools.computeIfAbsent(new Owner(target.origin(), ""), this::open);
    pool.send(new Posting(post, false, new Heads(target, List.of()), loop, then));
  }

  private Way wayTo(Service service) {
    var target = Target.parse(service.baseUrl());
    var owner = new Owner(target.origin(), target.multiplexed() ? "" : service.name());
    var pool = pools.computeIfAbsent(owner, this::open);
    return new Way(new Heads(target, headers.of(target)), pool, headers.clientOf(target));
  }

  private Pool open(Owner owner) {
    var pool = new Pool(owner.origin(), dialler, loop, this::spareSockets);
    sweepLater(owner, pool);
    return pool;
  }

  private void sweepLater(Owner owner, Pool pool) {
    loop.after(
        SWEEP_MILLIS,
        () -> {
          if (pool.sweep()) {
            pools.remove(owner);
            ways.values().removeIf(way -> way.pool() == pool);
          } else {
            sweepLater(owner, pool);
          }
        });
  }

  private int spareSockets() {
    int spare = mostSockets;
    for (var pool : pools.values()) {
      spare -= pool.sockets();
    }
    return spare;
  }
}
