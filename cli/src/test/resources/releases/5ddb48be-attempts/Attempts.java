package stored;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** A deed between two questions. Its service decides where each attempt waits or fails. */
public final class Attempts {
  public record Job(String name, String deed) {}

  public record Said(boolean yes) {}

  private static final Duration LONG = Duration.ofDays(300);
  private static final Operation<Job, Said> BEFORE = Operation.of("shop", "before", Said.class);
  private static final Operation<Job, Said> PAY = Operation.of("shop", "pay", Said.class);
  private static final Operation<Job, Said> AFTER = Operation.of("shop", "after", Said.class);

  @Workflow
  public static void work(Flow flow, Job job) {
    flow.call(BEFORE.question().within(LONG), job);
    if (job.deed().equals("once")) {
      flow.call(PAY, job);
    } else if (job.deed().equals("keyed")) {
      flow.call(PAY.keyed().keyLifetime(Duration.ofDays(36_500)), job);
    }
    if (!flow.call(AFTER.question().within(LONG), job).yes()) {
      throw flow.abort("refused");
    }
  }
}
