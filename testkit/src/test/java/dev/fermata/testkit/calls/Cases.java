package dev.fermata.testkit.calls;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;

/** A case that passes from one clerk's inbox to another's. */
final class Cases {
  record Stop(String clerk, int due) {}

  record Route(List<Stop> stops, int minutesAtEach) {}

  private Cases() {}

  @Workflow
  static void open(Flow flow, Route route) {
    for (var stop : route.stops()) {
      flow.label("clerk", stop.clerk());
      flow.label("due", "" + stop.due());
      flow.sleep(Duration.ofMinutes(route.minutesAtEach()));
    }
  }
}
