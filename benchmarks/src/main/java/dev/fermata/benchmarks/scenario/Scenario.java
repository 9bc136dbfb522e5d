package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Load;
import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.verification.driver.Setup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** A benchmark of load and faults on real processes, which ends in figures with targets. */
public interface Scenario {

  void run(Terms terms, Scorecard card) throws IOException;

  /** Whether it must run in a network namespace of its own. */
  default boolean needsSandbox() {
    return false;
  }

  /**
   * What the user asked for.
   *
   * @param load the ordinary trade, for scenarios that have some
   * @param p99Millis the wait within which a rate counts as sustained
   * @param limit the highest such rate, if a scenario need not search for it
   * @param duration how long the scenario's main phase lasts, if not as long as it would choose
   * @param scale multiplies its sizes
   * @param variants those to run; all if empty
   */
  record Terms(
      Setup setup,
      Load load,
      double p99Millis,
      Optional<Double> limit,
      Optional<Duration> duration,
      double scale,
      List<String> variants) {

    int scaled(int size) {
      return Math.max(1, (int) Math.round(size * scale));
    }

    <V extends Enum<V>> List<V> chosen(V[] all) {
      var labels = Stream.of(all).map(Terms::label).toList();
      if (!labels.containsAll(variants)) {
        throw new IllegalArgumentException("This scenario's variants are " + labels + ".");
      }
      return Stream.of(all).filter(v -> variants.isEmpty() || variants.contains(label(v))).toList();
    }

    static String label(Enum<?> variant) {
      return variant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }
}
