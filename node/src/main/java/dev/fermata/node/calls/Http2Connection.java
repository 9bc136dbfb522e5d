package dev.fermata.node.calls;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.port.CallTransport.Broken;
import dev.fermata.http.ClientSession;
import dev.fermata.http.Stream;
import dev.fermata.node.loop.LaneLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.Http2Headers;

/**
 * An HTTP/2 connection, which carries many calls at once, or one once call.
 *
 * <p>A server may go away at any moment after it has read the preface, and its word that it has not
 * acted on a request that crossed its GOAWAY cannot be trusted. So a once call has an
 * <i>exclusive</i> connection, and leaves in the same write as the preface. Its pool allows that
 * once another connection, which carries nothing, has shown the server's settings.
 */
final class Http2Connection extends ServiceConnection implements ClientSession.Listener {
  private static final int MAX_STREAMS = 10_000;

  /** Silence is counted in sweeps, so that a pause of this node is not blamed on the server. */
  private static final int SWEEPS_UNTIL_PING = 2;

  private static final int SWEEPS_UNTIL_SUSPECTED = 6;

  private static final int SWEEPS_UNTIL_LEFT = 40;

  private final ClientSession session;
  private final StreamLimit streamLimit;

  private final boolean exclusive;

  /** Whether a call would still share the write of the preface. */
  private boolean opening;

  /** Whether that write is past, while a new connection could use it. */
  private boolean missedOpening;

  /** A call beyond the server's stream limit would be lost. */
  private boolean hasSettings;

  private boolean greeted;
  private boolean hasSuccessor;
  private long answers;
  private int silentSweeps;
  private long requestsAtLastPing;

  /** True if a ping went unanswered, or a call timed out with no response to any call meanwhile. */
  private boolean silent;

  Http2Connection(LaneLoop loop, Owner owner, StreamLimit streamLimit, boolean exclusive) {
    super(loop, owner);
    this.streamLimit = streamLimit;
    this.exclusive = exclusive;
    this.session = ClientSession.of(loop, this);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.pipeline().addBefore(context.name(), null, session);
  }

  /** Has room for one call while the task runs. It must follow {@link #handlerAdded} at once. */
  void offerFirstWrite(Runnable dispatch) {
    invariant(exclusive, "a call would leave early on a shared connection");
    opening = true;
    changed();
    dispatch.run();
    opening = false;
    session.flushNow();
  }

  /**
   * Pings a silent server, and leaves the connection if it stays silent. After a partition the
   * server's TCP may back off for a minute while ours gets through. Calls then arrive but no
   * responses return, and only an unanswered ping reveals that.
   *
   * <p>Each request allows one ping, since servers such as Tomcat end a connection that has many
   * more. After that, TCP's own probes find out whether the server's machine is still there.
   */
  private void checkLiveness() {
    boolean mayPing = !exclusive && !isIdle() && session.requestCount() > requestsAtLastPing;
    silentSweeps = mayPing || silentSweeps >= SWEEPS_UNTIL_PING ? silentSweeps + 1 : 0;
    if (silentSweeps == SWEEPS_UNTIL_PING) {
      requestsAtLastPing = session.requestCount();
      session.ping();
    } else if (silentSweeps == SWEEPS_UNTIL_LEFT) {
      leave();
    }
  }

  /**
   * Gives up the calls that can be sent again. A once call would only be lost, so it waits on, in
   * case the server has merely paused.
   */
  private void leave() {
    silent = true;
    for (var stream : session.streams()) {
      if (stream instanceof Call call && !call.pendingCall.post.once()) {
        call.pendingCall.fail(Broken.SILENT.why());
        session.abandon(call);
      }
    }
    changed();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    silentSweeps = 0;
    if (hasSettings && !session.isSpent()) {
      noteGreeting(); // No sooner, since a GOAWAY may have come with the settings.
    }
    changed();
  }

  private void noteGreeting() {
    if (exclusive && !greeted) {
      greeted = true;
      missedOpening = session.allowsEarlyRequests();
      owner.greeted(this, missedOpening);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    changed();
  }

  private boolean isSuspected() {
    return silentSweeps >= SWEEPS_UNTIL_SUSPECTED;
  }

  /** A call that crosses an idle server's GOAWAY is lost too, and no server names its timeout. */
  private void heardFromServer() {
    restartIdleTimeout(DEFAULT_IDLE_MILLIS);
  }

  @Override
  public void receivedSettings() {
    hasSettings = true;
    heardFromServer();
  }

  @Override
  public void cutOff(int taken) {
    streamLimit.learn(taken);
  }

  @Override
  public void roomChanged() {
    changed();
  }

  @Override
  boolean hasRoom() {
    return (exclusive ? opening || greeted : hasSettings)
        && !isSpent()
        && !isSuspected()
        && session.hasRoom()
        && !session.isCongested()
        && session.size() < MAX_STREAMS;
  }

  @Override
  boolean isSpent() {
    return session.isSpent()
        || silent
        || missedOpening
        || (exclusive && session.requestCount() > 0)
        || isRetired()
        || streamLimit.isUsedUpBy(session.requestCount());
  }

  @Override
  boolean asksForSuccessor() {
    boolean asks =
        !exclusive
            && !hasSuccessor
            && (retiresSoon() || streamLimit.isNearlyUsedUpBy(session.requestCount()));
    hasSuccessor |= asks;
    return asks;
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
        silent |= call.answersBefore == answers && !call.pendingCall.isGivenUp();
        session.abandon(call);
        changed();
      }
    }
  }

  @Override
  void hangUp() {
    session.hangUp();
  }

  private final class Call extends Stream {
    final PendingCall pendingCall;
    final long answersBefore = answers;

    Call(PendingCall pendingCall) {
      this.pendingCall = pendingCall;
    }

    @Override
    protected void begin(int status, Http2Headers headers) {
      answers++;
      noteGreeting();
      pendingCall.begin(status, headers.get(HttpHeaderNames.CONTENT_TYPE), headers);
    }

    @Override
    protected void add(ByteBuf chunk) {
      if (!pendingCall.take(chunk)) {
        session.reset(this);
      } else if (pendingCall.needsSpace()) {
        pendingCall.awaitSpace(() -> session.readOn(this));
      }
    }

    @Override
    protected void end() {
      pendingCall.answered(_ -> false);
      if (isIdle()) {
        heardFromServer();
      }
    }

    @Override
    protected void broke(String why) {
      pendingCall.fail(why);
    }

    @Override
    protected void declined(String why) {
      if (pendingCall.requestHeaders.target.believed() && pendingCall.takeBack()) {
        owner.offerAgain(pendingCall);
      } else {
        broke(why);
      }
    }
  }
}
