package dev.fermata.testkit;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.stream.IntStream;

/** Holds something across its waits that no checkpoint can. */
final class Hoarder {
  record Size(int items) {}

  private Hoarder() {}

  @Workflow
  static Size hoard(Flow flow, Size size) {
    var stream = IntStream.range(0, size.items());
    flow.sleep(Duration.ofSeconds(1));
    flow.sleep(Duration.ofSeconds(1));
    return new Size((int) stream.count());
  }
}
