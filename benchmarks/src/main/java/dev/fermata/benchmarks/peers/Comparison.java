package dev.fermata.benchmarks.peers;

import dev.fermata.verification.driver.Commands;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.Setup;
import dev.fermata.verification.driver.Traffic;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Runs each system alone through the same trials, and then measures the lower bound for all of
 * them.
 */
public final class Comparison {
  private static final int CALM_RATE = 25;
  private static final int USUAL_PORT = 24_000;

  private final Setup setup;
  private final Terms terms;
  private final PrintStream out;

  /**
   * What is compared, and for how long.
   *
   * @param firstRates where a system's search begins, if not at the usual rate
   * @param window how long each trial is measured
   * @param maxTrials how many rates a search may try
   */
  public record Terms(
      List<SystemKind> systemKinds,
      Map<SystemKind, Double> firstRates,
      Traffic traffic,
      long seed,
      Duration warmUp,
      Duration window,
      int maxTrials) {

    public Terms {
      if (!window.isPositive() || maxTrials < 1) {
        throw new IllegalArgumentException("Give at least one trial, of a second or more.");
      }
    }
  }

  public Comparison(Setup setup, Terms terms, PrintStream out) {
    this.setup = setup;
    this.terms = terms;
    this.out = out;
  }

  /** Leaves plots and points in the folder. Returns 1 if a result was wrong or missing, else 0. */
  public int run(Path folder) throws IOException {
    if (terms.systemKinds().stream().anyMatch(systemKind -> systemKind != SystemKind.FERMATA)) {
      out.println("Installing the peers, unless they are there...");
      PeerFiles.install("node");
    }
    FreshMemory.preTouch();
    var systemResults = new ArrayList<SystemResult>();
    Optional<LowerBound> floor = Optional.empty();
    for (var systemKind : terms.systemKinds()) {
      var systemResult = measure(systemKind);
      systemResults.add(systemResult);
      if (systemKind == SystemKind.FERMATA) {
        floor =
            systemResult
                .peak()
                .or(systemResult::calm)
                .flatMap(point -> findFloor((double) point.rate()));
      }
    }
    var summary = new Summary(terms.seed(), systemResults, floor);
    summary.save(folder);
    out.println("\nThe plots and all figures are in " + folder + "\n" + summary);
    return summary.isComplete() ? 0 : 1;
  }

  /** A system that breaks keeps the points it has, and does not cost the others theirs. */
  private SystemResult measure(SystemKind systemKind) {
    out.println(systemKind.title());
    var points = new ArrayList<Point>();
    var problems = new ArrayList<String>();
    try (var system = start(systemKind)) {
      var trials = new Trials(system, terms.traffic(), terms.seed(), systemKind.p99Millis(), out);
      double firstRate = terms.firstRates().getOrDefault(systemKind, systemKind.expectedRate());
      trials.warmUp(firstRate, terms.warmUp());
      // The gentle trials go first, before an overload can leave anything behind.
      points.add(trials.run(CALM_RATE, terms.window()));
      points.add(trials.run(firstRate / 2, terms.window()));
      var search = new Search(firstRate);
      for (int trial = 0; trial < terms.maxTrials() && !search.isDone(); trial++) {
        points.add(trials.run(search.next(), terms.window()));
        search.learn(points.getLast().sustained());
      }
      problems.addAll(system.violations());
    } catch (IOException | RuntimeException e) {
      problems.add("It did not finish: " + e);
    }
    return new SystemResult(systemKind, points, problems);
  }

  private SystemUnderTest start(SystemKind systemKind) throws IOException {
    Commands.run("sync"); // What the last system left unwritten must not slow this one's disk.
    return switch (systemKind) {
      case FERMATA -> new FermataSystem(Rig.start(setup, Example.TIDEWELL));
      case RESTATE -> PeerSystem.start(new Restate(port()), setup, terms.traffic());
      case DBOS -> PeerSystem.start(new Dbos(port()), setup, terms.traffic());
    };
  }

  private Optional<LowerBound> findFloor(double rate) {
    out.println("HTTP alone");
    try (var relay = PeerSystem.start(new BareHttp(port()), setup, terms.traffic())) {
      var trials =
          new Trials(relay, terms.traffic(), terms.seed(), SystemKind.FERMATA.p99Millis(), out);
      trials.warmUp(rate, terms.warmUp().dividedBy(2));
      var http = trials.run(rate, terms.window());
      var _ = relay.violations();
      Commands.run("sync");
      return Optional.of(
          new LowerBound(http, ReplicatedWrites.timeTwo(setup.scratch(), CALM_RATE)));
    } catch (IOException | RuntimeException e) {
      out.println("  The floor was not found: " + e);
      return Optional.empty();
    }
  }

  private int port() {
    int asked = setup.plan().apply(setup.scratch()).port();
    return asked == 0 ? USUAL_PORT : asked;
  }
}
