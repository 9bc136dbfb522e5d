package dev.fermata.node.calls;

import dev.fermata.core.port.CallTransport;
import dev.fermata.node.loop.LaneLoop;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * One lane's connections to one address. The most recently used connection is used next, so that
 * the others become idle and are closed.
 */
final class ConnectionPool implements Connector.Listener, ServiceConnection.Owner {
  private static final int MAX_WAITING = 100_000;

  private static final int FIRST_CONNECTING = 4;
  private static final int MAX_CONNECTING = 32;

  private final Endpoint endpoint;
  private final Connector connector;
  private final LaneLoop loop;
  private final SocketBudget socketBudget;
  private final StreamLimit streamLimit;
  private final RoomQueue withoutRoom;
  private final Deque<PendingCall> waiting = new ArrayDeque<>();

  /** Repeated calls. They are sent first, since behind a long queue they would always go stale. */
  private final Deque<PendingCall> repeats = new ArrayDeque<>();

  private final Set<ServiceConnection> connections = new HashSet<>();
  private final SequencedSet<ServiceConnection> withRoom = new LinkedHashSet<>();

  /**
   * Connections that have not yet had room for a call, as the server's HTTP/2 settings have not
   * come or allow none, or a knock is unanswered. They count as connecting, and as refused if they
   * close.
   */
  private final Set<ServiceConnection> unready = new HashSet<>();

  /** Whether the last connection spoke HTTP/2. A server may choose HTTP/1.1 in its place. */
  private boolean multiplexed;

  /**
   * Exclusive HTTP/2 connections whose calls have left before the server has said anything. They
   * count as connecting, so a server that accepts none is sent only a few.
   */
  private final Set<ServiceConnection> ungreeted = new HashSet<>();

  /** Whether the server is known to be there, and to take a request with a connection's preface. */
  private boolean takesEarlyRequests;

  private boolean lacksHttp1;
  private int dialling;
  private boolean needsSuccessor;
  private boolean dispatchIsDue;

  ConnectionPool(
      Endpoint endpoint,
      Connector connector,
      LaneLoop loop,
      SocketBudget socketBudget,
      StreamLimit streamLimit) {
    this.streamLimit = streamLimit;
    this.endpoint = endpoint;
    this.multiplexed =
        endpoint.origin().multiplexed() && !(endpoint.exclusive() && endpoint.origin().secure());
    this.connector = connector;
    this.loop = loop;
    this.socketBudget = socketBudget;
    this.withoutRoom = new RoomQueue(loop, this::awaitConnection);
  }

  int sockets() {
    return connections.size() + dialling;
  }

  private int backlog() {
    return waiting.size() + repeats.size();
  }

  void send(PendingCall pendingCall) {
    if (backlog() + withoutRoom.size() < MAX_WAITING) {
      withoutRoom.add(pendingCall);
    } else {
      // Its home offers a stale call again at once, so without a pause it would spin.
      loop.after(CallTransport.FRESH_MILLIS, pendingCall::failAsStale);
    }
  }

  private void awaitConnection(PendingCall pendingCall) {
    (pendingCall.repeat != null ? repeats : waiting).add(pendingCall);
    dispatchSoon();
  }

  private void dispatch() {
    while (backlog() > 0 && !withRoom.isEmpty()) {
      var connection = withRoom.getLast();
      if (connection.isDone()) {
        hangUp(connection);
      } else if (connection.hasRoom()) {
        sendNext(connection);
      } else {
        withRoom.remove(connection);
      }
    }
    int connecting = dialling + unready.size() + ungreeted.size();
    int wanted = Math.min(backlog() + (needsSuccessor ? 1 : 0), mayConnectAtOnce()) - connecting;
    needsSuccessor = false;
    for (; wanted > 0 && socketBudget.hasOneFor(this); wanted--) {
      dialling++;
      socketBudget.take();
      connector.dial(endpoint, this);
    }
  }

  /**
   * Handshakes that overlap may all find room in a listen queue that has room for one. The others
   * then look connected, and are forgotten unless they get a place within a minute or two. So a
   * pool at most doubles.
   */
  private int mayConnectAtOnce() {
    return multiplexed && !takesEarlyRequests
        ? 1
        : Math.clamp(connections.size(), FIRST_CONNECTING, MAX_CONNECTING);
  }

