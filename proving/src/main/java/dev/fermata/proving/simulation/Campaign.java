package dev.fermata.proving.simulation;

import dev.fermata.proving.simulation.storm.Fault;
import dev.fermata.proving.simulation.world.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Many seeds, on many cores, and their totals. */
public final class Campaign {
  private final List<Report> failed = new ArrayList<>();
  private final Map<Fault, Long> hits = new EnumMap<>(Fault.class);
  private final Map<Path, Long> paths = new EnumMap<>(Path.class);
  private final Consumer<Report> onFailure;
  private long seeds;
  private long commits;
  private long simulatedMillis;

  private Campaign(Consumer<Report> onFailure) {
    this.onFailure = onFailure;
  }

  /** Runs {@code count} seeds from {@code first} on, or fewer once so many have failed. */
  public static Campaign run(
      long first, long count, int threads, int mostFailures, Consumer<Report> onFailure) {
    var campaign = new Campaign(onFailure);
    var next = new AtomicLong(first);
    Runnable work =
        () -> {
          for (long seed = next.getAndIncrement();
              seed < first + count && campaign.failed().size() < mostFailures;
              seed = next.getAndIncrement()) {
            campaign.add(Simulation.run(seed));
          }
        };
    try (var pool = Executors.newFixedThreadPool(threads)) {
      var tasks = Stream.generate(() -> CompletableFuture.runAsync(work, pool)).limit(threads);
      tasks.toList().forEach(CompletableFuture::join);
    }
    return campaign;
  }

  public synchronized List<Report> failed() {
    return List.copyOf(failed);
  }

  /** The faults that never hit, and the paths that no seed took. */
  public synchronized List<Enum<?>> missed() {
    return Stream.<Enum<?>>concat(Stream.of(Fault.values()), Stream.of(Path.values()))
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
