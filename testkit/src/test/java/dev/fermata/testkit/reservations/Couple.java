package dev.fermata.testkit.reservations;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Reserves two copies of one tuple, in two branches. A tuple says how long the first waits. */
final class Couple {
  record Unit() {}

  record Delay(int minutes) {}

  static final Channel<Unit> SEATS = Channels.named("seats", Unit.class).at("hall");
  static final Channel<Delay> DELAYS = Channels.named("delays", Delay.class).at("hall");

  private Couple() {}

  @Workflow
  static void book(Flow flow, Unit unused) {
    int delay = flow.tryRead(DELAYS).map(Delay::minutes).orElse(0);
    var first = flow.fork(branch -> reserveAfter(branch, delay));
    var second = flow.fork(branch -> reserveAfter(branch, 0));
    first.join();
    second.join();
    flow.sleep(Duration.ofMinutes(10));
  }

  @Workflow
  static boolean rival(Flow flow, Unit unused) {
    return flow.reserve(SEATS, 1, Duration.ofDays(1)).isGranted();
  }

  private static Unit reserveAfter(Flow flow, int minutes) {
    if (minutes > 0) {
      flow.sleep(Duration.ofMinutes(minutes));
    }
    return flow.reserve(SEATS, 1, Duration.ofDays(1)).tuple();
  }
}
