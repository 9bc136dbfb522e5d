package dev.fermata.testkit.values;

import com.fasterxml.jackson.annotation.JsonAlias;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Omittable;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.values.Values.Everything;
import dev.fermata.testkit.values.Values.Payment;
import dev.fermata.testkit.values.Values.Size;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A program that reads a tuple, and then looks for it by what it has read. */
final class Lookups {
  record Key(String key) {}

  record Stop(Optional<String> note, Set<Duration> waits) {}

  record Slot(
      OffsetDateTime at,
      ZonedDateTime zoned,
      OffsetTime opens,
      Period period,
      ZoneId zone,
      float weight,
      Size size,
      Optional<String> holder,
      @Omittable int seats,
      List<Stop> stops,
      Map<Duration, Double> rates,
      Payment payment,
      Map<Integer, LocalDate> dates,
      Map<Double, Map<BigDecimal, YearMonth>> months) {}

  record Parcel(double length, float weight, Size size, Payment payment) {}

  record Trip(
      @JsonAlias("paid") Payment payment,
      @Omittable int seats,
      Map<Duration, Integer> rates,
      Map<Integer, String> names) {}

  private Lookups() {}

  /** Returns how many trips pass each of some tests of inner fields. */
  @Workflow
  static List<Long> trips(Flow flow, Key key) {
    var trips = Channels.named("trips", Trip.class).at(key.key());
    return List.of(
        flow.count(trips.where("payment.lastFour", "1234")),
        flow.count(trips.where("payment.lastFour", Is.between("1", "2"))),
        flow.count(trips.where(Trip::seats, Is.atMost(0))),
        flow.count(trips.where("rates.PT1M", 1)),
        flow.count(trips.where("rates.PT1M", Is.atLeast(1))),
        flow.count(trips.where("names.10", "ten")));
  }

  /** Returns how many parcels are at the oldest one's values, beyond them, and paid by card. */
  @Workflow
  static List<Long> parcels(Flow flow, Key key) {
    var parcels = Channels.named("parcels", Parcel.class).at(key.key());
    var it = flow.read(parcels);
    return List.of(
        flow.count(parcels.where(Parcel::length, Is.between(it.length(), it.length()))),
        flow.count(parcels.where(Parcel::weight, Is.between(it.weight(), it.weight()))),
        flow.count(parcels.where(Parcel::size, Is.between(it.size(), it.size()))),
        flow.count(parcels.where(Parcel::length, Is.above(it.length()))),
        flow.count(parcels.where(Parcel::weight, Is.below(it.weight()))),
        flow.count(parcels.where("payment.lastFour", Is.atLeast("1"))));
  }

  /** Returns how many tuples equal the oldest one in each field, and then as a whole. */
  @Workflow
  static List<Long> slots(Flow flow, Key key) {
    var slots = Channels.named("slots", Slot.class).at(key.key());
    var slot = flow.read(slots);
    var lastFour = slot.payment() instanceof Payment.Card card ? card.lastFour() : null;
    return List.of(
        flow.count(slots.where(Slot::at, slot.at())),
        flow.count(slots.where(Slot::zoned, slot.zoned())),
        flow.count(slots.where(Slot::opens, slot.opens())),
        flow.count(slots.where(Slot::period, slot.period())),
        flow.count(slots.where(Slot::zone, slot.zone())),
        flow.count(slots.where(Slot::weight, slot.weight())),
        flow.count(slots.where(Slot::size, slot.size())),
        flow.count(slots.where(Slot::holder, slot.holder())),
        flow.count(slots.where(Slot::seats, slot.seats())),
        flow.count(slots.where(Slot::stops, slot.stops())),
        flow.count(slots.where(Slot::rates, slot.rates())),
        flow.count(slots.where(Slot::payment, slot.payment())),
        flow.count(slots.where("payment.lastFour", lastFour)),
        flow.count(slots.where(Slot::dates, slot.dates())),
        flow.count(slots.where(Slot::months, slot.months())),
        flow.count(slots.exactly(slot)));
  }

  @Workflow
  static Everything takeExactly(Flow flow, Everything value) {
    return flow.tryTake(Values.ALL.at("").exactly(value)).orElseThrow();
  }
}
