package dev.fermata.testkit.reservations;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Fork;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;

/** A workflow whose branches do as a service tells them, with the copies of one tuple. */
final class Cart {
  static final int BRANCHES = 3;
  static final int ROOT = BRANCHES;

  record Unit() {}

  enum Verb {
    RESERVE,
    TAKE,
    PUT,
    CANCEL,
    LOOK,
    END
  }

  /**
   * @param number of copies, or of the branch to cancel
   */
  record Step(Verb verb, int number) {}

  /**
   * @param got whether the branch's last step got its copies
   */
  record Prompt(long run, int branch, int step, boolean got) {}

  static final Channel<Unit> STOCK = Channels.named("stock", Unit.class).asStock().at("item");
  static final Channel<Unit> REWINDS = Channels.named("rewinds", Unit.class).asStock().at("item");
  static final Operation<Prompt, Step> NEXT =
      Operation.of("shopper", "next", Step.class).keyed().question();

  private Cart() {}

  @Workflow
  static void shop(Flow flow, Unit unused) {
    long run = flow.count(REWINDS);
    var forks = new ArrayList<Fork<Unit>>();
    for (int i = 0; i < BRANCHES; i++) {
      int number = i;
      forks.add(flow.fork(branch -> obey(branch, run, number)));
    }
    for (int i = 0; ; i++) {
      var step = flow.call(NEXT, new Prompt(run, ROOT, i, true));
      if (step.verb() == Verb.END) {
        return;
      } else if (step.verb() == Verb.CANCEL) {
        forks.get(step.number()).cancel();
      } else {
        var _ = flow.count(REWINDS); // A new claim has the old ones checked too.
      }
    }
  }

  @Workflow
  static void rival(Flow flow, Step step) {
    if (flow.reserve(STOCK, step.number(), Duration.ofDays(1)).isGranted()) {
      flow.sleep(Duration.ofDays(1));
    }
  }

  private static Unit obey(Flow flow, long run, int branch) {
    boolean got = true;
    for (int i = 0; ; i++) {
      var step = flow.call(NEXT, new Prompt(run, branch, i, got));
      switch (step.verb()) {
        case RESERVE -> got = flow.reserve(STOCK, step.number(), Duration.ofDays(1)).isGranted();
        case TAKE -> got = flow.tryTake(STOCK, step.number());
        case PUT -> flow.put(STOCK, new Unit(), step.number());
        case CANCEL, LOOK, END -> {
          return new Unit();
        }
      }
    }
  }
}
