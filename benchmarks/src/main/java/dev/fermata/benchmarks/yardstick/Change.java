package dev.fermata.benchmarks.yardstick;

import java.util.Arrays;

/** By how much a figure differs between two builds, and the standard error of that, in percent. */
record Change(double percent, double errorPercent) {
  /**
   * Takes the geometric mean of the ratios of windows that ran at the same time. Noise that slows
   * both clusters alike therefore cancels out. It needs two windows or more.
   */
  static Change between(double[] base, double[] candidate) {
    var logs = new double[base.length];
    Arrays.setAll(logs, window -> Math.log(candidate[window] / base[window]));
    double mean = Arrays.stream(logs).average().orElseThrow();
    double squares = Arrays.stream(logs).map(log -> (log - mean) * (log - mean)).sum();
    return new Change(
        100 * Math.expm1(mean), 100 * Math.sqrt(squares / (logs.length - 1) / logs.length));
  }
}
