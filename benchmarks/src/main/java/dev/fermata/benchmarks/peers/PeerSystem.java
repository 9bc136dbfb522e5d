package dev.fermata.benchmarks.peers;

import dev.fermata.client.Credentials;
import dev.fermata.stubs.Clock;
import dev.fermata.stubs.Stubs;
import dev.fermata.stubs.http.NodeAccess;
import dev.fermata.verification.driver.Driver;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.ScratchFolder;
import dev.fermata.verification.driver.Setup;
import dev.fermata.verification.driver.StubRecorder;
import dev.fermata.verification.driver.Traffic;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.HistoryFile;
import dev.fermata.verification.plot.Figures;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** A peer under the driver and the stubs that Fermata gets. All its trials trade in one market. */
final class PeerSystem implements SystemUnderTest {
  private static final String MARKET = "market";
  private static final Duration DRAINING = Duration.ofMinutes(1);

  private final Peer peer;
  private final ScratchFolder scratch;
  private final Servers servers;
  private final Stubs stubs;
  private final Driver driver;
  private final Audit audit = new Audit();
  private volatile HistoryFile history;
  private int trial = 1;

  private PeerSystem(Peer peer, Setup setup) throws IOException {
    this.peer = peer;
    this.scratch = new ScratchFolder(setup.scratch(), setup.keep());
    this.servers = new Servers(scratch.cluster(), setup.plan().apply(scratch.cluster()).prefix());
    this.history = new HistoryFile(scratch.history(trial));
    var stubRecorder = new StubRecorder(this::record);
    this.stubs =
        Stubs.start(
            "127.0.0.1",
            0,
            setup.loops(),
            peer.urls(),
            peer.apiPaths(),
            NodeAccess.NONE,
            stubRecorder);
    this.driver =
        new Driver(
            peer.urls(),
            peer.apiPaths(),
            Credentials.NONE,
            setup.loops(),
            Clock.LOCAL,
            this::record);
  }

  static SystemUnderTest start(Peer peer, Setup setup, Traffic traffic) throws IOException {
    var started = new PeerSystem(peer, setup);
    try {
      var stubs = URI.create(setup.callScheme() + "://" + started.stubs.url().getAuthority());
      peer.start(started.servers, stubs);
      if (peer.needsStocking()) {
        var _ = Market.open(started.driver, MARKET, traffic, 0);
      }
      return started;
    } catch (IOException | RuntimeException e) {
      started.close();
      throw e;
    }
  }

  @Override
  public Driver driver() {
    return driver;
  }

  @Override
  public Market market(Traffic traffic, long seed) {
    traffic.tune(stubs);
    return Market.enter(driver, MARKET, traffic, seed);
  }

  @Override
  public Duration cpu() {
    return servers.cpu();
  }

  @Override
  public Figures endTrial(Window whole, Window measured) throws IOException {
    driver.drain(DRAINING);
    if (driver.open() > 0) {
      throw new IllegalStateException("It had not caught up a minute after the load stopped.");
    }
    var file = history;
    history = new HistoryFile(scratch.history(trial + 1));
    file.close();
    var ended = HistoryFile.read(List.of(scratch.history(trial++)));
    audit.add(ended);
    return Figures.of(ended, measured);
  }

  @Override
  public List<String> violations() throws IOException {
    var violations = peer.balances().map(audit::violations).orElse(List.of());
    scratch.proven(violations.isEmpty());
    return violations;
  }

  @Override
  public void close() {
    try (scratch;
        servers) {
      driver.close();
      stubs.close();
      history.close();
    }
  }

  private void record(Event event) {
    history.accept(event);
  }
}
