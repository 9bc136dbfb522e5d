package dev.fermata.testkit;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** The example of docs/writing-workflows.md. */
public final class Tickets {
  public record Seat(int row, int number) {}

  public record Ticket(String holder, Seat seat) {}

  public record Wish(String show, String holder) {}

  public record Paid(String ref) {}

  static final Channels<Seat> SEATS = Channels.named("seats", Seat.class).asStock();
  static final Channels<Ticket> TICKETS = Channels.named("tickets", Ticket.class);
  // An authorization that is not used expires by itself, so it is a harmless question.
  static final Operation<Wish, Paid> AUTHORIZE =
      Operation.of("bank", "authorize", Paid.class).question();

  @Workflow
  public static Ticket book(Flow flow, Wish wish) {
    var seat = flow.tryTake(SEATS.at(wish.show()).where(Seat::row, Is.atMost(10)));
    if (seat.isEmpty()) {
      throw flow.abort("sold-out");
    }
    flow.call(AUTHORIZE.keyed().within(Duration.ofHours(1)), wish);

    var ticket = new Ticket(wish.holder(), seat.get());
    flow.put(TICKETS.at(wish.show()), ticket);
    return ticket;
  }
}
