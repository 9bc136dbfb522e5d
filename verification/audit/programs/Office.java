package audit;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A consumer's workflow, a schedule's workflow and a read-only workflow. */
public final class Office {
  public record Job(String id, boolean fails, int millis, String queue) {}

  public record Done(String id) {}

  public record Coin() {}

  public record Tick(String at) {}

  public record Accounts(List<String> keys, int pauseMs) {}

  public record Counts(List<Long> counts) {}

  static final Channels<Done> DONE = Channels.named("done", Done.class);
  static final Channels<Coin> COINS = Channels.named("coins", Coin.class);
  static final Channels<Tick> TICKS = Channels.named("ticks", Tick.class);

  @Workflow
  public static void work(Flow flow, Job job) {
    flow.put(DONE.at(job.queue()), new Done(job.id()));
    flow.sleep(Duration.ofMillis(job.millis()));
    if (job.fails()) {
      throw flow.abort("fails");
    }
  }

  @Workflow
  public static void tick(Flow flow, Tick tick) {
    flow.put(TICKS.at("a0"), tick);
  }

  @Workflow(readOnly = true)
  public static Counts census(Flow flow, Accounts accounts) {
    var counts = new ArrayList<Long>();
    for (String key : accounts.keys()) {
      counts.add(flow.count(COINS.at(key)));
      flow.sleep(Duration.ofMillis(accounts.pauseMs()));
    }
    return new Counts(counts);
  }
}
