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

/** A line that speaks HTTP/2, and so carries many calls at once. */
final class Http2Connection extends ServiceConnection {
  private static final int MAX_STREAMS = 10_000;

  /** Silence is counted in sweeps, so that a pause of this node is not held against the server. */
  private static final int SWEEPS_UNTIL_PING = 2;

  private static final int SWEEPS_UNTIL_DOUBT = 6;

  /** Hanging up loses once calls, so a server that has only paused is given long. */
  private static final int SWEEPS_UNTIL_DEAF = 40;

  private final ClientSession session;
  private final StreamLimit streamLimit;
  private long answers;
  private int silentSweeps;

  /**
   * It answered nothing for as long as some call could wait, so the other end may have vanished.
   */
  private boolean silent;

  Http2Connection(Channel channel, LaneLoop loop, Owner keeper, StreamLimit streamLimit) {
    super(channel, loop, keeper);
    this.streamLimit = streamLimit;
    // No call leaves before the server has said how many it takes, since one too many is lost.
    this.session =
        new ClientSession(writeBuffer, RequestHeaders::isUnindexed, this::heardFromServer);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.pipeline().addBefore(context.name(), null, session.start());
  }

  /**
   * After a cut, the server's TCP may wait a minute before it sends again, while ours gets through
   * at once. Calls then arrive and nothing comes back, which only an unanswered ping shows.
   */
  private void listen() {
    silentSweeps = isIdle() && silentSweeps < SWEEPS_UNTIL_PING ? 0 : silentSweeps + 1;
    if (silentSweeps == SWEEPS_UNTIL_PING) {
      session.ping();
    } else if (silentSweeps == SWEEPS_UNTIL_DEAF) {
      hangUp();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    boolean doubted = isInDoubt();
    silentSweeps = 0;
    if (doubted) {
      changed();
    }
  }

  private boolean isInDoubt() {
    return silentSweeps >= SWEEPS_UNTIL_DOUBT;
  }

  /** An HTTP/2 server says goodbye before it closes. */
  private void heardFromServer() {
    trustFor(MAX_IDLE_MILLIS);
  }

  @Override
  boolean hasRoom() {
    return !isSpent() && !isInDoubt() && session.hasRoom() && session.size() < MAX_STREAMS;
  }

  @Override
  boolean isSpent() {
    return session.isSpent() || silent || streamLimit.isUsedUpBy(session.asked());
  }

  @Override
  boolean isIdle() {
    return session.size() == 0;
  }

  @Override
  void send(PendingCall pendingCall) {
    session.ask(
        new Call(pendingCall),
        pendingCall.requestHeaders.fields(pendingCall),
        pendingCall.post.body());
  }

  @Override
  void expire(long nowMillis) {
    listen();
    for (var stream : session.streams()) {
      if (stream instanceof Call call && call.pendingCall.expire(nowMillis)) {
        silent |= call.answersBefore == answers;
        call.cancel();
      }
    }
  }

  @Override
  void hangUp() {
    session.leave(Http2Error.NO_ERROR);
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
      }
    }

    @Override
    protected void end() {
      pendingCall.answered();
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
      if (pendingCall.takeBack()) {
        streamLimit.learn(session.cutOffAfter());
        keeper.offerAgain(pendingCall);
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
