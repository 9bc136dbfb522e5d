package dev.fermata.node.calls;

import dev.fermata.core.port.Outside;
import dev.fermata.node.loop.LaneLoop;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpVersion;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Makes one lane's outside calls, on that lane's thread, with a pool for each service. */
public final class HttpOutside implements Outside {
  private static final long SWEEP_MILLIS = 250;
  private static final int CONNECT_MILLIS = 10_000;

  private record Service(String name, String baseUrl) {}

  private final Vertx vertx;
  private final LaneLoop loop;
  private final ServiceHeaders headers;
  private final int mostSockets;
  private final Map<Service, Pool> pools = new HashMap<>();
  private final Map<HttpVersion, HttpClientAgent> clients = new HashMap<>();

  /**
   * Opens nothing until the first call.
   *
   * @param mostSockets for all services together; calls beyond that wait for a connection
   */
  public HttpOutside(Vertx vertx, LaneLoop loop, ServiceHeaders headers, int mostSockets) {
    this.vertx = vertx;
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
    var version = target.multiplexed() ? HttpVersion.HTTP_2 : HttpVersion.HTTP_1_1;
    var client = clients.computeIfAbsent(version, this::client);
    var pool = new Pool(target, headers.of(target), client, loop, this::spareSockets);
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

  private HttpClientAgent client(HttpVersion version) {
    return vertx.createHttpClient(
        new HttpClientOptions()
            .setProtocolVersion(version)
            .setUseAlpn(version == HttpVersion.HTTP_2)
            .setHttp2ClearTextUpgrade(false)
            .setMaxChunkSize(64 << 10)
            .setTcpKeepAlive(true)
            .setConnectTimeout(CONNECT_MILLIS));
  }

  private int spareSockets() {
    int spare = mostSockets;
    for (var pool : pools.values()) {
      spare -= pool.sockets();
    }
    return spare;
  }
}
