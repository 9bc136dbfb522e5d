package audit;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Workflows that draw numbers from hot counters, and that call a service whose workers pull. */
public final class Busy {
  public record Job(String key, String mode) {}

  public record Ask(String text) {}

  public record Told(String text) {}

  /** It names its writer, so a value that never committed cannot pass for another. */
  public record Count(int number, String writer) {}

  public record Unit() {}

  static final Channels<Count> NUMBERS = Channels.named("numbers", Count.class);
  static final Channels<Unit> STUBS = Channels.named("stubs", Unit.class);
  static final Channels<Unit> MARKS = Channels.named("marks", Unit.class);
  static final Operation<Ask, Told> ONCE = Operation.of("mill", "once", Told.class);
  static final Operation<Ask, Told> KEYED = Operation.of("mill", "keyed", Told.class).keyed();

  /** Draws a number from each counter that the key lists, and leaves a stub on another shard. */
  @Workflow
  public static String draws(Flow flow, Job job) {
    var seen = new StringBuilder();
    for (var counter : job.key().split(",")) {
      var last = flow.take(NUMBERS.at(counter));
      flow.put(NUMBERS.at(counter), new Count(last.number() + 1, flow.id()));
      flow.put(STUBS.at(counter + last.number() % 4), new Unit());
      seen.append(counter + " " + last.number() + " " + last.writer() + ",");
      if (job.mode().equals("picky") && last.number() % 2 == 0) {
        throw flow.abort("even:" + seen);
      }
    }
    return seen.toString();
  }

  @Workflow
  public static String grinds(Flow flow, Job job) {
    var keyed = flow.call(KEYED, new Ask(flow.id())).text();
    try {
      return keyed + " " + flow.call(ONCE, new Ask(flow.id())).text();
    } catch (CallFailed e) {
      return keyed + " " + e.kind();
    }
  }

  /** Leaves one mark each time that it runs. */
  @Workflow
  public static void marks(Flow flow, Job job) {
    flow.sleep(Duration.ofMillis(Integer.parseInt(job.mode())));
    flow.put(MARKS.at(flow.id()), new Unit());
  }
}
