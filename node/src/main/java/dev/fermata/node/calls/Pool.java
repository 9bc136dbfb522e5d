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
  private final Deque<Posting> waiting = new ArrayDeque<>();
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

  void send(Posting posting) {
    if (waiting.size() >= MOST_WAITING) {
      posting.fail("too many calls wait for a connection to " + target.host());
      return;
    }
    waiting.add(posting);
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
    var posting = waiting.poll();
    if (posting != null) {
      posting.fail("could not connect: " + failure.getMessage());
    }
    loop.soon(this::dispatch);
  }

  private void begin(Posting posting, Line line) {
    line.postings.add(posting);
    var options =
        new RequestOptions()
            .setMethod(HttpMethod.POST)
            .setURI(target.pathOf(posting.post.operation()));
    for (var header : credentials) {
      options.addHeader(header.name(), header.value());
    }
    line.connection
        .request(options)
        .onComplete(
            request -> posting.send(request, response -> end(posting, line, response)),
            failure -> {
              line.spend();
              posting.fail(String.valueOf(failure.getMessage()));
              end(posting, line, null);
            });
  }

  private void end(Posting posting, Line line, @Nullable HttpClientResponse response) {
    if (!line.postings.remove(posting)) {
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
    line.postings.forEach(posting -> posting.fail("the connection was closed"));
  }

  /** Gives up on what is overdue and closes what is idle. Says whether nothing is left. */
  boolean sweep() {
    long now = loop.millis();
    waiting.removeIf(posting -> posting.expire(now));
    for (var line : List.copyOf(lines)) {
      for (var posting : List.copyOf(line.postings)) {
        if (posting.expire(now)) {
          end(posting, line, null);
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
