package dev.fermata.verification.plot;

import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** Percentiles, in milliseconds. */
public record Latency(long count, double p50, double p99, double p999, double max) {
  /** How late an outcome counts that never came: a day, which misses any target. */
  public static final long NEVER_MICROS = 86_400_000_000L;

  private static final int SIGNIFICANT_DIGITS = 3;

  public static Latency of(LongStream micros) {
    var histogram = new Histogram(SIGNIFICANT_DIGITS);
    micros.forEach(each -> histogram.recordValue(Math.max(0, each)));
    return new Latency(
        histogram.getTotalCount(),
        histogram.getValueAtPercentile(50) / 1e3,
        histogram.getValueAtPercentile(99) / 1e3,
        histogram.getValueAtPercentile(99.9) / 1e3,
        histogram.getMaxValue() / 1e3);
  }

  @Override
  public String toString() {
    return "p50 %.2f   p99 %.2f   p99.9 %.2f   max %.2f   (of %,d)"
        .formatted(p50, p99, p999, max, count);
  }
}
