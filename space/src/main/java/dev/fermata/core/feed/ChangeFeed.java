package dev.fermata.core.feed;

import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.admission.Priority;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Sequencer;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.AppliedCommit;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Position;
import dev.fermata.core.tuple.Namespace;
import java.util.List;
import java.util.function.Consumer;

/**
 * Serves one lane's reads of the change feed: the committed changes to the channels of one name, in
 * the serial order.
 */
public final class ChangeFeed {
  /**
   * A client's request for one page.
   *
   * @param after the page begins above this position. The default position precedes all commits
   * @param limit the page ends with the commit that brings it to this many changes
   * @param waitMillis how long to wait while there is no change
   */
  public record Request(
      Namespace reader, String channel, Position after, int limit, long waitMillis) {
    /** A read by the channel's owner. */
    public Request(String channel, Position after, int limit, long waitMillis) {
      this(Namespace.of(channel), channel, after, limit, waitMillis);
    }

    Request continuedAfter(Position position) {
      return new Request(reader, channel, position, limit, waitMillis);
    }
  }

  /**
   * Every commit that has changed the channel above the request's position and below {@code next}.
   * Within a commit, takes come before puts.
   */
  public record Page(List<AppliedCommit> commits, Position next) {}

  public static final int MAX_LIMIT = 10_000;

  /** Backpressure on the sequencer's queue, in which a read stays even after it has timed out. */
  private static final int MAX_AWAITING_POSITIONS = 20_000;

  final Router router;
  final Loop loop;
  final LaneScheduler scheduler;
  private final Sequencer sequencer;
  private final ChangeWatches watches;
  private int awaitingPositions;

  /** The bytes that the open reads hold in memory. */
  long gatheredBytes;

  public ChangeFeed(Router router, Loop loop, LaneScheduler scheduler, Sequencer sequencer) {
    this.router = router;
    this.loop = loop;
    this.scheduler = scheduler;
    this.sequencer = sequencer;
    this.watches = new ChangeWatches(router, loop);
  }

  public void read(Request request, Consumer<Outcome<Page>> then) {
    if (request.limit < 1 || request.limit > MAX_LIMIT) {
      var why = "The limit must be from 1 to %d, but is %d.".formatted(MAX_LIMIT, request.limit);
      then.accept(new Outcome.Refused<>(Why.INVALID, why));
    } else {
      poll(request, loop.millis() + request.waitMillis, then);
    }
  }

  /**
   * Reads until there is a change or the long poll ends. It reads once more at that end, so that
   * the page's {@code next} is recent.
   */
  private void poll(Request request, long waitEnd, Consumer<Outcome<Page>> then) {
    readOnce(
        request,
        outcome -> {
          long left = waitEnd - loop.millis();
          if (left > 0
              && outcome instanceof Outcome.Done<Page>(var page)
              && page.commits.isEmpty()) {
            Runnable again = () -> poll(request.continuedAfter(page.next), waitEnd, then);
            if (!watches.await(request.channel, page.next, left, again)) {
              then.accept(overloaded());
            }
          } else {
            then.accept(outcome);
          }
        });
  }

  private void readOnce(Request request, Consumer<Outcome<Page>> then) {
    if (awaitingPositions >= MAX_AWAITING_POSITIONS) {
      then.accept(overloaded());
      return;
    }
    long deadline = loop.millis() + loop.timings().request().timeoutMillis;
    scheduler
        .tenant(request.reader, Party.CLIENTS)
        .submit(
            Priority.READ,
            request.channel.hashCode(),
            loop.timings().request().timeoutMillis,
            request.channel.length(),
            permit -> {
              var merge = new ChangeMerge(this, request, deadline, permit.releasing(then));
              awaitingPositions++;
              sequencer.next(
                  position -> {
                    awaitingPositions--;
                    merge.start(position);
                  });
            },
            _ -> then.accept(overloaded()));
  }

  static Outcome<Page> gone(String why) {
    return new Outcome.Refused<>(
        Why.GONE, why + " Read a snapshot, and follow the changes after its position.");
  }

  static Outcome<Page> overloaded() {
    var why = "The cluster has no room for this read. Send the same request again shortly.";
    return new Outcome.Refused<>(Why.OVERLOADED, why);
  }
}
