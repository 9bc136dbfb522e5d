package dev.fermata.benchmarks.peers;

import dev.fermata.benchmarks.purchase.Bench;
import dev.fermata.verification.driver.Driver;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.SeededChannels;
import dev.fermata.verification.driver.Traffic;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.plot.Figures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Fermata in the comparison, with every promise checked. The checker needs fresh channels, so each
 * trial has its own.
 */
final class FermataSystem implements SystemUnderTest {
  private final Rig rig;
  private final List<SeededChannels> unaudited = new ArrayList<>();
  private final List<String> violations = new ArrayList<>();

  FermataSystem(Rig rig) {
    this.rig = rig;
  }

  @Override
  public Driver driver() {
    return rig.driver();
  }

  @Override
  public Market market(Traffic traffic, long seed) {
    traffic.tune(rig.stubs());
    var market = Market.open(rig.driver(), rig.phase(), traffic, seed);
    unaudited.add(market.seededChannels());
    return market;
  }

  @Override
  public Duration cpu() {
    return rig.processes().cpu();
  }

  @Override
  public Figures endTrial(Window whole, Window measured) throws IOException {
    var history = rig.endPhase(unaudited.removeLast());
    var figures = Figures.of(history, measured);
    Bench.noteStarvation(history, figures, new Window(whole.beganAt(), rig.now()));
    rig.check(history, 1).violations().forEach(each -> violations.add(each.toString()));
    return figures;
  }

  @Override
  public List<String> violations() {
    return violations;
  }

  @Override
  public void close() {
    rig.close();
  }
}
