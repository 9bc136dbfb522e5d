package dev.fermata.testkit.reservations;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** Holders of reservations, and their rivals. */
final class BoxOffice {
  record Seat(int number) {
    Seat {
      if (number < 0) {
        throw new IllegalArgumentException("no seat has a negative number");
      }
    }
  }

  record Price(int cents) {}

  record Order(int seats, long minutes) {}

  record Ok() {}

  static final Channel<Seat> SEATS = Channels.named("seats", Seat.class).at("hall");
  static final Channel<Price> PRICES = Channels.named("prices", Price.class).asStock().at("hall");
  static final Operation<Seat, Ok> PAY = Operation.of("bank", "pay", Ok.class).keyed().question();

  private BoxOffice() {}

  @Workflow
  static Seat hold(Flow flow, Order order) {
    var _ = flow.tryRead(PRICES);
    var seats = flow.reserve(SEATS, order.seats(), Duration.ofMinutes(order.minutes()));
    if (!seats.isGranted()) {
      throw flow.abort(seats.outcome().name());
    }
    var _ = flow.call(PAY, seats.tuple());
    return seats.tuple();
  }

  @Workflow
  static void holdByPrice(Flow flow, Order order) {
    var seats = flow.reserve(SEATS, flow.read(PRICES).cents(), Duration.ofDays(1));
    var _ = flow.call(PAY, seats.tuple());
  }

  @Workflow
  static void holdAfterATake(Flow flow, Order order) {
    var _ = flow.take(SEATS, flow.count(PRICES));
    var _ = hold(flow, order);
    flow.sleep(Duration.ofDays(1));
  }

  @Workflow
  static List<Seat> holdInBranches(Flow flow, Order order) {
    var each = Collections.nCopies(order.seats(), 1);
    return flow.forkEach(each, (branch, n) -> branch.reserve(SEATS, n, Duration.ofDays(1)).tuple())
        .join();
  }

  @Workflow
  static String holdBesideATake(Flow flow, Order order) {
    var held = flow.fork(branch -> branch.reserve(SEATS, 1, Duration.ofDays(1)));
    var taken = flow.fork(branch -> branch.tryTake(SEATS));
    return held.join().tuples().size() + " held, " + taken.join().orElseThrow().number();
  }

  @Workflow
  static void dither(Flow flow, Order order) {
    var whim = flow.fork(branch -> hold(branch, order));
    flow.sleep(Duration.ofMinutes(1));
    whim.cancel();
    flow.sleep(Duration.ofDays(1));
  }

  @Workflow
  static void holdAndPutBack(Flow flow, Order order) {
    flow.put(SEATS, hold(flow, order));
  }

  @Workflow
  static void holdMore(Flow flow, Order order) {
    flow.put(SEATS, flow.reserve(SEATS, 1, Duration.ofMinutes(1)).tuple());
    var _ = flow.reserve(SEATS, 1, Duration.ofDays(1)).tuple();
    var _ = hold(flow, order);
  }

  @Workflow
  static Seat holdAfterAWhim(Flow flow, Order order) {
    var _ = flow.tryRead(PRICES);
    var whim = flow.fork(branch -> branch.reserve(SEATS, 1, Duration.ofDays(1)));
    flow.sleep(Duration.ofMinutes(1 + flow.count(PRICES)));
    whim.cancel();
    return hold(flow, order);
  }

  @Workflow
  static Seat holdLongAfterAWhim(Flow flow, Order order) {
    var _ = flow.tryRead(PRICES);
    var whim = flow.fork(branch -> branch.reserve(SEATS, 1, Duration.ofMinutes(order.minutes())));
    flow.sleep(Duration.ofMinutes(1));
    whim.cancel();
    flow.sleep(Duration.ofMinutes(10));
    return hold(flow, order);
  }

  @Workflow
  static Seat holdPatiently(Flow flow, Order order) {
    var _ = flow.tryRead(PRICES);
    while (true) {
      var seat = flow.reserve(SEATS, 1, Duration.ofDays(1));
      if (seat.isGranted()) {
        var _ = flow.call(PAY, seat.tuple());
        return seat.tuple();
      }
      flow.sleep(Duration.ofMinutes(1));
    }
  }

  @Workflow(pauseOnFailure = true)
  static Seat grab(Flow flow, Order order) {
    var seat = flow.take(SEATS, order.seats()).getFirst().tuple();
    flow.sleep(Duration.ofMinutes(order.minutes()));
    return seat;
  }

  @Workflow
  static boolean tryGrab(Flow flow, Order order) {
    return flow.tryTake(SEATS, order.seats());
  }

  @Workflow
  static void grabOrElse(Flow flow, Order order) {
    var _ = flow.await(SEATS.take().or(PRICES.read()));
  }

  @Workflow
  static void recount(Flow flow, Order order) {
    flow.put(SEATS, flow.takeAll(SEATS).getFirst().tuple(), order.seats());
  }

  @Workflow
  static long count(Flow flow, Order order) {
    return flow.tryRead(SEATS, order.seats()) ? flow.count(SEATS) : -1;
  }
}
