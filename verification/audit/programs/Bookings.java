package audit;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** One workflow with a reservation, prepares, messages and labels. A new price rewinds it. */
public final class Bookings {
  public record Seat() {}

  public record Price(int cents) {}

  public record Ticket(String id) {}

  public record Wish(String show, int seats, int reserveMs, String tariff, String to) {}

  public record Charge(String order, int cents) {}

  public record Hold(String ref) {}

  public record Note(String name, String wants) {}

  public record Heard(String names) {}

  public record Stage(int notes) {}

  public record Booked(String hold, int cents, List<String> notes) {}

  static final Channels<Seat> SEATS = Channels.named("seats", Seat.class);
  static final Channels<Price> PRICES = Channels.named("prices", Price.class);
  static final Channels<Ticket> TICKETS = Channels.named("tickets", Ticket.class);
  static final Mailbox<Note, Heard> NOTES = Mailbox.of("notes", Note.class, Heard.class);
  static final Operation<Charge, Hold> CARD = Operation.of("bank", "card", Hold.class).prepares();
  static final Operation<Charge, Hold> EXTRA =
      Operation.of("bank", "extra", Hold.class).prepares().within(Duration.ofMillis(500));
  static final Operation<Charge, Hold> DEBIT =
      Operation.of("ledger", "debit", Hold.class).prepares().within(Duration.ofHours(1));

  @Workflow(onEnd = "desk/ended")
  public static Booked book(Flow flow, Wish wish) {
    flow.label("guest", wish.to());
    flow.publish(new Stage(0));
    takeSeats(flow, wish);
    var charge = new Charge(flow.id(), flow.read(PRICES.at(wish.tariff())).cents());
    Hold hold;
    try {
      hold = flow.call(CARD, charge);
    } catch (CallFailed e) {
      throw flow.abort("unpaid");
    }
    var extra = flow.fork(branch -> offerExtra(branch, wish));
    var notes = listen(flow);
    extra.cancel();
    flow.put(TICKETS.at(wish.to()), new Ticket(flow.id()), wish.seats());
    flow.atCommit(DEBIT, charge);
    return new Booked(hold.ref(), charge.cents(), notes);
  }

  private static void takeSeats(Flow flow, Wish wish) {
    if (wish.reserveMs() > 0) {
      var seats =
          flow.reserve(SEATS.at(wish.show()), wish.seats(), Duration.ofMillis(wish.reserveMs()));
      if (!seats.isGranted()) {
        throw flow.abort(seats.isContested() ? "contested" : "sold-out");
      }
    } else if (!flow.tryTake(SEATS.at(wish.show()), wish.seats())) {
      throw flow.abort("sold-out");
    }
  }

  /** It is cancelled unless its prepare fails, so that prepare is never confirmed. */
  private static boolean offerExtra(Flow flow, Wish wish) {
    flow.label("extra", wish.to());
    try {
      flow.call(EXTRA, new Charge(flow.id(), 1));
    } catch (CallFailed e) {
      return false;
    }
    flow.sleep(Duration.ofDays(1));
    return true;
  }

  /** Each answer names all the notes so far, so it shows which run gave it. */
  private static List<String> listen(Flow flow) {
    var names = new ArrayList<String>();
    while (true) {
      var message = flow.receive(NOTES);
      String wants = message.body().wants();
      names.add(message.body().name());
      flow.publish(new Stage(names.size()));
      if (wants.equals("refusal")) {
        flow.refuse(message, String.join(" ", names));
      } else {
        flow.reply(message, new Heard(String.join(" ", names)));
      }
      if (wants.equals("abort")) {
        throw flow.abort("withdrawn");
      }
      if (wants.equals("commit")) {
        return names;
      }
    }
  }
}
