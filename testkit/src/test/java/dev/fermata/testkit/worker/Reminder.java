package dev.fermata.testkit.worker;

import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Listens in one branch, and reminds in another. */
final class Reminder {
  record Nothing() {}

  private static final Mailbox<Nothing, Nothing> BUYER =
      Mailbox.of("buyer", Nothing.class, Nothing.class);

  private Reminder() {}

  @Workflow
  static void remind(Flow flow, Nothing nothing) {
    flow.spawn(branch -> branch.receive(BUYER));
    flow.sleep(Duration.ofDays(1));
    flow.call(Operation.of("mail", "remind", Nothing.class), nothing);
  }
}
