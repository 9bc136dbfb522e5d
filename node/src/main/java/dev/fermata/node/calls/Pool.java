package dev.fermata.node.calls;

import dev.fermata.node.loop.LaneLoop;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntSupplier;

/**
 * One lane's connections to one address. The line that was used last is used next, so that the
 * others fall idle and go.
 */
final class Pool implements Dialler.Listener, Line.Keeper {
  private static final int MOST_WAITING = 100_000;

  /** More than this at once would overflow the backlog of a small server. */
  private static final int MOST_CONNECTING = 32;

  private final Target target;
  private final Dialler dialler;
  private final LaneLoop loop;
  private final IntSupplier spareSockets;
  private final Quota quota = new Quota();
  private final Deque<Posting> waiting = new ArrayDeque<>();

  /** These go first, since behind a long queue they would turn stale every time. */
  private final Deque<Posting> repeats = new ArrayDeque<>();

  private final Set<Line> lines = new HashSet<>();
  private final SequencedSet<Line> withRoom = new LinkedHashSet<>();

  /** Connected, but not yet told by the server that it may send. They count as connecting. */
  private final Set<Line> greeting = new HashSet<>();

  private int dialling;
  private boolean dispatchIsDue;

  Pool(Target target, Dialler dialler, LaneLoop loop, IntSupplier spareSockets) {
    this.target = target;
    this.dialler = dialler;
    this.loop = loop;
    this.spareSockets = spareSockets;
  }

  int sockets() {
    return lines.size() + dialling;
  }

  private int backlog() {
    return waiting.size() + repeats.size();
  }

  void send(Posting posting) {
    if (backlog() >= MOST_WAITING) {
      posting.fail("too many calls wait for a connection to " + target.host());
      return;
    }
    (posting.repeat ? repeats : waiting).add(posting);
    dispatch();
  }

  private void dispatch() {
    while (backlog() > 0 && !withRoom.isEmpty()) {
      var line = withRoom.getLast();
      if (line.isDone(loop.millis())) {
        hangUp(line);
      } else if (line.hasRoom()) {
        sendNext(line);
      } else {
        withRoom.remove(line);
      }
    }
    int connecting = dialling + greeting.size();
    int wanted = Math.min(backlog(), target.multiplexed() ? 1 : MOST_CONNECTING) - connecting;
    // Taking no more than it leaves, a service that hangs cannot starve the others of sockets.
    for (; wanted > 0 && sockets() < spareSockets.getAsInt(); wanted--) {
      dialling++;
      dialler.dial(target, this);
    }
  }

  /**
   * A stale repeat is dropped only now that a line has room. Until then it keeps the dialling going
   * and costs no log entries, and if it is decided again it finds a line open.
   */
  private void sendNext(Line line) {
    var posting = (repeats.isEmpty() ? waiting : repeats).remove();
    if (posting.isStale()) {
      posting.fail("the repeat waited too long for a connection");
    } else {
      posting.leave();
      line.send(posting);
    }
  }

  /** Not at once: the rest of what a line is reading may show that it is closed. */
  private void dispatchSoon() {
    if (backlog() > 0 && !dispatchIsDue) {
      dispatchIsDue = true;
      loop.soon(
          () -> {
            dispatchIsDue = false;
            dispatch();
          });
    }
  }

  @Override
  public void connected(Channel channel, boolean multiplexed) {
    dialling--;
    var line =
        multiplexed
            ? new SharedLine(channel, loop, this, quota)
            : new SerialLine(channel, loop, this);
    lines.add(line);
    greeting.add(line);
    channel.pipeline().addLast(line);
  }

  @Override
  public void refused(String why) {
    dialling--;
    failOne(why);
  }

  /** Each failure costs one call, so a service that is down empties the queue at its own pace. */
  private void failOne(String why) {
    var posting = (waiting.isEmpty() ? repeats : waiting).poll();
    if (posting != null) {
      // Netty begins with the name and the number of the system call, which help nobody.
      posting.fail("could not connect: " + why.replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", ""));
    }
    dispatchSoon();
  }

  @Override
  public void changed(Line line) {
    greeting.remove(line);
    if (line.hasRoom()) {
      withRoom.addLast(line);
    } else if (line.isDone(loop.millis())) {
      hangUp(line);
    }
    dispatchSoon();
  }

  @Override
  public void closed(Line line, String why) {
    lines.remove(line);
    withRoom.remove(line);
    if (greeting.remove(line)) {
      failOne(why);
    }
    dispatchSoon();
  }

  @Override
  public void offerAgain(Posting posting) {
    waiting.addFirst(posting);
    dispatchSoon();
  }

  private void hangUp(Line line) {
    line.hangUp();
    closed(line, "the server did not greet in HTTP/2");
  }

  /** Gives up on what is overdue and closes what is idle. Says whether nothing is left. */
  boolean sweep() {
    long now = loop.millis();
    waiting.removeIf(posting -> posting.expire(now));
    repeats.removeIf(posting -> posting.expire(now));
    for (var line : List.copyOf(lines)) {
      line.expire(now);
      if (line.isDone(now)) {
        hangUp(line);
      }
    }
    dispatch();
    return sockets() == 0 && backlog() == 0;
  }
}
