package dev.fermata.node.calls;

import dev.fermata.node.loop.Flushes;
import dev.fermata.node.loop.LaneLoop;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.RequestOptions;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One lane's connections to one service. The line that was used last is used next, so that the
 * others fall idle and go.
 */
final class Pool {
  private static final int MOST_WAITING = 100_000;

  /** More than this at once would overflow the backlog of a small server. */
  private static final int MOST_CONNECTING = 32;

  private final Target target;
  private final List<ServiceHeaders.Header> credentials;
  private final HttpClientAgent client;
  private final LaneLoop loop;
  private final IntSupplier spareSockets;
  private final Deque<Exchange> waiting = new ArrayDeque<>();
  private final Set<Line> lines = new HashSet<>();
  private final SequencedSet<Line> withRoom = new LinkedHashSet<>();
  private int connecting;

  Pool(
      Target target,
      List<ServiceHeaders.Header> credentials,
      HttpClientAgent client,
      LaneLoop loop,
      IntSupplier spareSockets) {
    this.target = target;
    this.credentials = credentials;
    this.client = client;
    this.loop = loop;
    this.spareSockets = spareSockets;
  }

  int sockets() {
    return lines.size() + connecting;
  }

  void send(Exchange exchange) {
    if (waiting.size() >= MOST_WAITING) {
      exchange.fail("too many calls wait for a connection to " + target.host());
      return;
    }
    waiting.add(exchange);
    dispatch();
  }

  private void dispatch() {
    while (!waiting.isEmpty() && !withRoom.isEmpty()) {
      var line = withRoom.getLast();
      if (line.isDone(loop.millis())) {
        hangUp(line);
      } else if (line.hasRoom()) {
        begin(waiting.remove(), line);
      } else {
        withRoom.remove(line);
      }
    }
    int wanted = Math.min(waiting.size(), target.multiplexed() ? 1 : MOST_CONNECTING) - connecting;
    // Taking no more than it leaves, a service that hangs cannot starve the others of sockets.
    for (; wanted > 0 && sockets() < spareSockets.getAsInt(); wanted--) {
      connect();
    }
  }

  private void connect() {
    connecting++;
    var options =
        new HttpConnectOptions()
            .setHost(target.host())
            .setPort(target.port())
            .setSsl(target.secure());
    client.connect(options).onComplete(this::connected, this::refused);
  }

  private void connected(HttpClientConnection connection) {
    connecting--;
    var line = new Line(connection, loop.millis());
    connection.exceptionHandler(_ -> line.broke());
    if (connection.protocolVersion() == HttpVersion.HTTP_2) {
      connection.goAwayHandler(_ -> line.spend());
    }
    connection.closeHandler(_ -> forget(line));
    Flushes.gatherOn(connection);
    lines.add(line);
    withRoom.add(line);
    dispatch();
  }

  /** Each failure costs one call, so a service that is down empties the queue at its own pace. */
  private void refused(Throwable failure) {
    connecting--;
    var exchange = waiting.poll();
    if (exchange != null) {
      exchange.fail("could not connect: " + failure.getMessage());
    }
    loop.soon(this::dispatch);
  }

  private void begin(Exchange exchange, Line line) {
    line.exchanges.add(exchange);
    var options =
        new RequestOptions()
            .setMethod(HttpMethod.POST)
            .setURI(target.pathOf(exchange.post.operation()));
    for (var header : credentials) {
      options.addHeader(header.name(), header.value());
    }
    line.connection
        .request(options)
        .onComplete(
            request -> exchange.send(request, response -> end(exchange, line, response)),
            failure -> {
              line.spend();
              exchange.fail(String.valueOf(failure.getMessage()));
              end(exchange, line, null);
            });
  }

  private void end(Exchange exchange, Line line, @Nullable HttpClientResponse response) {
    if (!line.exchanges.remove(exchange)) {
      return;
    }
    if (response == null) {
      line.broke();
    } else {
      line.answered(response, loop.millis());
    }
    if (line.isDone(loop.millis())) {
      hangUp(line);
    } else if (line.hasRoom()) {
      withRoom.addLast(line);
    }
    if (!waiting.isEmpty()) {
      // Not at once: Vert.x has yet to finish with the response that has just ended.
      loop.soon(this::dispatch);
    }
  }

  private void hangUp(Line line) {
    forget(line);
    var _ = line.connection.close();
  }

  private void forget(Line line) {
    line.spend();
    lines.remove(line);
    withRoom.remove(line);
    line.exchanges.forEach(exchange -> exchange.fail("the connection was closed"));
  }

  /** Gives up on what is overdue and closes what is idle. Says whether nothing is left. */
  boolean sweep() {
    long now = loop.millis();
    waiting.removeIf(exchange -> exchange.expire(now));
    for (var line : List.copyOf(lines)) {
      for (var exchange : List.copyOf(line.exchanges)) {
        if (exchange.expire(now)) {
          end(exchange, line, null);
        }
      }
      if (line.isDone(now)) {
        hangUp(line);
      }
    }
    dispatch();
    return sockets() == 0 && waiting.isEmpty();
  }
}
