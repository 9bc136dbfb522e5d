package dev.fermata.proving.bench;

import dev.fermata.proving.checker.Checker;
import dev.fermata.proving.checker.Limits;
import dev.fermata.proving.driver.Driver;
import dev.fermata.proving.driver.Market;
import dev.fermata.proving.driver.Patience;
import dev.fermata.proving.history.Event.Window;
import dev.fermata.proving.history.History;
import dev.fermata.proving.history.HistoryFile;
import dev.fermata.stubs.Clock;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;

/**
 * One machine's share of a load that many make, against a cluster and stubs that run elsewhere. All
 * shares trade in one market and keep the stubs' time, so their histories can be judged as one.
 */
public record Share(List<URI> nodes, URI stubs, String market, int loops, Path file) {
  private static final int CLOCK_READINGS = 200;

  /** Trades, reads the books back, and leaves the history in the file. */
  public void drive(Load load, Scorecard card) throws IOException, InterruptedException {
    var clock = stubsClock(card);
    try (var history = new HistoryFile(file);
        var driver = new Driver(nodes, loops, clock, history)) {
      var trade = Market.open(driver, market, load.traffic(), load.seed());
      long start = clock.now();
      var window = load.window(start);
      history.accept(window);
      trade.trade(load.rate(), new Window(start, window.endedAt())).join();
      driver.drain(Patience.AMPLE);
      var _ = trade.books().audit();
    }
    card.say(
        "Nothing is checked yet. Gather %s, the other drivers' histories and the stubs', and run './fermata check' on them."
            .formatted(file));
  }

  /**
   * Checks merged histories, and gives the figures of the time in which all shares were measuring.
   */
  public static void judge(History merged, Limits limits, Scorecard card) {
    merged.all(Window.class).stream()
        .reduce(
            (one, other) ->
                new Window(
                    Math.max(one.beganAt(), other.beganAt()),
                    Math.min(one.endedAt(), other.endedAt())))
        .filter(window -> window.seconds() > 0)
        .ifPresent(
            window -> {
              card.note("windowSeconds", window.seconds());
              Figures.of(merged, window).addTo(card);
            });
    card.checked(Checker.check(merged, limits));
  }

  /** The reading with the shortest round trip is off by at most half of that. */
  private Clock stubsClock(Scorecard card) throws IOException, InterruptedException {
    var request = HttpRequest.newBuilder(stubs.resolve("/clock")).build();
    var clock = Clock.LOCAL;
    long shortest = Long.MAX_VALUE;
    try (var http = HttpClient.newHttpClient()) {
      for (int i = 0; i < CLOCK_READINGS; i++) {
        long sentAt = Clock.LOCAL.now();
        long theirs = Long.parseLong(http.send(request, BodyHandlers.ofString()).body());
        long roundTrip = Clock.LOCAL.now() - sentAt;
        if (roundTrip < shortest) {
          shortest = roundTrip;
          clock = new Clock(Clock.LOCAL.offsetMicros() + theirs - (sentAt + roundTrip / 2));
        }
      }
    }
    card.note("clockErrorMs", shortest / 2e3);
    return clock;
  }
}
