package dev.fermata.testkit.triggers;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.math.BigDecimal;
import java.time.Duration;

/** Workflows that take some time, and leave a record of when they ran. */
final class Jobs {
  record Job(String name, int seconds) {}

  record Done(String name, long began, long ended) {}

  private static final Channel<Done> DONE = Channels.named("done", Done.class).at("");

  private Jobs() {}

  @Workflow
  public static void work(Flow flow, Job job) {
    long began = flow.now().toEpochMilli();
    flow.sleep(Duration.ofSeconds(job.seconds()));
    if (job.name().equals("poison") || job.name().endsWith(":30:00Z")) {
      throw new IllegalStateException("cannot do " + job.name());
    }
    if (job.name().equals("parent")) {
      flow.startAfterCommit("work", new Job("child", 0));
    }
    flow.put(DONE, new Done(job.name(), began, flow.now().toEpochMilli()));
  }

  @Workflow
  public static void meddle(Flow flow, Job job) {
    var channel = Channels.named(job.name(), Job.class).at("t");
    if (job.seconds() == 0) {
      flow.put(channel, job);
    } else {
      flow.takeAll(channel);
    }
  }

  record Rate(int percent) {}

  /** Is paused if it is a big job, for as long as there is no rate. */
  @Workflow(pauseOnFailure = true)
  public static void bill(Flow flow, Job job) {
    if (job.name().startsWith("big")) {
      if (job.seconds() > 0) {
        flow.sleep(Duration.ofSeconds(job.seconds()));
      }
      var _ = flow.tryRead(Channels.named("rates", Rate.class).at("")).orElseThrow();
    }
    flow.put(DONE, new Done(job.name(), 0, 0));
  }

  /** Fails with a text that is cut within an emoji, or that has half of one. */
  @Workflow
  public static void decline(Flow flow, Job job) {
    var smile = Character.toString(0x1F600);
    if (job.name().equals("cut")) {
      flow.abort("x" + smile.repeat(150));
    } else if (job.name().equals("half")) {
      throw new IllegalStateException("cannot read " + smile.charAt(0));
    }
    flow.put(DONE, new Done(job.name(), 0, 0));
  }

  public record Price(BigDecimal amount) {}

  /** Refuses a price that has two decimals, and takes its time over any other. */
  @Workflow
  public static void price(Flow flow, Price price) {
    if (price.amount().scale() == 2) {
      throw flow.abort("too coarse");
    }
    flow.sleep(Duration.ofSeconds(10));
  }

  /** Ends between two of a trigger's polls. */
  @Workflow
  public static void hurry(Flow flow, Job job) {
    long began = flow.now().toEpochMilli();
    flow.sleep(Duration.ofSeconds(job.seconds()).minusMillis(100));
    flow.put(DONE, new Done(job.name(), began, flow.now().toEpochMilli()));
  }

  @Workflow
  public static void forward(Flow flow, Job job) {
    flow.put(Channels.named("forwarded", Job.class).at(""), job);
  }
}
