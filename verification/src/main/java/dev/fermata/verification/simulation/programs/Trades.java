package dev.fermata.verification.simulation.programs;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import dev.fermata.verification.simulation.programs.Counters.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Services that take part in the commit. What is prepared and kept follows from a busy counter. */
public final class Trades {
  public static final String ISSUER = "issuer";
  public static final List<String> LEDGERS = List.of("ledger", "daybook");

  public record Trade(
      String key, long napMillis, long timeoutMillis, boolean votes, boolean regretted) {}

  public record Terms(String subject) {}

  public record Yes(String ref) {}

  /**
   * @param refs of the prepares that it has kept; empty for those that failed
   */
  public record Traded(long from, List<String> refs, List<String> voters) {}

  private static final Channels<Counter> COUNTERS =
      Channels.named("counters", Counter.class).asStock();
  private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(6);

  private static final Operation<Terms, Yes> HOLD =
      Operation.of(ISSUER, "hold", Yes.class).prepares();

  /** It is answered only once none of the workflow's votes stands. */
  private static final Operation<Terms, Yes> PROBE =
      Operation.of(ISSUER, "probe", Yes.class).keyed().question();

  private Trades() {}

  @Workflow
  public static Traded trade(Flow flow, Trade trade) {
    var early = flow.fork(branch -> hold(branch, trade, "early"));
    flow.sleep(Duration.ofMillis(trade.napMillis()));
    long from = flow.take(COUNTERS.at(trade.key())).value();
    flow.put(COUNTERS.at(trade.key()), new Counter(from + 1));

    var refs = new ArrayList<String>();
    if (from % 2 == 0) {
      early.cancel();
    } else {
      refs.add(early.join());
    }
    var rivals = List.of("steady", "third " + from % 3);
    refs.addAll(flow.forkEach(rivals, (branch, subject) -> hold(branch, trade, subject)).first(1));

    var voters = new ArrayList<String>();
    for (int i = 0; trade.votes() && i < from % 3; i++) {
      voters.add(LEDGERS.get(i));
      flow.atCommit(
          Operation.of(LEDGERS.get(i), "post", Yes.class).prepares().within(VOTE_TIMEOUT),
          entryFor(from));
    }
    if (trade.votes()) {
      flow.call(PROBE, new Terms("at " + from / 2));
    }
    if (trade.regretted()) {
      throw flow.abort("regretted");
    }
    return new Traded(from, refs, voters);
  }

  public static Terms entryFor(long from) {
    return new Terms("entry " + from / 4);
  }

  private static String hold(Flow flow, Trade trade, String subject) {
    try {
      return flow.call(HOLD.within(Duration.ofMillis(trade.timeoutMillis())), new Terms(subject))
          .ref();
    } catch (CallFailed _) {
      return "";
    }
  }
}
