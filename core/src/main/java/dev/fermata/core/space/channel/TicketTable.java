package dev.fermata.core.space.channel;

import static dev.fermata.core.port.Invariants.invariant;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Key;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.ListTickets;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Ticket;
import dev.fermata.core.schema.TicketId;
import dev.fermata.core.schema.TicketPage;
import dev.fermata.core.schema.TicketShare;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A shard's tickets as they are stored. None is kept in memory.
 *
 * <p>A workflow's tickets overlap if it reserves copies again that it has put back, or that it had
 * in a dropped branch or an earlier run. So its <em>share</em> of a tuple is their sum, but no more
 * than it had taken in all at the grant of one of them.
 *
 * <p>Invariant: each ticket has one entry among the deadlines. A tuple's sum is that of its shares,
 * and each channel and the shard count their live tickets.
 */
public final class TicketTable {
  /** No workflow, combined hold or combined find has this name. */
  private static final String EVERYBODY = "\t";

  private final Store store;
  private final Channels channels;
  private Predicate<String> ownsKey = _ -> true;
  private long live;

  /** No deadline is earlier. Scans begin here, and so pass over no deleted entries. */
  private long earliest;

  public TicketTable(Store store, Channels channels) {
    this.store = store;
    this.channels = channels;
    this.live = number(Tables.LIVE_TICKETS.bytes());
  }

  /** Says which keys are this shard's, since a split leaves those of the other half for a while. */
  public void ownOnly(Predicate<String> keys) {
    ownsKey = keys;
  }

  public long live() {
    return live;
  }

  public @Nullable Ticket get(TicketId id) {
    var stored = store.get(named(Tables.TICKETS, id));
    return stored == null ? null : Stored.parse(Ticket.parser(), stored);
  }

  public long reserved(ChannelId channel, ByteString tuple) {
    return number(sumKey(channel, EVERYBODY, tuple));
  }

  public long reservedBy(String workflow, ChannelId channel, ByteString tuple) {
    return copies(share(channel, workflow, tuple));
  }

  /** Returns how many more copies a new ticket with this row would reserve. */
  public long addedBy(TicketId id, Row row) {
    var share = share(id.getChannel(), id.getWorkflow(), row.getTuple());
    var after = changed(share, row, 1);
    boolean overflows = after.getSum() < 0;
    return overflows ? Long.MAX_VALUE : copies(after) - copies(share);
  }

  public List<Ticket> liveOf(ChannelId channel, String workflow) {
    var own = Tables.within(Tables.TICKETS, channel).and(workflow);
    var tickets = new ArrayList<Ticket>(1);
    store.scan(own.bytes(), own.end(), (_, it) -> tickets.add(Stored.parse(Ticket.parser(), it)));
    tickets.removeIf(ticket -> ticket.getRowsCount() == 0);
    return tickets;
  }

  /** Lists a channel's live tickets. The page ends with the slice, even if it is empty. */
  public TicketPage.Builder page(ListTickets list, Slice slice) {
    var all = Tables.within(Tables.TICKETS, list.getChannel());
    var page = TicketPage.newBuilder();
    store.scan(
        all.andRaw(list.getAfter().toByteArray()).bytes(),
        all.end(),
        (key, stored) -> {
          if (page.getTicketsCount() >= list.getLimit() || slice.isUsedUp()) {
            page.setNext(ByteString.copyFrom(all.partsAfter(key).raw()));
            return false;
          }
          slice.spend(stored.length);
          var ticket = Stored.parse(Ticket.parser(), stored);
          if (ticket.getRowsCount() > 0) {
            page.addTickets(ticket);
          }
          return true;
        });
    return page;
  }

  public void add(Ticket ticket) {
    store.put(named(Tables.TICKETS, ticket.getId()), ticket.toByteArray());
    store.put(deadlineKey(ticket), ticket.getId().toByteArray());
    earliest = Math.min(earliest, ticket.getDeadline());
    count(ticket, 1);
  }

  public void remove(Ticket ticket) {
    store.delete(named(Tables.TICKETS, ticket.getId()));
    store.delete(deadlineKey(ticket));
    count(ticket, -1);
  }

