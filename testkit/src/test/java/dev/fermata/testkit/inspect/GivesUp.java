package dev.fermata.testkit.inspect;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.inspect.Wares.Job;
import dev.fermata.testkit.inspect.Wares.Ticket;

/** A later version of {@link Shop#sell}. */
public final class GivesUp {
  @Workflow
  public static Ticket sell(Flow flow, Job job) {
    flow.take(Wares.TICKETS.at("a"));
    throw flow.abort("closed");
  }
}
