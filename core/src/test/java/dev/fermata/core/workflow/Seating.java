package dev.fermata.core.workflow;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** The program of {@link LostRacesTest}. */
final class Seating {
  record Seat(int number) {}

  record Wish() {}

  private Seating() {}

  @Workflow
  static String book(Flow flow, Wish wish) {
    return flow.reserve(Channels.named("seats", Seat.class).at(""), 1, Duration.ofHours(1))
        .outcome()
        .name();
  }
}
