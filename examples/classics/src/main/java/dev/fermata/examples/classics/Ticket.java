package dev.fermata.examples.classics;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/**
 * Draws the next number from a counter, if an approver agrees. Increments don't commute, so of all
 * the workflows that saw one value a single one commits; the others run again from the take, and
 * the approver isn't asked again.
 */
public final class Ticket {
  public record Request(String counter) {}

  public record Counter(long value) {}

  public record Application(String order) {}

  public record Verdict(String ref, boolean approved) {}

  public record Drawn(long number, String approval) {}

  public static final Channels<Counter> COUNTERS = Channels.named("counters", Counter.class);

  public static final Operation<Application, Verdict> APPROVE =
      Operation.<Application, Verdict>of("approver", "approve", Verdict.class).keyed();

  private Ticket() {}

  @Workflow
  public static Drawn drawNumber(Flow flow, Request request) {
    var counter = COUNTERS.at(request.counter());
    long number = flow.take(counter).value();
    flow.put(counter, new Counter(number + 1));

    var verdict = flow.call(APPROVE, new Application(flow.id()));
    if (!verdict.approved()) {
      throw flow.abort("rejected");
    }
    return new Drawn(number, verdict.ref());
  }
}
