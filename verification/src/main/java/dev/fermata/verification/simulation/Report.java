package dev.fermata.verification.simulation;

import dev.fermata.verification.simulation.faults.Fault;
import dev.fermata.verification.simulation.world.ClusterShape;
import dev.fermata.verification.simulation.world.CoveragePoint;
import java.util.List;
import java.util.Map;

/**
 * What came of one seed.
 *
 * @param digest the same whenever this seed is run on this code
 * @param hits the faults that struck while clients were waiting
 */
public record Report(
    long seed,
    ClusterShape shape,
    List<String> failures,
    long digest,
    long simulatedMillis,
    long commits,
    Map<Fault, Long> hits,
    Map<CoveragePoint, Long> paths) {
  private static final int FAILURES_SHOWN = 5;

  public boolean passed() {
    return failures.isEmpty();
  }

  @Override
  public String toString() {
    var text = new StringBuilder();
    text.append(
        "Seed %d %s, with digest %016x.".formatted(seed, passed() ? "passed" : "FAILED", digest));
    text.append(
        "\n  %s\n  %d commits in %d ms, under %s".formatted(shape, commits, simulatedMillis, hits));
    failures.stream().limit(FAILURES_SHOWN).forEach(failure -> text.append("\n  ").append(failure));
    if (!passed()) {
      text.append("\n  To see how: ./fermata simulate --seed %d --trace".formatted(seed));
    }
    return text.toString();
  }
}
