package dev.fermata.verification.simulation.load;

import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.TicketRequest;
import dev.fermata.core.view.Views;
import dev.fermata.verification.simulation.programs.Seats;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import java.util.function.Consumer;

/** Deletes some tickets behind their holders' backs, to show that no right answer rests on one. */
public record TicketThief(SimulatedCluster fleet, Clients clients)
    implements Consumer<TicketRequest> {
  @Override
  public void accept(TicketRequest granted) {
    var random = SeededRandom.of(fleet.world);
    if (granted.getMillis() == Seats.FRAGILE_MILLIS && random.chance(0.7)) {
      var release = granted.toBuilder().clearRows().build();
      clients.later("a ticket's theft", random.scale(1, 1_000), () -> send(release));
    }
  }

  private void send(TicketRequest release) {
    clients.<Boolean>ask(
        (lane, then) -> {
          if (!Views.isBootstrapped(lane.router().view())) {
            return; // A blank node knows no shards yet.
          }
          int shard = lane.router().shardOf(release.getId().getChannel().getKey());
          var request = SpaceRequest.newBuilder().setTicket(release);
          lane.router().askSpace(shard, request, 0, _ -> then.accept(new Outcome.Done<>(true)));
        },
        _ -> fleet.world.reach(CoveragePoint.DELETED_TICKET));
  }
}
