package dev.fermata.proving.peers;

import dev.fermata.proving.driver.Commands;
import dev.fermata.proving.driver.Example;
import dev.fermata.proving.driver.Rig;
import dev.fermata.proving.driver.Setup;
import dev.fermata.proving.driver.Traffic;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Runs each system alone through the same trials, and then finds the floor under all of them. */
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
   * @param mostTrials how many rates a search may try
   */
  public record Terms(
      List<Entrant> entrants,
      Map<Entrant, Double> firstRates,
      Traffic traffic,
      long seed,
      Duration warmUp,
      Duration window,
      int mostTrials) {

    public Terms {
      if (!window.isPositive() || mostTrials < 1) {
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
    if (terms.entrants().stream().anyMatch(entrant -> entrant != Entrant.FERMATA)) {
      out.println("Installing the peers, unless they are there...");
      Kit.install("node");
    }
    FreshMemory.breakIn();
    var standings = new ArrayList<Standing>();
    Optional<Floor> floor = Optional.empty();
    for (var entrant : terms.entrants()) {
      var standing = compete(entrant);
      standings.add(standing);
      if (entrant == Entrant.FERMATA) {
        floor =
            standing.peak().or(standing::calm).flatMap(point -> findFloor((double) point.rate()));
      }
    }
    var summary = new Summary(terms.seed(), standings, floor);
    summary.save(folder);
    out.println("\nThe plots and all figures are in " + folder + "\n" + summary);
    return summary.isComplete() ? 0 : 1;
  }

  /** A system that breaks keeps the points it has, and does not cost the others theirs. */
  private Standing compete(Entrant entrant) {
    out.println(entrant.title());
    var points = new ArrayList<Point>();
    var problems = new ArrayList<String>();
    try (var contender = start(entrant)) {
      var trials = new Trials(contender, terms.traffic(), terms.seed(), entrant.p99Millis(), out);
      double firstRate = terms.firstRates().getOrDefault(entrant, entrant.expectedRate());
      trials.warmUp(firstRate, terms.warmUp());
      // The gentle trials go first, before an overload can leave anything behind.
      points.add(trials.run(CALM_RATE, terms.window()));
      points.add(trials.run(firstRate / 2, terms.window()));
      var search = new Search(firstRate);
      for (int trial = 0; trial < terms.mostTrials() && !search.isDone(); trial++) {
        points.add(trials.run(search.next(), terms.window()));
        search.learn(points.getLast().sustained());
      }
      problems.addAll(contender.violations());
    } catch (IOException | RuntimeException e) {
      problems.add("It did not finish: " + e);
    }
    return new Standing(entrant, points, problems);
  }

  private Contender start(Entrant entrant) throws IOException {
    Commands.run("sync"); // What the last system left unwritten must not slow this one's disk.
    return switch (entrant) {
      case FERMATA -> new FermataContender(Rig.start(setup, Example.TIDEWELL));
      case RESTATE -> PeerContender.start(new Restate(port()), setup, terms.traffic());
      case DBOS -> PeerContender.start(new Dbos(port()), setup, terms.traffic());
    };
  }

  private Optional<Floor> findFloor(double rate) {
    out.println("HTTP alone");
    try (var relay = PeerContender.start(new BareHttp(port()), setup, terms.traffic())) {
      var trials =
          new Trials(relay, terms.traffic(), terms.seed(), Entrant.FERMATA.p99Millis(), out);
      trials.warmUp(rate, terms.warmUp().dividedBy(2));
      var http = trials.run(rate, terms.window());
      var _ = relay.violations();
      Commands.run("sync");
      return Optional.of(new Floor(http, ReplicatedWrites.timeTwo(setup.scratch(), CALM_RATE)));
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
