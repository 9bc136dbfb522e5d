package dev.fermata.testkit;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.SkipsMalformed;
import java.time.Duration;

/** What {@link OldStock} and {@link NewStock} share. */
final class Stock {
  record Unit(int grams) {}

  @SkipsMalformed
  record SoundUnit(int grams) {
    SoundUnit {
      if (grams < 0) {
        throw new IllegalArgumentException("negative");
      }
    }
  }

  static final Channel<Unit> UNITS = Channels.named("stock", Unit.class).asStock().at("");
  static final Operation<Unit, Unit> REVIEW = Operation.of("boss", "review", Unit.class);

  private Stock() {}

  static long report(Flow flow, Class<? extends Record> type) {
    long count = flow.count(Channels.named("stock", type).at(""));
    flow.call(REVIEW, new Unit(0));
    return count;
  }

  /** Whether it has found a light unit, and slept on it. */
  static boolean rests(Flow flow) {
    boolean light = flow.read(UNITS).grams() == 1;
    if (light) {
      flow.sleep(Duration.ofHours(1));
    }
    return light;
  }
}
