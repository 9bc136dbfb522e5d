package experiments;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.util.List;

/** The workflows that {@link HotTuples} runs. */
public final class Programs {
  public record None() {}

  public record Numbered(int n) {}

  public record Wish(List<String> keys, int quantity, boolean penniless) {}

  static final Channels<Numbered> COUNTERS = Channels.named("counter", Numbered.class);
  static final Channels<Numbered> JOBS = Channels.named("jobs", Numbered.class);
  static final Channels<None> STOCK = Channels.named("stock", None.class);
  static final Operation<None, None> GATE = Operation.<None, None>of("gate", "pass", None.class).keyed();

  @Workflow
  public static None increment(Flow flow, Wish wish) {
    for (var key : wish.keys()) {
      flow.put(COUNTERS.at(key), new Numbered(flow.take(COUNTERS.at(key)).n() + 1));
    }
    return flow.call(GATE, new None());
  }

  @Workflow
  public static None buy(Flow flow, Wish wish) {
    for (var key : wish.keys()) {
      if (!flow.tryTake(STOCK.at(key), wish.quantity())) throw flow.abort("sold-out");
    }
    if (wish.penniless() && !flow.tryTake(STOCK.at("last-cent"), 1)) throw flow.abort("no-funds");
    return flow.call(GATE, new None());
  }

  @Workflow
  public static None work(Flow flow, None input) {
    flow.take(JOBS.at(""));
    return flow.call(GATE, new None());
  }
}
