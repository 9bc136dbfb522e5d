package dev.fermata.verification.simulation;

import dev.fermata.verification.simulation.faults.Fault;
import dev.fermata.verification.simulation.world.CoveragePoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Many seeds, on many cores, and their totals. */
public final class SeedRunner {
  /** A usual seed takes a few seconds, and one with a crowd up to a minute in a new JVM. */
  private static final Duration MAX_CPU_OF_A_SEED = Duration.ofMinutes(5);

  private final List<Report> failed = new ArrayList<>();
  private final Map<Fault, Long> hits = new EnumMap<>(Fault.class);
  private final Map<CoveragePoint, Long> paths = new EnumMap<>(CoveragePoint.class);
  private final Consumer<Report> onFailure;
  private long seeds;
  private long commits;
  private long simulatedMillis;

  private SeedRunner(Consumer<Report> onFailure) {
    this.onFailure = onFailure;
  }

  /** Runs {@code count} seeds from {@code first} on, or fewer once so many have failed. */
  public static SeedRunner run(
      long first, long count, int threads, int maxFailures, Consumer<Report> onFailure) {
    var seedRunner = new SeedRunner(onFailure);
    var watch = new SeedWatch(MAX_CPU_OF_A_SEED);
    var next = new AtomicLong(first);
    Runnable work =
        () -> {
          for (long seed = next.getAndIncrement();
              seed < first + count && seedRunner.failed().size() < maxFailures;
              seed = next.getAndIncrement()) {
            seedRunner.add(watch.run(seed, Simulation::run));
          }
        };
    // Nothing can stop a thread that spins, so it must not keep the JVM alive.
    Executor ownThread = task -> Thread.ofPlatform().daemon().start(task);
    var tasks = Stream.generate(() -> CompletableFuture.runAsync(work, ownThread)).limit(threads);
    var all = CompletableFuture.allOf(tasks.toArray(CompletableFuture[]::new));
    while (!all.thenApply(_ -> true).completeOnTimeout(false, 1, TimeUnit.SECONDS).join()) {
      watch.check();
    }
    return seedRunner;
  }

  /** How many of so many seeds have an archive, unless somebody chooses. Those are below 0. */
  public static long withAnArchive(long seeds) {
    return seeds / 8;
  }

  public synchronized List<Report> failed() {
    return List.copyOf(failed);
  }

  /** The faults that never hit, and the paths that no seed took. */
  public synchronized List<Enum<?>> missed() {
    return Stream.<Enum<?>>concat(Stream.of(Fault.values()), Stream.of(CoveragePoint.values()))
        .filter(wanted -> !hits.containsKey(wanted) && !paths.containsKey(wanted))
        .toList();
  }

  @Override
  public synchronized String toString() {
    return """
        %,d seeds, of which %,d failed: %,d commits in %,.1f simulated hours.
        Faults that hit: %s
        Paths taken: %s
        Never seen: %s\
        """
        .formatted(seeds, failed.size(), commits, simulatedMillis / 3.6e6, hits, paths, missed());
  }

  private synchronized void add(Report report) {
    seeds++;
    commits += report.commits();
    simulatedMillis += report.simulatedMillis();
    report.hits().forEach((fault, count) -> hits.merge(fault, count, Long::sum));
    report.paths().forEach((path, count) -> paths.merge(path, count, Long::sum));
    if (!report.passed()) {
      failed.add(report);
      onFailure.accept(report);
    }
  }
}
