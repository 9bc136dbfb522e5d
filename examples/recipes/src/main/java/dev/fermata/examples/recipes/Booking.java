package dev.fermata.examples.recipes;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Reserve, and then pay: the guest gets the seat and is charged, or neither. */
public final class Booking {
  public record Wish(String show, String card) {}

  public record Seat(int number, long cents) {}

  public record Charge(String card, long cents) {}

  public record Hold(String id) {}

  static final Channels<Seat> SEATS = Channels.named("seats", Seat.class).asStock();
  static final Operation<Charge, Hold> AUTHORIZE =
      Operation.of("bank", "authorize", Hold.class)
          .prepares("capture", "void")
          .within(Duration.ofMinutes(10));

  @Workflow
  public static Seat book(Flow flow, Wish wish) {
    var seat = flow.reserve(SEATS.at(wish.show()), 1, Duration.ofMinutes(15));
    if (!seat.isGranted()) {
      throw flow.abort(seat.isContested() ? "try-later" : "sold-out");
    }
    try {
      flow.call(AUTHORIZE, new Charge(wish.card(), seat.tuple().cents()));
    } catch (CallFailed e) {
      throw flow.abort("unpaid");
    }
    return seat.tuple();
  }

  private Booking() {}
}
