package dev.fermata.core.space;

import static dev.fermata.core.port.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Ticket;
import dev.fermata.core.schema.TicketId;
import dev.fermata.core.schema.TicketRequest;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.space.channel.Channels;
import dev.fermata.core.space.channel.TicketTable;
import dev.fermata.core.tuple.Patterns;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * The rules of reservations on one shard. A ticket keeps some copies for one workflow, until that
 * commits, gives it up or runs out of time. It changes no tuple, and a take under it still needs
 * its claim, so a lost ticket cannot oversell.
 *
 * <p>Invariant: no tuple has fewer copies than are reserved, whichever holds commit.
 */
public final class Tickets {
  /** An expiry ends once it has passed so many tickets, or tuples in them. */
  private static final int MAX_EXPIRED_AT_ONCE = 32;

  public final TicketTable table;
  private final Channels channels;
  private final Holds holds;
  private final Consumer<ChannelId> ended;

  Tickets(TicketTable table, Channels channels, Holds holds, Consumer<ChannelId> ended) {
    this.table = table;
    this.channels = channels;
    this.holds = holds;
    this.ended = ended;
  }

  /**
   * Grants, adds up or ends tickets. A repeat changes nothing, and an ended ticket is never
   * granted.
   *
   * @param keepsOwnCopies false only in the log of an earlier release
   */
  Verdict apply(TicketRequest request, boolean keepsOwnCopies, long time) {
    var id = request.getId();
    if (request.getRowsCount() == 0) {
      end(id, time);
      return Verdict.SETTLED;
    }
    var known = table.get(id);
    if (known != null) {
      return known.getRowsCount() > 0 ? Verdict.GRANTED : Verdict.SETTLED;
    }
    var verdict = Verdict.GRANTED;
    for (var row : request.getRowsList()) {
      long added = table.addedBy(request, row);
      if (added > 0 || !keepsOwnCopies) {
        verdict = Escrow.worse(verdict, roomFor(id.getChannel(), row.getTuple(), added));
      }
    }
    if (verdict == Verdict.GRANTED && request.getAddsUp()) {
      table.addUp(request);
    } else if (verdict == Verdict.GRANTED) {
      var ticket = Ticket.newBuilder().setId(id).addAllRows(request.getRowsList());
      ticket.setTookOver(keepsOwnCopies && takesOver(request));
      table.add(ticket.setDeadline(deadlineOf(request, time)).build());
    }
    return verdict;
  }

  private boolean takesOver(TicketRequest request) {
    return request.getReplacesCount() > 0
        && request.getReplacesList().stream()
            .map(call -> table.get(request.getId().toBuilder().setCall(call).build()))
            .allMatch(old -> old != null && old.getRowsCount() > 0);
  }

  /** Judges whether a workflow's takes leave the copies that others have reserved. */
  public Verdict judge(String workflow, List<ChannelPart> channelParts) {
    var verdict = Verdict.GRANTED;
    for (var channelPart : channelParts) {
      if (channelPart.takes() && channels.hasTickets(channelPart.channel())) {
        verdict = Escrow.worse(verdict, judge(workflow, channelPart));
      }
    }
    return verdict;
  }

  /** Returns how many copies of each tuple are reserved for other workflows than this one. */
  public ToLongFunction<ByteString> ofOthers(ChannelId channel, String workflow) {
    if (!channels.hasTickets(channel)) {
      return _ -> 0;
    }
    if (table.liveOf(channel, workflow).isEmpty()) {
      return tuple -> table.reserved(channel, tuple);
    }
    return tuple -> table.reserved(channel, tuple) - table.reservedBy(workflow, channel, tuple);
  }

  /** Ends a workflow's tickets on the channels that its commit takes from. */
  void committed(String workflow, List<ChannelPart> channelParts, long time) {
    for (var channelPart : channelParts) {
      if (channelPart.takes() && channels.hasTickets(channelPart.channel())) {
        table.liveOf(channelPart.channel(), workflow).forEach(ticket -> end(ticket, time));
      }
    }
  }

  /** Ends some of the tickets whose time is up, and forgets some that have ended long ago. */
  void expire(long time) {
    int tuples = 0;
    for (var id : table.due(time, MAX_EXPIRED_AT_ONCE)) {
      if (tuples >= MAX_EXPIRED_AT_ONCE) {
        return;
      }
      var ticket = requireNonNull(table.get(id));
      tuples += ticket.getRowsCount();
      invariant(ticket.getDeadline() <= time, "ticket %s expires early", id);
      if (ticket.getRowsCount() > 0) {
        end(ticket, time);
      } else {
        table.remove(ticket);
      }
    }
  }

  private long deadlineOf(TicketRequest request, long time) {
    var other =
        request.getEndsWith().isEmpty()
            ? null
            : table.get(request.getId().toBuilder().setCall(request.getEndsWith()).build());
    boolean isLive = other != null && other.getRowsCount() > 0 && other.getDeadline() > time;
    return isLive ? requireNonNull(other).getDeadline() : time + request.getMillis();
  }

  private Verdict judge(String workflow, ChannelPart channelPart) {
    var channel = channelPart.channel();
    var verdict = Verdict.GRANTED;
    for (var change : channelPart.changes()) {
      long taken = -change.amount();
      if (taken > 0 && roomFor(channel, change.tuple(), taken) != Verdict.GRANTED) {
        long beyond = taken - table.reservedBy(workflow, channel, change.tuple());
        if (beyond > 0) {
          verdict = Escrow.worse(verdict, roomFor(channel, change.tuple(), beyond));
        }
      }
    }
    return verdict;
  }

  /** A held take under a ticket counts twice here, which can only make the answer BUSY. */
  private Verdict roomFor(ChannelId channel, ByteString tuple, long copies) {
    long reserved = channels.hasTickets(channel) ? table.reserved(channel, tuple) : 0;
    var free = holds.possible(Patterns.exactly(channel, tuple)).plus(-reserved);
    if (copies <= free.min()) {
      return Verdict.GRANTED;
    }
    return copies <= free.max() ? Verdict.BUSY : Verdict.RESERVED;
  }

  private void end(TicketId id, long time) {
    var known = table.get(id);
    if (known == null) {
      remember(id, time);
    } else if (known.getRowsCount() > 0) {
      end(known, time);
    }
  }

  private void end(Ticket ticket, long time) {
    table.remove(ticket);
    remember(ticket.getId(), time);
    ended.accept(ticket.getId().getChannel());
  }

  /** Leaves an empty ticket, which refuses a request that is still on its way. */
  private void remember(TicketId id, long time) {
    long until = time + ShardTimings.KEEP_ENDED_TICKET_MILLIS;
    table.add(Ticket.newBuilder().setId(id).setDeadline(until).build());
  }
}
