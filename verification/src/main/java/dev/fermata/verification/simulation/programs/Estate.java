package dev.fermata.verification.simulation.programs;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/**
 * Makes every kind of deed. Each request has the time, so another cluster's would get another key.
 */
public final class Estate {
  public static final String SERVICE = "notary";

  public record Matter(String subject) {}

  public record Deed(String subject, long time) {}

  public record Plot() {}

  public static final Mailbox<Matter, Deed> INQUIRIES =
      Mailbox.of("inquiries", Matter.class, Deed.class);

  private Estate() {}

  @Workflow
  public static void convey(Flow flow, Matter matter) {
    var _ = flow.reserve(Channels.named("plots", Plot.class).at(""), 1, Duration.ofDays(1));
    flow.call(operation("hold").prepares(), deed(flow, matter));
    attest(flow, matter);
    var inquiry = flow.await(INQUIRIES.next(), Duration.ofSeconds(3));
    if (inquiry.isPresent()) {
      flow.reply(inquiry.get().get(INQUIRIES.next()), deed(flow, matter));
    }
    if (flow.now().toEpochMilli() % 4 == 0) {
      throw flow.abort("regretted");
    }
    flow.put(Channels.named("plots.sold", Plot.class).at(matter.subject()), new Plot());
    flow.atCommit(operation("vote").prepares(), deed(flow, matter));
    flow.callAfterCommit(operation("file").keyed(), deed(flow, matter));
  }

  @Workflow
  public static void attest(Flow flow, Matter matter) {
    try {
      flow.call(operation("wire"), deed(flow, matter));
    } catch (CallFailed _) {
      // It is lost with its sender.
    }
    flow.call(operation("charge").keyed(), deed(flow, matter));
  }

  private static Operation<Deed, Plot> operation(String name) {
    return Operation.of(SERVICE, name, Plot.class);
  }

  private static Deed deed(Flow flow, Matter matter) {
    return new Deed(matter.subject(), flow.now().toEpochMilli());
  }
}
