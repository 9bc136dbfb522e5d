package dev.fermata.benchmarks.peers;

import static java.util.Comparator.comparingLong;

import java.util.List;
import java.util.Optional;

/**
 * All that was found of one system.
 *
 * @param points the trials after the warm-up, in the order in which they ran; the first is the calm
 *     one
 * @param problems wrong results, or why the trials ended early
 */
record SystemResult(SystemKind systemKind, List<Point> points, List<String> problems) {

  Optional<Point> calm() {
    return points.stream().findFirst().filter(point -> point.figures().answerToAck().count() > 0);
  }

  /** The trial at the highest rate that was sustained. */
  Optional<Point> peak() {
    return points.stream().skip(1).filter(Point::sustained).max(comparingLong(Point::rate));
  }

  /** If no higher rate has failed, the system may sustain more than its peak. */
  boolean isBounded() {
    long peak = peak().map(Point::rate).orElse(0L);
    return points.stream().anyMatch(point -> point.rate() > peak);
  }
}
