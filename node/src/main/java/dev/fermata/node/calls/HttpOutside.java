package dev.fermata.node.calls;

import dev.fermata.core.port.Outside;
import dev.fermata.node.loop.LaneLoop;
import io.vertx.core.internal.VertxInternal;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Makes one lane's outside calls, on that lane's thread, with a pool for each service. */
public final class HttpOutside implements Outside {
  private static final long SWEEP_MILLIS = 250;

  private record Service(String name, String baseUrl) {}

  private final Dialler dialler;
  private final LaneLoop loop;
  private final ServiceHeaders headers;
  private final int mostSockets;
  private final Map<Service, Pool> pools = new HashMap<>();

  /**
   * Opens nothing until the first call.
   *
   * @param mostSockets for all services together; calls beyond that wait for a connection
   */
  public HttpOutside(VertxInternal vertx, LaneLoop loop, ServiceHeaders headers, int mostSockets) {
    this.dialler = new Dialler(vertx, loop);
    this.loop = loop;
    this.headers = headers;
    this.mostSockets = mostSockets;
  }

  @Override
  public void send(Post post, Consumer<Result> then) {
    var posting = new Posting(post, loop, then);
    Pool pool;
    try {
      pool = pools.computeIfAbsent(new Service(post.service(), post.baseUrl()), this::open);
    } catch (IllegalArgumentException badUrl) {
      posting.fail(String.valueOf(badUrl.getMessage()));
      return;
    }
    pool.send(posting);
  }

  private Pool open(Service service) {
    var target = Target.parse(service.baseUrl());
    var heads = new Heads(target, headers.of(target));
    var pool = new Pool(target, heads, dialler, loop, this::spareSockets);
    sweepLater(service, pool);
    return pool;
  }

  private void sweepLater(Service service, Pool pool) {
    loop.after(
        SWEEP_MILLIS,
        () -> {
          if (pool.sweep()) {
            pools.remove(service);
          } else {
            sweepLater(service, pool);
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
