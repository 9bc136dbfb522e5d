package dev.fermata.core.archive;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ArchiveRequest;
import dev.fermata.core.schema.ArchiveResponse;
import dev.fermata.core.schema.Request;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks the {@link Cutter} to put all that has happened so far into the archive. Answers and calls
 * both wait on this. One request, a flush, serves all who have asked since the last was sent.
 * Flushes get consecutive tickets from a random first one, so another's mean nothing here.
 *
 * <p>Invariant: once a ticket is done, any cut that can be promoted has all that had been applied,
 * on any shard, when the ticket was issued.
 */
final class Flushes {
  /** While so many are open, no cut is being made, and another would not help. */
  private static final int MAX_OPEN = 64;

  private static final Request FLUSH =
      Request.newBuilder().setArchive(ArchiveRequest.newBuilder().setFlush(true)).build();

  private record Heard(long heldResponses, long settingsSince) {}

  private final Router router;
  private final Loop loop;
  private final Runnable onDone;
  private final NavigableMap<Long, PendingRequest> open = new TreeMap<>();
  private final long firstTicket;
  private long nextTicket;
  private long issuedTicket;
  private long doneTicket;
  private long sentAtMillis = Long.MIN_VALUE / 2;
  private long progressAtMillis;
  private Loop.@Nullable Timer timer;

  /** What the lane had heard when it sent the last flush that found no standby. */
  private Heard settled = new Heard(0, 0);

  /** Runs {@code onDone} whenever more tickets are done. */
  Flushes(Router router, Loop loop, Runnable onDone) {
    this.router = router;
    this.loop = loop;
    this.onDone = onDone;
    this.firstTicket = loop.random().nextLong(1, Long.MAX_VALUE / 2);
    this.nextTicket = firstTicket;
  }

  /** Issues the ticket of a flush that has yet to be sent. */
  long next() {
    issuedTicket = nextTicket;
    schedule();
    return issuedTicket;
  }

  boolean hasIssued(long ticket) {
    return ticket >= firstTicket && ticket <= issuedTicket;
  }

  boolean isDone(long ticket) {
    return ticket <= doneTicket;
  }

  /** For how long flushes have been open without any being answered. */
  long waitedMillis() {
    return open.isEmpty() ? 0 : loop.millis() - progressAtMillis;
  }

  /** Whether all that this lane has heard of a standby is known to be out of date. */
  boolean rulesOutAStandby() {
    var settings = router.view().getArchive();
    return !ArchiveModes.isStandby(settings)
        && router.heldResponses() == settled.heldResponses
        && !(ArchiveModes.mayHoldOutput(settings) && settings.getSince() > settled.settingsSince);
  }

  void close() {
    open.values().forEach(PendingRequest::cancel);
    if (timer != null) {
      timer.cancel();
    }
  }

  /**
   * Flushes overlap, or one that just missed a cut would miss the next too. Each open one adds a
   * millisecond to the gap, which so stays small beside the time that a cut takes.
   */
  private void schedule() {
    if (timer == null && issuedTicket == nextTicket && open.size() < MAX_OPEN) {
      timer = loop.after(Math.max(0, sentAtMillis + open.size() - loop.millis()), this::send);
    }
  }

  private void send() {
    timer = null;
    sentAtMillis = loop.millis();
    if (open.isEmpty()) {
      progressAtMillis = sentAtMillis;
    }
    long ticket = nextTicket++;
    var heard = new Heard(router.heldResponses(), router.view().getArchive().getSince());
    open.put(
        ticket,
        router.ask(
            Groups.ofShard(0),
            FLUSH,
            loop.timings().shard().awaitCutMillis,
            response -> onAnswer(ticket, heard, response.getArchive())));
  }

  private void onAnswer(long ticket, Heard heard, ArchiveResponse answer) {
    doneTicket = ticket;
    progressAtMillis = loop.millis();
    var done = open.headMap(ticket, true);
    done.values().forEach(PendingRequest::cancel);
    done.clear();
    if (!answer.getHoldsOutput()) {
      settled = heard;
    }
    schedule();
    onDone.run();
  }
}
