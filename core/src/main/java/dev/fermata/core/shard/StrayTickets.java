package dev.fermata.core.shard;

import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.schema.Await;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.TicketId;
import dev.fermata.core.schema.TicketRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ends the tickets of a restored cluster that no home will release. Grants and releases have no
 * positions, so a cut can have one at the ticket's shard and lack it at the home, or the reverse.
 */
final class StrayTickets {
  private static final int RECORDS_IN_A_TICK = 64;
  private static final int REST_FOR_EACH_MILLI_OF_A_PASS = 20;

  private final Shard shard;

  private final List<PendingRequest> requests = new ArrayList<>();

  /** Where the present pass goes on, or null between passes. */
  private byte @Nullable [] cursor;

  private long passAtMillis = Long.MIN_VALUE;
  private int unanswered;

  StrayTickets(Shard shard) {
    this.shard = shard;
  }

  void tick() {
    var table = shard.space.tickets.table;
    long now = shard.loop.millis();
    if (!shard.router.view().hasOrigin()
        || table.live() == 0
        || unanswered > 0
        || now < passAtMillis) {
      return;
    }

    passAtMillis = cursor == null ? now : passAtMillis;
    var live = new ArrayList<TicketId>();
    cursor = table.findLive(cursor, RECORDS_IN_A_TICK, live);
    if (cursor == null) {
      long rest = REST_FOR_EACH_MILLI_OF_A_PASS * (now - passAtMillis);
      passAtMillis =
          now
              + Math.clamp(
                  rest,
                  ShardTimings.BETWEEN_TICKET_PASSES_MILLIS,
                  ShardTimings.KEEP_ENDED_TICKET_MILLIS);
    }
    requests.clear();
    unanswered = live.size();
    for (var ticket : live) {
      var await = Await.newBuilder().setWorkflow(ticket.getWorkflow()).setTicket(ticket);
      var status = HomeRequest.newBuilder().setAwait(await);
      requests.add(shard.router.askHome(ticket.getWorkflow(), status, it -> onStatus(ticket, it)));
    }
  }

  private void onStatus(TicketId ticket, HomeResponse response) {
    if (response.getStatus().hasEnding()
        || response.getRefusal() == HomeResponse.Refusal.NO_SUCH_WORKFLOW
        || isReplaced(response)) {
      var release = TicketRequest.newBuilder().setId(ticket);
      int owner = shard.router.shardOf(ticket.getChannel().getKey());
      requests.add(
          shard.router.askSpace(
              owner, SpaceRequest.newBuilder().setTicket(release), 0, _ -> unanswered--));
    } else {
      unanswered--;
    }
  }

  /**
   * Whether a running workflow has given the ticket up, as in a cut or a renewal. If the restore
   * has lost the grant of one that it still counts on, the old one stays and keeps rivals out.
   */
  private boolean isReplaced(HomeResponse response) {
    var table = shard.space.tickets.table;
    return response.hasKeptTickets()
        && response.getKeptTickets().getIdsList().stream().allMatch(it -> table.get(it) != null);
  }

  void close() {
    requests.forEach(PendingRequest::cancel);
  }
}
