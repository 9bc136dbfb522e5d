package dev.fermata.testkit.libraries;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs, and sleeps. */
final class Chatty {
  record Count(int n) {}

  static final Channels<Count> COUNTS = Channels.named("counts", Count.class);

  private static final Logger LOG = LoggerFactory.getLogger(Chatty.class);
  private static final System.Logger SYSTEM = System.getLogger("chatty");

  private Chatty() {}

  @Workflow
  static void chat(Flow flow, Count naps) {
    LOG.info("begins with {} naps", naps.n());
    LOG.debug("is never shown");
    for (int nap = 0; nap < naps.n(); nap++) {
      flow.sleep(Duration.ofMinutes(1));
      SYSTEM.log(System.Logger.Level.WARNING, "woke from nap {0}", nap);
    }
  }

  @Workflow
  static void pick(Flow flow, Count none) {
    LOG.info("looks");
    LOG.info("took {}", flow.take(COUNTS.at("k")).n());
    flow.sleep(Duration.ofMinutes(1));
  }

  @Workflow
  static long sleepy(Flow flow, Count naps) {
    var began = flow.now();
    for (int nap = 0; nap < naps.n(); nap++) {
      flow.sleep(Duration.ofMinutes(1));
    }
    return Duration.between(began, flow.now()).toMinutes();
  }
}
