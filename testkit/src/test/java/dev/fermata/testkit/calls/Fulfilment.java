package dev.fermata.testkit.calls;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;

/** Consumers' workflows that make deeds. Most fail if their question is refused. */
public final class Fulfilment {
  public record Job(String id) {}

  public record Batch(int deeds) {}

  public record Done(String ref) {}

  private static final Channels<Job> JOBS = Channels.named("jobs", Job.class);
  private static final Channels<Job> STOPS = Channels.named("stops", Job.class);

  private static final Operation<Job, Done> WIRE =
      Operation.of("bank", "wire", Done.class).within(Duration.ofSeconds(30));
  private static final Operation<Job, Done> CHARGE =
      Operation.of("bank", "charge", Done.class)
          .keyed()
          .retrying(Retry.upTo(1))
          .within(Duration.ofSeconds(30));
  private static final Operation<Job, Done> REFUND =
      Operation.of("bank", "refund", Done.class).keyed();
  private static final Operation<Job, Done> ASK =
      Operation.of("bank", "ask", Done.class).question();

  private Fulfilment() {}

  @Workflow
  public static String wire(Flow flow, Job job) {
    var wired = flow.call(WIRE, job);
    flow.call(ASK, job);
    return wired.ref();
  }

  @Workflow
  public static void sell(Flow flow, Job job) {
    flow.call(CHARGE, job);
    if (!mayGoOn(flow)) {
      flow.call(REFUND, job);
      throw flow.abort("no-courier");
    }
  }

  @Workflow
  public static void chargeAnew(Flow flow, Job job) {
    flow.call(CHARGE, new Job(flow.id()));
    flow.call(ASK, job);
  }

  @Workflow
  public static void swap(Flow flow, Job job) {
    boolean goesOn = mayGoOn(flow);
    flow.call(goesOn ? REFUND : CHARGE, job);
    flow.call(goesOn ? CHARGE : REFUND, job);
    if (!goesOn) {
      throw flow.abort("refunded");
    }
  }

  @Workflow
  public static void twoChains(Flow flow, Job job) {
    flow.forkEach(
            List.of("a", "b"),
            (branch, name) -> {
              branch.call(CHARGE, new Job(name + 1));
              return branch.call(CHARGE, new Job(name + 2));
            })
        .join();
    flow.call(ASK, job);
  }

  @Workflow
  public static void chargeMany(Flow flow, Batch batch) {
    for (int i = 0; i < batch.deeds(); i++) {
      flow.call(CHARGE, new Job("part " + i));
    }
    if (!mayGoOn(flow)) {
      flow.sleep(Duration.ofSeconds(10));
      throw flow.abort("later");
    }
    flow.call(REFUND.keyLifetime(Duration.ofSeconds(5)), new Job("rest"));
  }

  @Workflow
  public static String chargeOrGiveUp(Flow flow, Job job) {
    try {
      return flow.call(CHARGE, job).ref();
    } catch (CallFailed e) {
      if (e.mayHaveActed()) {
        throw flow.abort("unknown");
      }
      return "not charged";
    }
  }

  @Workflow
  public static void chargeOrWithdraw(Flow flow, Job job) {
    flow.call(CHARGE.onCancel("withdraw"), job);
  }

  @Workflow
  public static String refundPatientlyIfStopped(Flow flow, Job job) {
    long seconds = flow.tryTake(STOPS.at("")).isPresent() ? 3_600 : 2;
    try {
      return flow.call(REFUND.within(Duration.ofSeconds(seconds)), job).ref();
    } catch (CallFailed e) {
      flow.sleep(Duration.ofSeconds(3));
      return "failed";
    }
  }

  @Workflow
  public static void chargeOrLinger(Flow flow, Job job) {
    try {
      flow.call(CHARGE, job);
    } catch (CallFailed e) {
      flow.sleep(Duration.ofSeconds(10));
      throw e;
    }
  }

  @Workflow
  public static void refundOrLinger(Flow flow, Job job) {
    try {
      flow.call(REFUND, job);
    } catch (CallFailed e) {
      flow.sleep(Duration.ofSeconds(10));
      throw e;
    }
  }

  @Workflow
  public static void chargeSlowly(Flow flow, Job job) {
    flow.call(CHARGE.keyLifetime(Duration.ofMinutes(job.id().equals("brief") ? 1 : 60)), job);
    flow.sleep(Duration.ofSeconds(20));
  }

  @Workflow
  public static void chargeAndTake(Flow flow, Job job) {
    flow.call(CHARGE, job);
    var _ = flow.tryTake(STOPS.at(""));
  }

  @Workflow
  public static void wireAndTake(Flow flow, Job job) {
    flow.call(WIRE, job);
    var _ = flow.take(STOPS.at(""));
  }

  @Workflow
  public static void chargeAndAbort(Flow flow, Job job) {
    flow.call(CHARGE, job);
    throw flow.abort(job.id());
  }

  @Workflow
  public static void invoiceLater(Flow flow, Banking.Order order) {
    flow.sleep(Duration.ofSeconds(30));
    flow.put(JOBS.at(""), new Job(order.id()));
  }

  private static boolean mayGoOn(Flow flow) {
    try {
      flow.call(ASK, new Job("courier"));
      return true;
    } catch (CallFailed e) {
      return false;
    }
  }
}
