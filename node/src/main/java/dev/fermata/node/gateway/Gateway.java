package dev.fermata.node.gateway;

import static java.util.stream.Collectors.joining;

import dev.fermata.core.desk.Desk;
import dev.fermata.core.inspect.Inspector;
import dev.fermata.core.lane.Admin;
import dev.fermata.node.loop.Flushes;
import dev.fermata.node.loop.LaneLoop;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.vertx.core.Future;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.util.ArrayList;
import java.util.List;

/**
 * One lane's share of the HTTP port. A connection stays on the lane that it was dealt to, so a
 * request is read, routed and answered on one thread.
 */
public final class Gateway {
  private static final int MOST_STREAMS = 200_000;
  private static final int MOST_OPEN_REQUESTS = 250_000;
  private static final int WINDOW_BYTES = 16 << 20;
  private static final int IDLE_SECONDS = 600;

  private final LaneLoop loop;
  private final Door door;
  private final Meters meters;
  private final Intake intake = new Intake();
  private final List<Route> routes = new ArrayList<>();
  private int spareSockets;
  private int openRequests;

  /**
   * Must be made on the loop's thread.
   *
   * @param mostSockets connections beyond this are closed, so that the disk keeps its descriptors
   */
  public Gateway(
      LaneLoop loop,
      Door door,
      Desk desk,
      Admin admin,
      Inspector inspector,
      Meters meters,
      int mostSockets) {
    this.loop = loop;
    this.door = door;
    this.meters = meters;
    this.spareSockets = mostSockets;
    routes.addAll(new DeskRoutes(desk).routes());
    routes.addAll(new AdminRoutes(admin).routes());
    var backRoom = new BackRoom(loop);
    routes.addAll(new InspectRoutes(inspector, backRoom).routes());
    routes.addAll(new ConsoleRoutes(backRoom).routes());
    routes.add(meters.route(loop));
  }

  public Future<HttpServer> listen(String host, int port) {
    var options =
        new HttpServerOptions()
            .setAcceptBacklog(4_096)
            .setIdleTimeout(IDLE_SECONDS)
            .setMaxInitialLineLength(16 << 10)
            .setMaxChunkSize(64 << 10)
            .setUseSemicolonAsQueryParamDelimiter(false)
            // Without these, Vert.x puts WebSocket handlers in the way of every request.
            .setPerFrameWebSocketCompressionSupported(false)
            .setPerMessageWebSocketCompressionSupported(false)
            .setInitialSettings(new Http2Settings().setMaxConcurrentStreams(MOST_STREAMS))
            .setHttp2ConnectionWindowSize(WINDOW_BYTES)
            // A client may give up all of its waits at once.
            .setHttp2RstFloodMaxRstFramePerWindow(MOST_STREAMS);
    if (door instanceof Door.Locked(var security)) {
      security.secure(options);
    }
    return loop.context()
        .owner()
        .createHttpServer(options)
        .connectionHandler(this::admit)
        .exceptionHandler(_ -> {})
        .invalidRequestHandler(Gateway::refuseMalformed)
        .requestHandler(this::route)
        .listen(port, host);
  }

  private void admit(HttpConnection connection) {
    connection.exceptionHandler(_ -> {}).closeHandler(_ -> spareSockets++);
    if (--spareSockets < 0) {
      var _ = connection.close();
    } else {
      Flushes.gatherOn(connection);
    }
  }

  private void route(HttpServerRequest request) {
    var path = String.valueOf(request.path());
    for (var route : routes) {
      if (route.method().equals(request.method()) && route.matches(path)) {
        begin(request, route);
        return;
      }
    }
    refuseUnrouted(request, path);
  }

  private void begin(HttpServerRequest request, Route route) {
    long since = System.nanoTime();
    var exchange =
        new Exchange(
            request,
            status -> {
              openRequests--;
              meters.answered(route, status, System.nanoTime() - since);
            });
    openRequests++;
    var objection = Porter.objection(door, request, route.role());
    if (objection != null) {
      exchange.refuse(objection);
    } else if (openRequests > MOST_OPEN_REQUESTS) {
      exchange.refuse(new Problem(429, "This node holds too many open requests."));
    } else {
      intake.gather(request, route, exchange);
    }
  }

  private void refuseUnrouted(HttpServerRequest request, String path) {
    var allowed =
        routes.stream()
            .filter(route -> route.matches(path))
            .map(route -> route.method().name())
            .collect(joining(", "));
    if (allowed.isEmpty()) {
      refuse(request, new Problem(404, "There is nothing at this path."));
    } else {
      request.response().putHeader(HttpHeaders.ALLOW, allowed);
      refuse(request, new Problem(405, "This path takes only " + allowed + "."));
    }
  }

  private static void refuseMalformed(HttpServerRequest request) {
    request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
    refuse(
        request,
        switch (request.decoderResult().cause()) {
          case TooLongHttpLineException _ -> new Problem(414, "The request line is too long.");
          case TooLongHttpHeaderException _ -> new Problem(431, "The headers are too long.");
          case null, default -> new Problem(400, "This is not a valid HTTP request.");
        });
    var _ = request.connection().close();
  }

  private static void refuse(HttpServerRequest request, Problem problem) {
    new Exchange(request, _ -> {}).refuse(problem);
  }
}
