package tickets;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Sells a seat for a payment. Either both change hands, or neither does. */
public final class BoxOffice {
  public record Wish(String show, String guest) {}

  public record Seat(int row, int number) {}

  public record Payment(String ref) {}

  public record Ticket(String guest, Seat seat, Payment payment) {}

  static final Channels<Seat> SEATS = Channels.named("seats", Seat.class).asStock();
  static final Channels<Payment> PAYMENTS = Channels.named("payments", Payment.class);
  static final Channels<Ticket> TICKETS = Channels.named("tickets", Ticket.class);

  private BoxOffice() {}

  @Workflow
  public static Ticket book(Flow flow, Wish wish) {
    // A take reserves nothing. If another guest commits first, this runs again from here.
    var seat = flow.tryTake(SEATS.at(wish.show()));
    if (seat.isEmpty()) {
      throw flow.abort("sold-out");
    }
    // Waits up to a day, on no thread and on no machine in particular.
    var payment = flow.take(PAYMENTS.at(wish.guest()), Duration.ofDays(1));
    if (payment.isEmpty()) {
      throw flow.abort("unpaid");
    }
    var ticket = new Ticket(wish.guest(), seat.get(), payment.get());
    flow.put(TICKETS.at(wish.show()), ticket);
    return ticket; // Commits: the seat, the payment and the ticket, all at once.
  }
}
