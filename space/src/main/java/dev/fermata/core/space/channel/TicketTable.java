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
import dev.fermata.core.schema.TicketRequest;
import dev.fermata.core.schema.TicketShare;
import dev.fermata.core.tuple.TupleName;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A shard's tickets as they are stored. None is kept in memory.
 *
 * <p>A workflow may reserve copies again that it has put back, or had in an earlier run. So its
 * tickets overlap, until it asks that they add up. Its <em>share</em> of a tuple is the most that
 * it has asked for, and falls only as far as the sum of its live tickets does.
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

  public boolean owns(String key) {
    return ownsKey.test(key);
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
    return share(channel, workflow, tuple).getCopies();
  }

  /** Returns how many more copies are reserved once this row of the request is granted. */
  public long addedBy(TicketRequest request, Row row) {
    var share = share(request.getId(), row);
    var after = request.getAddsUp() ? addedUp(share, row) : changed(share, row, 1);
    boolean overflows = after.getSum() < 0;
    return overflows ? Long.MAX_VALUE : after.getCopies() - share.getCopies();
  }

  public void addUp(TicketRequest request) {
    for (var row : request.getRowsList()) {
      updateShare(request.getId(), row, share -> addedUp(share, row));
    }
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

  /** Adds the live ones among so many tickets to a list. Returns where the rest begin, or null. */
  public byte @Nullable [] findLive(byte @Nullable [] from, int most, List<TicketId> found) {
    var keys = new ArrayList<byte[]>();
    store.scan(
        from == null ? Tables.TICKETS.bytes() : from,
        Tables.TICKETS.end(),
        (key, stored) -> {
          keys.add(key);
          var ticket = Stored.parse(Ticket.parser(), stored);
          if (keys.size() <= most
              && ticket.getRowsCount() > 0
              && ownsKey.test(ticket.getId().getChannel().getKey())) {
            found.add(ticket.getId());
          }
          return keys.size() <= most;
        });
    return keys.size() > most ? keys.getLast() : null;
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
    for (var row : ticket.getRowsList()) {
      updateShare(ticket.getId(), row, share -> changed(share, row, sign));
    }
    channels.countTickets(ticket.getId().getChannel(), sign);
    live += sign;
    write(Tables.LIVE_TICKETS.bytes(), live);
  }

  private void updateShare(TicketId id, Row row, UnaryOperator<TicketShare> change) {
    var channel = id.getChannel();
    var before = share(id, row);
    var after = change.apply(before);
    if (after.getSum() == 0) {
      store.delete(sumKey(channel, id.getWorkflow(), row.getTuple()));
    } else {
      store.put(sumKey(channel, id.getWorkflow(), row.getTuple()), after.toByteArray());
    }
    var key = sumKey(channel, EVERYBODY, row.getTuple());
    long added = after.getCopies() - before.getCopies();
    write(key, (channels.hasTickets(channel) ? number(key) : 0) + added);
    if (added < 0) {
      channels.freed(channel, row.getTuple());
    }
  }

  private TicketShare share(TicketId id, Row row) {
    return share(id.getChannel(), id.getWorkflow(), row.getTuple());
  }

  private TicketShare share(ChannelId channel, String workflow, ByteString tuple) {
    var stored = channels.hasTickets(channel) ? store.get(sumKey(channel, workflow, tuple)) : null;
    return stored == null
        ? TicketShare.getDefaultInstance()
        : Stored.parse(TicketShare.parser(), stored);
  }

  private static TicketShare changed(TicketShare share, Row row, int sign) {
    long sum = share.getSum() + sign * row.getCount();
    long copies = Math.min(sum, Math.max(share.getCopies(), sign * row.getCount()));
    return TicketShare.newBuilder().setSum(sum).setCopies(copies).build();
  }

  private static TicketShare addedUp(TicketShare share, Row row) {
    long copies = Math.clamp(row.getCount(), share.getCopies(), share.getSum());
    return share.toBuilder().setCopies(copies).build();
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