  /** Whether some deadline has passed. It reads the store only if that is likely. */
  public boolean hasDue(long time) {
    if (earliest <= time) {
      var from = Tables.TICKET_DEADLINES.and(earliest).bytes();
      earliest = Long.MAX_VALUE;
      store.scan(
          from,
          Tables.TICKET_DEADLINES.end(),
          (key, _) -> {
            earliest = Tables.TICKET_DEADLINES.partsAfter(key).number();
            return false;
          });
    }
    return earliest <= time;
  }

  /** Returns the first tickets that are due. It drops the deadlines of a split's other half. */
  public List<TicketId> due(long time, int most) {
    var own = new ArrayList<TicketId>();
    var foreign = new ArrayList<byte[]>();
    if (hasDue(time)) {
      store.scan(
          Tables.TICKET_DEADLINES.and(earliest).bytes(),
          Tables.TICKET_DEADLINES.and(time + 1).bytes(),
          (key, stored) -> {
            var id = Stored.parse(TicketId.parser(), stored);
            if (ownsKey.test(id.getChannel().getKey())) {
              own.add(id);
            } else {
              foreign.add(key);
            }
            return own.size() + foreign.size() < most;
          });
    }
    foreign.forEach(store::delete);
    return own;
  }

  /** Hears of each entry that the sweep after a split is about to delete. */
  public void sweeping(byte[] key) {
    var stored = key[0] == Tables.TICKETS.bytes()[0] ? store.get(key) : null;
    if (stored != null && Stored.parse(Ticket.parser(), stored).getRowsCount() > 0) {
      write(Tables.LIVE_TICKETS.bytes(), --live);
    }
  }

  private void count(Ticket ticket, int sign) {
    if (ticket.getRowsCount() == 0) {
      return;
    }
    var channel = ticket.getId().getChannel();
    var workflow = ticket.getId().getWorkflow();
    for (var row : ticket.getRowsList()) {
      var before = share(channel, workflow, row.getTuple());
      var after = changed(before, row, sign);
      if (after.getSum() == 0) {
        store.delete(sumKey(channel, workflow, row.getTuple()));
      } else {
        store.put(sumKey(channel, workflow, row.getTuple()), after.toByteArray());
      }
      var key = sumKey(channel, EVERYBODY, row.getTuple());
      write(key, (channels.hasTickets(channel) ? number(key) : 0) + copies(after) - copies(before));
    }
    channels.countTickets(channel, sign);
    live += sign;
    write(Tables.LIVE_TICKETS.bytes(), live);
  }

  private TicketShare share(ChannelId channel, String workflow, ByteString tuple) {
    var stored = channels.hasTickets(channel) ? store.get(sumKey(channel, workflow, tuple)) : null;
    return stored == null
        ? TicketShare.getDefaultInstance()
        : Stored.parse(TicketShare.parser(), stored);
  }

  private static TicketShare changed(TicketShare share, Row row, int sign) {
    var totals = new ArrayList<>(share.getTotalsList());
    Long total = row.getBesides() + row.getCount();
    var _ = sign > 0 ? totals.add(total) : totals.remove(total);
    long sum = share.getSum() + sign * row.getCount();
    return TicketShare.newBuilder().setSum(sum).addAllTotals(totals).build();
  }

  private static long copies(TicketShare share) {
    return Math.min(share.getSum(), share.getTotalsList().stream().reduce(0L, Math::max));
  }

  private long number(byte[] key) {
    var stored = store.get(key);
    return stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
  }

  private void write(byte[] key, long number) {
    invariant(number >= 0, "a sum of tickets is %s", number);
    if (number == 0) {
      store.delete(key);
    } else {
      store.put(key, ByteBuffer.allocate(Long.BYTES).putLong(number).array());
    }
  }

  private static byte[] sumKey(ChannelId channel, String workflow, ByteString tuple) {
    var name = TupleName.ofTuple(tuple).bytes().toByteArray();
    return Tables.within(Tables.RESERVED, channel).and(workflow).andRaw(name).bytes();
  }

  private static byte[] deadlineKey(Ticket ticket) {
    return named(Tables.TICKET_DEADLINES.and(ticket.getDeadline()), ticket.getId());
  }

  private static byte[] named(Key prefix, TicketId id) {
    var own = Tables.within(prefix, id.getChannel()).and(id.getWorkflow());
    return own.andRaw(id.getCall().toByteArray()).bytes();
  }
}
