package dev.fermata.node.calls;

import dev.fermata.http.ClientSession;
import dev.fermata.http.HeaderNumbers;
import dev.fermata.http.Stream;
import dev.fermata.node.loop.LaneLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Headers;

/** An HTTP/2 connection, which carries many calls at once. */
final class Http2Connection extends ServiceConnection {
  private static final int MAX_STREAMS = 10_000;

  /** Silence is counted in sweeps, so that a pause of this node is not blamed on the server. */
  private static final int SWEEPS_UNTIL_PING = 2;

  private static final int SWEEPS_UNTIL_SUSPECTED = 6;

  /** Closing loses the at-most-once calls in flight, so a paused server gets a long timeout. */
  private static final int SWEEPS_UNTIL_CLOSED = 40;

  private final ClientSession session;
  private final StreamLimit streamLimit;
  private long answers;
  private int silentSweeps;
  private long requestsAtLastPing;

  /** True if a call timed out with no response to any call meanwhile. The server may be gone. */
  private boolean silent;

  Http2Connection(Channel channel, LaneLoop loop, Owner owner, StreamLimit streamLimit) {
    super(channel, loop, owner);
    this.streamLimit = streamLimit;
    // No call is sent before the server's stream limit is known: a call beyond it would be lost.
    this.session =
        new ClientSession(
            writeBuffer,
            RequestHeaders::isUnindexed,
            2 * AnswerGate.UNASKED_BYTES,
            this::heardFromServer);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.pipeline().addBefore(context.name(), null, session.start());
  }

  /**
   * Pings a silent server, and closes the connection if it stays silent. After a partition the
   * server's TCP may back off for a minute while ours gets through. Calls then arrive but no
   * responses return, and only an unanswered ping reveals that.
   *
   * <p>Each request allows one ping, since servers such as Tomcat end a connection that has many
   * more. After that, TCP's own probes find out whether the server's machine is still there.
   */
  private void checkLiveness() {
    boolean mayPing = !isIdle() && session.requestCount() > requestsAtLastPing;
    silentSweeps = mayPing || silentSweeps >= SWEEPS_UNTIL_PING ? silentSweeps + 1 : 0;
    if (silentSweeps == SWEEPS_UNTIL_PING) {
      requestsAtLastPing = session.requestCount();
      session.ping();
    } else if (silentSweeps == SWEEPS_UNTIL_CLOSED) {
      hangUp();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    boolean wasSuspected = isSuspected();
    silentSweeps = 0;
    if (wasSuspected) {
      changed();
    }
  }

  private boolean isSuspected() {
    return silentSweeps >= SWEEPS_UNTIL_SUSPECTED;
  }

  /** A call that crosses an idle server's GOAWAY is lost too, and no server names its timeout. */
  private void heardFromServer() {
    restartIdleTimeout(DEFAULT_IDLE_MILLIS);
  }

  @Override
  boolean hasRoom() {
    return !isSpent() && !isSuspected() && session.hasRoom() && session.size() < MAX_STREAMS;
  }

  @Override
  boolean isSpent() {
    return session.isSpent() || silent || streamLimit.isUsedUpBy(session.requestCount());
  }

  @Override
  boolean isIdle() {
    return session.size() == 0;
  }

  @Override
  void send(PendingCall pendingCall) {
    session.send(
        new Call(pendingCall),
        pendingCall.requestHeaders.fields(pendingCall),
        pendingCall.post.body());
  }

  @Override
  void expire(long nowMillis) {
    checkLiveness();
    session.sendOverdueSlivers();
    for (var stream : session.streams()) {
      if (stream instanceof Call call && call.pendingCall.expire(nowMillis)) {
        silent |= call.answersBefore == answers;
        session.abandon(call);
        changed();
      }
    }
  }

  @Override
  void hangUp() {
    session.goAway(Http2Error.NO_ERROR);
  }

  private final class Call extends Stream {
    final PendingCall pendingCall;
    final long answersBefore = answers;
    private int status;

    Call(PendingCall pendingCall) {
      this.pendingCall = pendingCall;
    }

    @Override
    protected boolean begin(Http2Headers headers) {
      answers++;
      var text = headers.status();
      status = text == null || text.length() != 3 ? -1 : (int) HeaderNumbers.parse(text);
      pendingCall.begin(status, headers);
      if (pendingCall.isHead() || status == 304) {
        expectNoBody();
      }
      return status >= 200;
    }

    @Override
    protected void add(ByteBuf chunk) {
      if (!pendingCall.take(chunk)) {
        cancel();
        return;
      }
      if (pendingCall.needsSpace()) {
        pendingCall.awaitSpace(() -> session.readOn(this));
      }
    }

    @Override
    protected void end() {
      pendingCall.answered(_ -> false);
      // The server may have answered without waiting for the whole request.
      session.reset(this, Http2Error.CANCEL);
      heardFromServer();
    }

    @Override
    protected void broke(String why) {
      streamLimit.learn(session.cutOffAfter());
      pendingCall.fail(why);
      changed();
    }

    @Override
    protected void declined(String why) {
      if (pendingCall.mayResendAfterRefusal()) {
        streamLimit.learn(session.cutOffAfter());
        owner.offerAgain(pendingCall);
        changed();
      } else {
        broke(why);
      }
    }

    void cancel() {
      session.reset(this, Http2Error.CANCEL);
      changed();
    }
  }
}
