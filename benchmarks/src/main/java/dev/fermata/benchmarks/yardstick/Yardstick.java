package dev.fermata.benchmarks.yardstick;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.node.local.Ports;
import dev.fermata.verification.driver.ScratchFolder;
import dev.fermata.verification.driver.Traffic;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Runs a cluster of each of two builds at the same time, on three cores each, and has them swap
 * cores four times a second. Both then meet the same noise, which is several times larger than most
 * steps. See journal/yardstick.md.
 */
public final class Yardstick {
  /** The cores of both clusters together. */
  public static final int CORES = 2 * ThreeNodes.COUNT;

  private static final Duration WINDOW = Duration.ofSeconds(3);
  private static final Duration BETWEEN_SWAPS = Duration.ofMillis(250);

  /** Cold nodes that got all the load at once would suspect each other. */
  private static final int STEPS_TO_FULL_LOAD = 8;

  /** What to compare, and under which load. */
  public record Terms(
      Path base,
      Path candidate,
      List<Integer> cores,
      int shards,
      Traffic traffic,
      int inFlight,
      Duration warmUp,
      int windows) {}

  private final Terms terms;
  private final LoadedCluster base;
  private final LoadedCluster candidate;
  private int swaps;

  private Yardstick(Terms terms, LoadedCluster base, LoadedCluster candidate) {
    this.terms = terms;
    this.base = base;
    this.candidate = candidate;
  }

  /** Returns whether every purchase that ended has committed. */
  public static boolean run(Terms terms, Scorecard card) throws IOException, InterruptedException {
    var builds = List.of(new Build(terms.base), new Build(terms.candidate));
    int firstPort = Ports.findFree(2 * CORES);
    try (var scratch = new ScratchFolder(Path.of(System.getProperty("java.io.tmpdir")), false)) {
      var starting =
          IntStream.of(0, 1)
              .mapToObj(side -> start(terms, builds.get(side), side, scratch, firstPort))
              .toList();
      try (var base = starting.getFirst().join();
          var candidate = starting.getLast().join()) {
        new Yardstick(terms, base, candidate).measure(card);
        long failed = base.notCommitted() + candidate.notCommitted();
        card.note("notCommitted", failed);
        scratch.proven(failed == 0);
        return failed == 0;
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    }
  }

  private static CompletableFuture<LoadedCluster> start(
      Terms terms, Build build, int side, ScratchFolder scratch, int firstPort) {
    var folder = scratch.cluster().resolve(side == 0 ? "base" : "candidate");
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            int port = firstPort + side * CORES;
            var cores = half(terms, side);
            return new LoadedCluster(build, folder, port, cores, terms.shards, terms.traffic);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread.ofPlatform().daemon()::start);
  }

  private static List<Integer> half(Terms terms, int number) {
    int from = number % 2 * ThreeNodes.COUNT;
    return terms.cores.subList(from, from + ThreeNodes.COUNT);
  }

  private void measure(Scorecard card) throws InterruptedException {
    card.say("Warming up for %d s.".formatted(terms.warmUp.toSeconds()));
    for (int step = 0; step < STEPS_TO_FULL_LOAD; step++) {
      int more = (terms.inFlight + STEPS_TO_FULL_LOAD - 1 - step) / STEPS_TO_FULL_LOAD;
      base.allowMoreInFlight(more);
      candidate.allowMoreInFlight(more);
      swapCoresFor(terms.warmUp.dividedBy(2 * STEPS_TO_FULL_LOAD));
    }
    swapCoresFor(terms.warmUp.dividedBy(2));

    var ofBase = new ArrayList<Totals>();
    var ofCandidate = new ArrayList<Totals>();
    for (int window = 0; window <= terms.windows; window++) {
      swapCoresFor(window == 0 ? Duration.ZERO : WINDOW);
      var reading = CompletableFuture.supplyAsync(base::totals);
      ofCandidate.add(candidate.totals());
      ofBase.add(reading.join());
    }
    describe(ofBase, card.section("base"));
    describe(ofCandidate, card.section("candidate"));
    compare(ofBase, ofCandidate, card.section("change"));
  }

  private void swapCoresFor(Duration time) throws InterruptedException {
    for (long left = time.dividedBy(BETWEEN_SWAPS); left > 0; left--) {
      swaps++;
      base.threads.moveTo(half(terms, swaps));
      candidate.threads.moveTo(half(terms, swaps + 1));
      Thread.sleep(BETWEEN_SWAPS);
    }
  }

  private static void describe(List<Totals> readings, Scorecard card) {
    var whole = readings.getLast().since(readings.getFirst());
    card.note("purchasesPerSecond", whole.rate());
    whole.costs().keySet().forEach(cost -> card.note(cost, whole.perPurchase(cost)));
  }

  private static void compare(List<Totals> base, List<Totals> candidate, Scorecard card) {
    record Figure(String name, ToDoubleFunction<Totals> of) {}
    for (var figure :
        List.of(
            new Figure("cpu", it -> it.perPurchase(Totals.CPU)),
            new Figure("lanesCpu", it -> it.perPurchase(Totals.cpuOf(ProcessThreads.Kind.LANES))),
            new Figure("rate", Totals::rate))) {
      var change = Change.between(byWindow(base, figure.of), byWindow(candidate, figure.of));
      card.note(figure.name + "Percent", change.percent());
      card.note(figure.name + "ErrorPercent", change.errorPercent());
    }
  }

  private static double[] byWindow(List<Totals> readings, ToDoubleFunction<Totals> figure) {
    return IntStream.range(1, readings.size())
        .mapToObj(end -> readings.get(end).since(readings.get(end - 1)))
        .mapToDouble(figure)
        .toArray();
  }
}
