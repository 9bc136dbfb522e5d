package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A read-only workflow that looks at busy channels both before and after it waits. */
public final class Reports {
  public record Request(List<String> keys, long pauseMillis) {}

  /** For each key, its coins and the value of its counter. */
  public record Report(List<Long> coins, List<Long> counters) {}

  private static final Channels<Accounts.Coin> COINS = Channels.named("coins", Accounts.Coin.class);
  private static final Channels<Counters.Counter> COUNTERS =
      Channels.named("counters", Counters.Counter.class);

  private Reports() {}

  @Workflow(readOnly = true)
  public static Report summarize(Flow flow, Request request) {
    var coins = new ArrayList<Long>();
    for (var key : request.keys()) {
      coins.add(flow.count(COINS.at(key)));
      if (coins.size() == 1) {
        Oracle.ask(flow, Oracle.ASK, "coins " + coins.getFirst());
        flow.sleep(Duration.ofMillis(request.pauseMillis()));
      }
    }
    var counters =
        flow.forkEach(request.keys(), (branch, key) -> branch.read(COUNTERS.at(key)).value());
    return new Report(coins, counters.join());
  }
}
