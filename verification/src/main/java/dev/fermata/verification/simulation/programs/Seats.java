package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Channels;
import dev.fermata.api.Copies;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Reservations: parties reserve scarce seats or just take them, name them, and are then rewound.
 */
public final class Seats {
  /** The simulation deletes some of the tickets that are to last this long. */
  public static final long FRAGILE_MILLIS = 3_600_001;

  public record Seat(int number) {}

  /**
   * @param reserveMillis 0 for a plain take
   * @param dithers whether it first reserves in a branch that it cancels
   */
  public record Party(
      String hall,
      int size,
      long reserveMillis,
      long napMillis,
      boolean dithers,
      boolean regrets) {}

  /** A read of this is rewound by each increment. */
  public record Counter() {}

  public record Seated(List<Seat> seats) {}

  private static final Channels<Seat> SEATS = Channels.named("seats", Seat.class);
  private static final Channels<Counter> COUNTERS = Channels.named("counters", Counter.class);

  private Seats() {}

  @Workflow
  public static Seated seat(Flow flow, Party party) {
    var _ = flow.read(COUNTERS.at(party.hall()));
    if (party.dithers()) {
      var whim = flow.fork(branch -> branch.reserve(SEATS.at(party.hall()), 1, Duration.ofDays(1)));
      flow.sleep(Duration.ofMillis(party.napMillis() / 8));
      whim.cancel();
    }
    var seats = new ArrayList<Seat>();
    for (var copies : party.reserveMillis() == 0 ? take(flow, party) : reserve(flow, party)) {
      for (long i = 0; i < copies.count(); i++) {
        seats.add(copies.tuple());
      }
    }
    var _ = Oracle.askAt(flow, Oracle.CONSULT, seats.toString(), "");
    flow.sleep(Duration.ofMillis(party.napMillis()));
    if (party.regrets()) {
      throw flow.abort("regretted");
    }
    return new Seated(seats);
  }

  private static List<Copies<Seat>> take(Flow flow, Party party) {
    var want = SEATS.at(party.hall()).take(party.size());
    var matched = flow.tryMatch(want);
    if (matched.isEmpty()) {
      throw flow.abort("full");
    }
    return matched.get().all(want);
  }

  private static List<Copies<Seat>> reserve(Flow flow, Party party) {
    var reserved =
        flow.reserve(
            SEATS.at(party.hall()), party.size(), Duration.ofMillis(party.reserveMillis()));
    if (!reserved.isGranted()) {
      throw flow.abort(reserved.isContested() ? "reserved" : "full");
    }
    return reserved.tuples();
  }
}
