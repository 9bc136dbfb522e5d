package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Triggers' workflows that meet reservations and pauses, and tell a service of each attempt. */
public final class Duties {
  public static final String SERVICE = "logbook";

  public record Job(String name) {}

  public record Offer(String until) {}

  private static final Channels<Offer> OFFERS = Channels.named("offers", Offer.class);

  private Duties() {}

  @Workflow
  public static void hoard(Flow flow, Job job) {
    var _ = flow.reserve(OFFERS.at(job.name()), 1, Duration.ofHours(2));
    flow.call(entry("hoarded").keyed().question(), job);
    flow.sleep(Duration.ofHours(1));
  }

  @Workflow
  public static void chargeAndGrab(Flow flow, Job job) {
    flow.call(entry("charge").keyed(), job);
    grab(flow, job);
  }

  @Workflow
  public static void grab(Flow flow, Job job) {
    flow.call(entry("grab").keyed().question(), job);
    var _ = flow.tryTake(OFFERS.at("last"));
  }

  @Workflow
  public static void chargeSlowly(Flow flow, Job job) {
    flow.call(entry("charge").keyed(), job);
    flow.sleep(Duration.ofSeconds(20));
  }

  @Workflow
  public static void note(Flow flow, Job job) {
    flow.call(entry("note").keyed(), job);
  }

  /** Puts its own successor, so its consumer's backlog never ends. */
  @Workflow
  public static void breed(Flow flow, Job job) {
    note(flow, job);
    flow.sleep(Duration.ofSeconds(1));
    flow.put(Channels.named("backlog", Job.class).at(""), new Job("a" + flow.id()));
  }

  private static Operation<Job, Job> entry(String name) {
    return Operation.of(SERVICE, name, Job.class);
  }
}
