package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.ArrayList;
import java.util.List;

/** Phantoms: a booking rests on how many others match, and clears them out when they are enough. */
public final class Rooms {
  public record Guest(String name, int night) {}

  public record Booking(String room, int night, int beds) {}

  public record Booked(long found, List<Guest> evicted) {}

  private static final Channels<Guest> GUESTS = Channels.named("guests", Guest.class);

  private Rooms() {}

  @Workflow
  public static Booked lodge(Flow flow, Booking booking) {
    var room = GUESTS.at(booking.room());
    var thatNight = room.where(Guest::night, booking.night());
    long found = flow.count(thatNight);
    var evicted = new ArrayList<Guest>();
    if (found >= booking.beds()) {
      for (var copies : flow.takeAll(thatNight)) {
        evicted.add(copies.tuple());
      }
    }
    flow.put(room, new Guest(flow.id(), booking.night()));
    return new Booked(found, evicted);
  }
}
