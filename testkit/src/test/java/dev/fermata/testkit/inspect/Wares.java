package dev.fermata.testkit.inspect;

import dev.fermata.api.Channels;
import dev.fermata.api.Operation;

/** What all versions of the shop share. */
public final class Wares {
  public record Ticket(long number) {}

  public record Job(int size) {}

  static final Channels<Ticket> TICKETS = Channels.named("tickets", Ticket.class);
  static final Channels<Ticket> SOLD = Channels.named("sold", Ticket.class);
  static final Operation<Job, Ticket> PRICE = Operation.of("till", "price", Ticket.class);

  private Wares() {}
}
