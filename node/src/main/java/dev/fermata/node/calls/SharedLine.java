package dev.fermata.node.calls;

import dev.fermata.http.ClientSession;
import dev.fermata.http.Numerals;
import dev.fermata.http.Stream;
import dev.fermata.node.loop.LaneLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Headers;

/** A line that speaks HTTP/2, and so carries many calls at once. */
final class SharedLine extends Line {
  private static final int MOST_STREAMS = 10_000;

  /** Silence is counted in sweeps, so that a pause of this node is not held against the server. */
  private static final int SWEEPS_UNTIL_PING = 2;

  private static final int SWEEPS_UNTIL_DOUBT = 6;

  /** Hanging up loses once calls, so a server that has only paused is given long. */
  private static final int SWEEPS_UNTIL_DEAF = 40;

  private final ClientSession session;
  private final Quota quota;
  private long answers;
  private int silentSweeps;

  /**
   * It answered nothing for as long as some call could wait, so the other end may have vanished.
   */
  private boolean silent;

  SharedLine(Channel channel, LaneLoop loop, Keeper keeper, Quota quota) {
    super(channel, loop, keeper);
    this.quota = quota;
    // No call leaves before the server has said how many it takes, since one too many is lost.
    this.session = new ClientSession(outbox, Heads::isUnindexed, this::heardFromServer);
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
    trustFor(MOST_IDLE_MILLIS);
  }

  @Override
  boolean hasRoom() {
    return !isSpent() && !isInDoubt() && session.hasRoom() && session.size() < MOST_STREAMS;
  }

  @Override
  boolean isSpent() {
    return session.isSpent() || silent || quota.isUsedUpBy(session.asked());
  }

  @Override
  boolean isIdle() {
    return session.size() == 0;
  }

  @Override
  void send(Posting posting) {
    session.ask(new Call(posting), posting.heads.fields(posting), posting.post.body());
  }

  @Override
  void expire(long nowMillis) {
    listen();
    for (var stream : session.streams()) {
      if (stream instanceof Call call && call.posting.expire(nowMillis)) {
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
    final Posting posting;
    final long answersBefore = answers;
    private int status;

    Call(Posting posting) {
      this.posting = posting;
    }

    @Override
    protected boolean begin(Http2Headers headers) {
      answers++;
      var text = headers.status();
      status = text == null || text.length() != 3 ? -1 : (int) Numerals.parse(text);
      posting.begin(status, headers);
      if (posting.isHead() || status == 304) {
        expectNoBody();
      }
      return status >= 200;
    }

    @Override
    protected void add(ByteBuf chunk) {
      if (!posting.take(chunk)) {
        cancel();
      }
    }

    @Override
    protected void end() {
      posting.answered(status);
      // The server may have answered without waiting for the whole request.
      session.reset(this, Http2Error.CANCEL);
      heardFromServer();
    }

    @Override
    protected void broke(String why) {
      quota.learn(session.cutOffAfter());
      posting.fail(why);
      changed();
    }

    @Override
    protected void declined(String why) {
      if (posting.takeBack()) {
        quota.learn(session.cutOffAfter());
        keeper.offerAgain(posting);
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
