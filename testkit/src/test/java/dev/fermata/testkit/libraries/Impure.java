package dev.fermata.testkit.libraries;

import com.google.common.base.Stopwatch;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** Reads the clock, four calls deep in a library. */
final class Impure {
  record None() {}

  private Impure() {}

  @Workflow
  static boolean timed(Flow flow, None none) {
    return Stopwatch.createStarted().isRunning();
  }
}
