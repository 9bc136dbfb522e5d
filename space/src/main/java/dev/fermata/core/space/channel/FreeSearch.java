package dev.fermata.core.space.channel;

import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.StoredTuple;
import java.util.OptionalLong;
import java.util.TreeSet;

/**
 * One search, oldest first, for the tuples with copies that no other workflow has reserved. It
 * jumps over the {@link ReservedRuns}, and adds to them.
 */
public final class FreeSearch {
  /** Returns whether to continue. */
  public interface Visitor {
    boolean visit(StoredTuple stored, long freeCopies);
  }

  private final Channels channels;
  private final TicketTable tickets;
  private final Pattern pattern;
  private final String workflow;

  /** The ages of the workflow's own reserved tuples, at which each jump must end. */
  private final TreeSet<Long> own = new TreeSet<>();

  private long next;
  private boolean jumps;

  public FreeSearch(Channels channels, TicketTable tickets, Pattern pattern, String workflow) {
    this.channels = channels;
    this.tickets = tickets;
    this.pattern = pattern;
    this.workflow = workflow;
  }

  /** If the slice runs out, returns the age at which to continue. */
  public OptionalLong run(long fromAge, Slice slice, Visitor visitor) {
    var channel = pattern.getChannel();
    if (!channels.hasTickets(channel)) {
      return channels.oldestFirst(pattern, fromAge, slice, it -> visitor.visit(it, it.getCount()));
    }
    for (var ticket : tickets.liveOf(channel, workflow)) {
      ticket.getRowsList().forEach(row -> own.add(channels.ageOf(channel, row.getTuple())));
    }
    var reserved = channels.reservedRuns(channel).of(pattern);
    next = fromAge;
    OptionalLong unexamined;
    do {
      jumps = false;
      unexamined = channels.oldestFirst(pattern, next, slice, it -> visit(it, reserved, visitor));
    } while (jumps && !slice.isUsedUp());
    return jumps ? OptionalLong.of(next) : unexamined;
  }

  private boolean visit(StoredTuple stored, ReservedRuns.Ages reserved, Visitor visitor) {
    long from = next;
    long age = stored.getAge();
    var nextOwn = own.ceiling(age);
    next = Math.min(reserved.skip(age), nextOwn == null ? Long.MAX_VALUE : nextOwn);
    jumps = next > age;
    if (jumps) {
      reserved.add(from, next);
      return false;
    }
    next = age + 1;
    long free = stored.getCount() - tickets.reserved(pattern.getChannel(), stored.getTuple());
    if (free <= 0) {
      reserved.add(from, next);
    }
    if (own.contains(age)) {
      free += tickets.reservedBy(workflow, pattern.getChannel(), stored.getTuple());
    }
    return free <= 0 || visitor.visit(stored, free);
  }
}
