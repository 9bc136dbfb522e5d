package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.verification.chaos.nemesis.LinkShaper;
import java.io.IOException;
import java.util.List;

/** Three zones, 60 ms apart. Clients and services are next to whichever node they ask. */
final class Zones implements Scenario {
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final int ROUND_TRIP_MILLIS = 60;

  private enum Variant {
    ASKING_THE_HOME,
    ASKING_ANY_NODE
  }

  @Override
  public boolean needsSandbox() {
    return true;
  }

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    for (var variant : terms.chosen(Variant.values())) {
      var section = card.section(Terms.label(variant));
      try (var shaper = new LinkShaper()) {
        shaper.delay((from, to) -> zoneOf(from) == zoneOf(to) ? 0 : ROUND_TRIP_MILLIS / 2);
        var setup = terms.setup().with(plan -> shaper.intercept(plan.zones(ZONES)));
        try (var run = new FaultRun(setup, terms.load())) {
          measure(variant, run, section);
        }
      }
    }
  }

  private static void measure(Variant variant, FaultRun run, Scorecard card) throws IOException {
    if (variant == Variant.ASKING_THE_HOME) {
      run.rig.driver().preferHomes();
      run.rig.stubs().preferHomes();
    }
    run.awaitCalmEnd();
    run.finish(card);
    double roundTrips = run.figures(run.calm).answerToAck().p50() / ROUND_TRIP_MILLIS;
    if (variant == Variant.ASKING_THE_HOME) {
      card.atMost("medianRoundTrips", roundTrips, 3.5);
    } else {
      card.note("medianRoundTrips", roundTrips);
    }
  }

  /** Zones are dealt out to n1, n2 and so on in turn. */
  private static int zoneOf(String node) {
    return Integer.parseInt(node.substring(1)) % ZONES.size();
  }
}
