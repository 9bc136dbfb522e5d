package dev.fermata.testkit.inspect;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.inspect.Wares.Job;
import dev.fermata.testkit.inspect.Wares.Ticket;
import java.time.Duration;

/** Programs to inspect. */
public final class Shop {
  private Shop() {}

  @Workflow
  public static Ticket sell(Flow flow, Job job) {
    var ticket = flow.take(Wares.TICKETS.at("a"));
    var price = flow.fork(branch -> branch.call(Wares.PRICE, job));
    flow.put(Wares.SOLD.at("a"), ticket);
    return price.join();
  }

  @Workflow
  public static Ticket count(Flow flow, Job job) {
    var beads = flow.privateChannel(Ticket.class);
    for (int i = 0; i < job.size(); i++) {
      flow.put(beads, new Ticket(i));
      flow.take(beads);
    }
    return flow.take(Wares.TICKETS.at("late"));
  }

  /** Only its last branch waits for long. */
  @Workflow
  public static Ticket straggle(Flow flow, Job job) {
    for (int i = 0; i < job.size(); i++) {
      flow.spawn(branch -> branch.sleep(Duration.ofMillis(1)));
    }
    return flow.fork(branch -> branch.call(Wares.PRICE, job)).join();
  }

  @Workflow
  public static Ticket crowd(Flow flow, Job job) {
    for (int i = 0; i < job.size(); i++) {
      flow.spawn(branch -> branch.sleep(Duration.ofDays(1)));
    }
    return new Ticket(0);
  }
}
