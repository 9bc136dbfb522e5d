package dev.fermata.verification.known;

import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import java.time.Duration;

/** Puts a matter to a buyer, and listens an hour later. Its fix puts another matter. */
final class Tenders {
  record Way(boolean byProgress) {}

  record Matter(String name) {}

  static final Matter OLD = new Matter("newsletter");
  static final Matter NEW = new Matter("fee");
  static final Mailbox<Matter, Matter> YES = Mailbox.of("yes", Matter.class, Matter.class);
  static final Operation<Matter, Matter> ASK = Operation.of("buyer", "ask", Matter.class);

  private Tenders() {}

  /** Returns whether the yes is to the matter that was put last. */
  static boolean tender(Flow flow, Way way, Matter last) {
    if (way.byProgress()) {
      flow.publish(last);
    } else {
      flow.call(ASK, OLD);
    }
    flow.sleep(Duration.ofHours(1));
    if (!way.byProgress() && last.equals(NEW)) {
      flow.call(ASK, NEW);
    }
    return flow.receive(YES).body().equals(last);
  }
}
