package dev.fermata.verification.known;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.SkipsMalformed;
import java.time.Duration;

/** Counts a stock by the record that each version gives it, and then waits. */
final class Weights {
  record Unit(int grams) {}

  @SkipsMalformed
  record SoundUnit(int grams) {
    SoundUnit {
      if (grams < 0) {
        throw new IllegalArgumentException("negative");
      }
    }
  }

  private Weights() {}

  static long count(Flow flow, Class<? extends Record> type) {
    long count = flow.count(Channels.named("stock", type).at(""));
    flow.sleep(Duration.ofHours(1));
    return count;
  }
}
