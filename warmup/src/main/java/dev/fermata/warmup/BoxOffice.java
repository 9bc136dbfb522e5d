package dev.fermata.warmup;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;

/**
 * The warm-up's program, which sells tickets. It is deployed like any other, so it may use only the
 * API.
 */
final class BoxOffice {
  record Booking(String show, long seats, String patron, List<String> agents) {}

  record Token() {}

  record Enquiry(String booking, String patron) {}

  record Price(long cents) {}

  record Consent(boolean given) {}

  record Ticket(String booking, long cents, List<Price> offers) {}

  private static final Channels<Token> SEATS = Channels.named("seats", Token.class).asStock();
  private static final Channels<Token> PURSES = Channels.named("purses", Token.class).asStock();
  private static final Channels<Ticket> SOLD = Channels.named("sold", Ticket.class);
  private static final Channels<Ticket> TICKETS = Channels.named("tickets", Ticket.class);

  private static final Operation<Enquiry, Price> PRICE =
      Operation.<Enquiry, Price>of("town", "price", Price.class).within(Duration.ofSeconds(1));
  private static final Operation<Enquiry, Consent> CONSENT =
      Operation.<Enquiry, Consent>of("town", "consent", Consent.class)
          .keyed()
          .within(Duration.ofMinutes(5));

  private BoxOffice() {}

  @Workflow
  static Ticket book(Flow flow, Booking booking) {
    if (!flow.tryTake(SEATS.at(booking.show()).exactly(new Token()), booking.seats())) {
      throw flow.abort("sold-out");
    }
    var enquiry = new Enquiry(flow.id(), booking.patron());
    var prices = flow.fork(branch -> askAround(branch, booking.agents(), enquiry));
    var consent = flow.fork(branch -> obtainConsent(branch, enquiry));

    var offers = prices.join();
    var ticket = new Ticket(flow.id(), offers.isEmpty() ? 1 : offers.getFirst().cents(), offers);
    consent.join();
    if (!flow.tryTake(PURSES.at(booking.patron()).exactly(new Token()), ticket.cents())) {
      throw flow.abort("penniless");
    }
    flow.put(SOLD.at(booking.show()), ticket);
    flow.put(TICKETS.at(booking.patron()), ticket);
    return ticket;
  }

  /**
   * Asks all agents for a price. The first gets a once call and the others keyed calls, to cover
   * both.
   */
  private static List<Price> askAround(Flow flow, List<String> agents, Enquiry enquiry) {
    var first = agents.getFirst();
    return flow.forkEach(
            agents,
            (branch, agent) -> branch.call(agent.equals(first) ? PRICE : PRICE.keyed(), enquiry))
        .first(agents.size());
  }

  private static Consent obtainConsent(Flow flow, Enquiry enquiry) {
    try {
      var consent = flow.call(CONSENT, enquiry);
      if (!consent.given()) {
        throw flow.abort("declined");
      }
      return consent;
    } catch (CallFailed e) {
      throw flow.abort("unanswered");
    }
  }
}