  /**
   * Sends the next call, or fails it if it is stale. A stale call is dropped only here, when a
   * connection has room. Until then it keeps the pool connecting and costs no log entries, and if
   * the home repeats the call again, a connection is already open.
   */
  private void sendNext(ServiceConnection connection) {
    var queue = repeats.isEmpty() ? waiting : repeats;
    var pendingCall = queue.remove();
    try {
      if (pendingCall.isStale()) {
        pendingCall.failAsStale();
      } else if (connection.getReadyFor(pendingCall)) {
        unready.remove(connection);
        pendingCall.markSent();
        connection.send(pendingCall);
        needsSuccessor |= connection.asksForSuccessor();
      } else {
        queue.addFirst(pendingCall);
        var _ = connection.isSpent() ? unready.remove(connection) : unready.add(connection);
      }
    } catch (IllegalArgumentException e) {
      pendingCall.failAsMalformed(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Dispatches among the writes that end the turn. So no task runs between the check that a call is
   * still fresh and its write, and the rest of the current read may yet close a connection.
   */
  private void dispatchSoon() {
    if (backlog() > 0 && !dispatchIsDue) {
      dispatchIsDue = true;
      loop.last(
          () -> {
            dispatchIsDue = false;
            dispatch();
          });
    }
  }

  @Override
  public void connected(Channel channel, boolean multiplexed) {
    dialling--;
    this.multiplexed = multiplexed;
    lacksHttp1 &= multiplexed;
    var connection =
        multiplexed
            ? new Http2Connection(loop, this, streamLimit, endpoint.exclusive())
            : new Http1Connection(channel, loop, this);
    connections.add(connection);
    unready.add(connection);
    channel.pipeline().addLast(connection);
    if (takesEarlyRequests && connection instanceof Http2Connection exclusive) {
      ungreeted.add(exclusive);
      exclusive.offerFirstWrite(this::dispatch);
    }
  }

  @Override
  public void greeted(ServiceConnection connection, boolean takesEarlyRequests) {
    this.takesEarlyRequests = takesEarlyRequests;
    ungreeted.remove(connection);
    if (takesEarlyRequests) {
      unready.remove(connection);
    }
  }

  /** After a TLS handshake for HTTP/2, a server may go away before the first request has come. */
  @Override
  public boolean prefersHttp1() {
    return endpoint.exclusive() && !lacksHttp1;
  }

  @Override
  public void declinedHttp1() {
    lacksHttp1 = true;
  }

  @Override
  public void refused(String why) {
    dialling--;
    socketBudget.giveBack();
    takesEarlyRequests = false;
    failOne(why);
  }

  /** Fails one call for each failed connection attempt, so an outage drains the queue gradually. */
  private void failOne(String why) {
    var pendingCall = (waiting.isEmpty() ? repeats : waiting).poll();
    if (pendingCall != null) {
      // Netty's message begins with the system call and its error number, which are left out.
      var way = endpoint.proxy() == null ? "" : " through the proxy " + endpoint.proxy();
      pendingCall.fail(
          "could not connect"
              + way
              + ": "
              + why.replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", ""));
    }
    dispatchSoon();
  }

  @Override
  public void changed(ServiceConnection connection) {
    if (connection.hasRoom()) {
      if (unready.contains(connection)) {
        // The rest of the current read may take that room away again.
        loop.soon(() -> unready.removeIf(ServiceConnection::hasRoom));
      }
      withRoom.addLast(connection);
    } else if (connection.isDone()) {
      hangUp(connection);
    }
    dispatchSoon();
  }

  @Override
  public void closed(ServiceConnection connection, String why) {
    if (connections.remove(connection)) {
      socketBudget.giveBack();
    }
    withRoom.remove(connection);
    takesEarlyRequests &= !ungreeted.remove(connection);
    if (unready.remove(connection)) {
      failOne(why);
    }
    dispatchSoon();
  }

  @Override
  public void offerAgain(PendingCall pendingCall) {
    waiting.addFirst(pendingCall);
    dispatchSoon();
  }

  private void hangUp(ServiceConnection connection) {
    connection.hangUp();
    closed(connection, "the server took no request");
  }

  /** Fails overdue calls and closes idle connections. Returns true if the pool is now empty. */
  boolean sweep(long now) {
    // While a connection is being made, it is the service that keeps the calls waiting.
    boolean lacksSockets = dialling == 0 && unready.isEmpty() && !socketBudget.hasOneFor(this);
    Predicate<PendingCall> expires =
        call -> lacksSockets ? call.expireForShortage(now) : call.expire(now);
    waiting.removeIf(expires);
    repeats.removeIf(expires);
    withoutRoom.expire(now);
    for (var connection : List.copyOf(connections)) {
      connection.expire(now);
      connection.retireIfOld(now);
      if (connection.isDone()) {
        hangUp(connection);
      }
    }
    dispatchSoon();
    return sockets() == 0 && backlog() == 0 && withoutRoom.size() == 0;
  }
}
