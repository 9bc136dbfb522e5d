package dev.fermata.cli;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** Logs one line, and then ends as its input says. */
final class LastLine {
  enum Ending {
    COMMIT,
    RETURN,
    ABORT,
    PAUSE
  }

  record Plan(Ending ending) {}

  private static final Channels<Plan> PLANS = Channels.named("plans", Plan.class);
  private static final System.Logger LOG = System.getLogger("last-line");

  private LastLine() {}

  @Workflow(pauseOnFailure = true)
  static void end(Flow flow, Plan plan) {
    LOG.log(System.Logger.Level.INFO, plan.ending().name());
    switch (plan.ending()) {
      case COMMIT -> flow.put(PLANS.at("k"), plan);
      case RETURN -> {}
      case ABORT -> throw flow.abort("planned");
      case PAUSE -> throw new IllegalStateException("planned");
    }
  }
}
