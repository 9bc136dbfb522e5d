package dev.fermata.core.space.leader;

import dev.fermata.core.admission.Budgets;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.schema.ListTickets;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.TicketRequest;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.space.channel.Slice;
import dev.fermata.core.space.channel.TicketTable;
import dev.fermata.core.tuple.Patterns;
import java.util.function.Consumer;

/** A leader's part in reservations: it logs requests for tickets, and their expiry. */
final class TicketOffice {
  private static final SpaceCommand EXPIRE =
      SpaceCommand.newBuilder().setExpireTickets(true).build();

  private final TicketTable table;
  private final SpaceLeader.Host host;
  private final SnapshotReader snapshotReader;
  private final Budgets budgets;
  private final Monitor monitor;
  private long shardTime;
  private boolean isExpiring;

  TicketOffice(
      TicketTable table,
      SpaceLeader.Host host,
      SnapshotReader snapshotReader,
      Budgets budgets,
      Monitor monitor) {
    this.table = table;
    this.host = host;
    this.snapshotReader = snapshotReader;
    this.budgets = budgets;
    this.monitor = monitor;
  }

  /** BUSY is answered once the holds in the way have ended, since its sender asks again. */
  void serve(TicketRequest request, Consumer<SpaceResponse> reply) {
    host.propose(
        SpaceCommand.newBuilder().setTicket(request).setKeepsOwnCopies(true).build(),
        verdict -> {
          var ticket = request.getReplacesCount() == 0 ? null : table.get(request.getId());
          var response =
              SpaceResponse.newBuilder()
                  .setVerdict(verdict)
                  .setTookOver(ticket != null && ticket.getTookOver())
                  .build();
          if (verdict == Verdict.BUSY) {
            var channel = Patterns.any(request.getId().getChannel());
            snapshotReader.afterHolds(channel, () -> reply.accept(response));
            return;
          }
          if (request.getRowsCount() > 0 && !request.getAddsUp()) {
            monitor.ticketJudged(verdict == Verdict.GRANTED);
          }
          reply.accept(response);
        });
  }

  SpaceResponse list(ListTickets list) {
    var page = table.page(list, new Slice(budgets.sliceTuples(), budgets.sliceBytes()));
    return SpaceResponse.newBuilder().setTickets(page.setShardTime(shardTime)).build();
  }

  void tick(long now) {
    shardTime = now;
    if (!isExpiring && table.hasDue(now)) {
      isExpiring = true;
      host.propose(
          EXPIRE,
          _ -> {
            isExpiring = false;
            tick(shardTime);
          });
    }
  }
}
