package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Channels;
import dev.fermata.api.Copies;
import dev.fermata.api.Flow;
import dev.fermata.api.Fork;
import dev.fermata.api.Operation;
import dev.fermata.api.Reserved;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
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
   * @param scatters whether each guest reserves in a branch, in a way that each rewind changes
   * @param plan the other sizes that its reservation has first, with a renewal after each
   */
  public record Party(
      String hall,
      int size,
      long reserveMillis,
      long napMillis,
      boolean dithers,
      boolean scatters,
      boolean regrets,
      List<Integer> plan) {
    List<Integer> sizes() {
      var sizes = new ArrayList<>(plan);
      sizes.add(size);
      return sizes;
    }

    /** Whether it reads the counter only after its changes, so that no rewind undoes those. */
    boolean looksLate() {
      return !plan.isEmpty() && napMillis % 2 == 0;
    }

    /** Whether it must get the seats that it names. A run that is rewound past a cut need not. */
    public boolean keepsItsWord() {
      boolean cuts = !sizes().equals(sizes().stream().sorted().toList());
      return reserveMillis > FRAGILE_MILLIS && (!cuts || looksLate());
    }
  }

  /** A read of this is rewound by each increment. */
  public record Counter(long value) {}

  public record Seated(List<Seat> seats) {}

  /** What a party says that it has reserved. */
  public record Boast(String hall, List<Seat> seats) {}

  public record Nod() {}

  public static final String USHER = "usher";

  private static final Operation<Boast, Nod> BOAST =
      Operation.of(USHER, "boast", Nod.class).keyed().question();
  private static final Channels<Seat> SEATS = Channels.named("seats", Seat.class).asStock();
  private static final Channels<Counter> COUNTERS =
      Channels.named("counters", Counter.class).asStock();

  private Seats() {}

  @Workflow
  public static Seated seat(Flow flow, Party party) {
    long counter = party.looksLate() ? 0 : flow.read(COUNTERS.at(party.hall())).value();
    if (party.dithers()) {
      var whim = flow.fork(branch -> branch.reserve(SEATS.at(party.hall()), 1, Duration.ofDays(1)));
      flow.sleep(Duration.ofMillis(party.napMillis() / 8));
      whim.cancel();
    }
    var seats = party.scatters() ? scatter(flow, party, counter) : together(flow, party);
    flow.sleep(Duration.ofMillis(party.napMillis()));
    if (party.regrets()) {
      throw flow.abort("regretted");
    }
    return new Seated(seats);
  }

  private static List<Seat> together(Flow flow, Party party) {
    var seats = each(party.reserveMillis() == 0 ? take(flow, party) : settleOn(flow, party));
    if (party.looksLate()) {
      var _ = flow.read(COUNTERS.at(party.hall()));
    }
    boast(flow, party, seats);
    var _ = Oracle.askAt(flow, Oracle.CONSULT, seats.toString(), "");
    return seats;
  }

  /** The counter says which guest comes last, and whether a plain take comes first. */
  private static List<Seat> scatter(Flow flow, Party party, long counter) {
    var seats = new ArrayList<Seat>();
    var extra = counter % 3 == 2 ? flow.tryTake(SEATS.at(party.hall())).orElse(null) : null;
    var guests = new ArrayList<Fork<List<Seat>>>();
    for (int i = 0; i < party.size(); i++) {
      var delay = Duration.ofMillis((counter + i) % party.size() * party.napMillis());
      guests.add(
          flow.fork(
              branch -> {
                branch.sleep(delay);
                return each(reserve(branch, party, 1).tuples());
              }));
    }
    for (int i = 0; i < party.size(); i++) {
      seats.addAll(guests.get(i).join());
    }
    boast(flow, party, seats);
    if (extra != null) {
      seats.add(extra);
    }
    return seats;
  }

  private static void boast(Flow flow, Party party, List<Seat> seats) {
    if (party.keepsItsWord()) {
      var _ = flow.call(BOAST, new Boast(party.hall(), seats));
    }
  }

  private static List<Seat> each(List<Copies<Seat>> tuples) {
    var seats = new ArrayList<Seat>();
    for (var copies : tuples) {
      for (long i = 0; i < copies.count(); i++) {
        seats.add(copies.tuple());
      }
    }
    return seats;
  }

  private static List<Copies<Seat>> take(Flow flow, Party party) {
    var want = SEATS.at(party.hall()).take(party.size());
    var matched = flow.tryMatch(want);
    if (matched.isEmpty()) {
      throw flow.abort("full");
    }
    return matched.get().all(want);
  }

  /**
   * The seats that it keeps through all its changes must never be free, so it names those first.
   */
  private static List<Copies<Seat>> settleOn(Flow flow, Party party) {
    var sizes = party.sizes();
    var reserved = reserve(flow, party, sizes.getFirst());
    if (sizes.size() > 1) {
      boast(flow, party, List.copyOf(each(reserved.tuples()).subList(0, Collections.min(sizes))));
    }
    for (int size : sizes.subList(1, sizes.size())) {
      flow.sleep(Duration.ofMillis(party.napMillis() / 4));
      var resized = flow.resize(reserved, size);
      if (!resized.isGranted()) {
        throw flow.abort("reserved");
      }
      reserved = flow.renew(resized, Duration.ofMillis(party.reserveMillis()));
      if (!reserved.isGranted()) {
        throw flow.abort(party.reserveMillis() > FRAGILE_MILLIS ? "not-renewed" : "reserved");
      }
    }
    return reserved.tuples();
  }

  private static Reserved<Seat> reserve(Flow flow, Party party, int size) {
    var reserved =
        flow.reserve(SEATS.at(party.hall()), size, Duration.ofMillis(party.reserveMillis()));
    if (!reserved.isGranted()) {
      throw flow.abort(reserved.isContested() ? "reserved" : "full");
    }
    return reserved;
  }
}
