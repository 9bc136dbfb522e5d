package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.ArrayList;
import java.util.List;

/** Read-modify-write. Any two on one counter conflict, so this is what rewinds most. */
public final class Counters {
  public record Counter(long value) {}

  /**
   * @param extraSteps private matches before each counter, which put checkpoints between the takes
   * @param asks whether it makes a once call after each take, which a rewind must not repeat
   */
  public record Increment(List<String> keys, int extraSteps, boolean asks) {}

  public record Incremented(List<Long> from, List<String> refs) {}

  private static final Channels<Counter> COUNTERS =
      Channels.named("counters", Counter.class).asStock();

  private Counters() {}

  @Workflow
  public static Incremented bump(Flow flow, Increment order) {
    var from = new ArrayList<Long>();
    var refs = new ArrayList<String>();
    var began = flow.now().toString();
    var scratch = flow.privateChannel(Counter.class);
    for (var key : order.keys()) {
      for (int round = 0; round < order.extraSteps(); round++) {
        flow.put(scratch, new Counter(round));
        flow.take(scratch);
      }
      long value = flow.take(COUNTERS.at(key)).value();
      flow.put(COUNTERS.at(key), new Counter(value + 1));
      from.add(value);
      if (order.asks()) {
        refs.add(Oracle.askAt(flow, Oracle.ASK_ONCE, key, began));
      }
    }
    return new Incremented(from, refs);
  }
}
