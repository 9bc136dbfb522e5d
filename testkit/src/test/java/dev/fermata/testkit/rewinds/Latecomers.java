package dev.fermata.testkit.rewinds;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;

/** Programs with a slow call that nobody cancels, and that may or may not race their timer. */
final class Latecomers {
  record Ask(String text) {}

  static final Channel<Ask> LINE = Channels.named("line", Ask.class).at("");
  static final Channel<Ask> APPROVALS = Channels.named("approvals", Ask.class).at("");
  static final Operation<Ask, Ask> SLOW =
      Operation.of("shop", "approve", Ask.class).keyed().question();
  static final Operation<Ask, Ask> CHECK = Operation.of("clerk", "check", Ask.class).question();
  static final Operation<Ask, Ask> PAY = Operation.of("bank", "pay", Ask.class);
  static final Operation<Ask, Ask> GATE = Operation.of("gate", "pass", Ask.class).question();
  static final Duration HOUR = Duration.ofHours(1);

  private static final Ask SHIP = new Ask("ship");
  private static final Ask REFUND = new Ask("refund");

  private Latecomers() {}

  /** Every line needs the approval, and a new one a check first. */
  @Workflow
  static void asksForItsLine(Flow flow, Ask way) {
    var verdict = flow.privateChannel(Ask.class);
    var _ =
        flow.forkEach(
            List.of(flow.read(LINE)),
            (branch, line) -> {
              if (!line.text().equals("old")) {
                branch.call(CHECK, line);
              }
              branch.call(SLOW, way);
              branch.put(verdict, SHIP);
              return true;
            });
    flow.call(PAY, flow.take(verdict, HOUR).orElse(REFUND));
    flow.call(GATE, way);
  }

  /** Waits for its line's approval, reminds, and waits again. Who gets the one token decides. */
  @Workflow
  static void remindsOnce(Flow flow, Ask way) {
    var token = flow.privateChannel(Ask.class);
    flow.put(token, way);
    var _ =
        flow.forkEach(
            List.of(flow.read(LINE)),
            (branch, line) -> {
              branch.call(CHECK, line);
              branch.call(SLOW, way);
              if (branch.tryTake(token).isPresent()) {
                branch.call(PAY, SHIP);
              }
              return true;
            });
    flow.sleep(HOUR.dividedBy(2));
    flow.call(CHECK, new Ask("remind"));
    flow.sleep(HOUR.dividedBy(2));
    if (flow.tryTake(token).isPresent()) {
      flow.call(PAY, REFUND);
    }
    flow.call(GATE, way);
  }

  /**
   * The approval is a shared tuple, for which a branch waits after a call. An audit runs beside.
   */
  @Workflow
  static void watchesAfterACall(Flow flow, Ask way) {
    flow.call(CHECK, flow.read(LINE));
    var verdict = flow.privateChannel(Ask.class);
    var _ = flow.spawn(branch -> branch.call(SLOW, way));
    var _ =
        flow.spawn(
            branch -> {
              branch.call(CHECK, new Ask("please approve"));
              branch.take(APPROVALS);
              branch.put(verdict, SHIP);
            });
    flow.call(PAY, flow.take(verdict, HOUR).orElse(REFUND));
    flow.call(GATE, way);
  }

  /** Gives notice, and charges an hour later. An audit runs beside. */
  @Workflow
  static void chargesLater(Flow flow, Ask way) {
    var line = flow.read(LINE);
    flow.call(CHECK, line);
    var done = flow.privateChannel(Ask.class);
    var _ = flow.spawn(branch -> branch.call(SLOW, way));
    var _ =
        flow.spawn(
            branch -> {
              branch.sleep(HOUR);
              branch.put(done, branch.call(PAY, line));
            });
    flow.take(done);
    flow.call(GATE, way);
  }

  /** Gives notice, and waits an hour for the answer to a question. An audit runs beside. */
  @Workflow
  static String asksAfterANotice(Flow flow, Ask way) {
    var line = flow.read(LINE);
    flow.call(CHECK, line);
    var answers = flow.privateChannel(Ask.class);
    var _ = flow.spawn(branch -> branch.call(SLOW, way));
    var operation = line.text().equals("quick") ? PAY : SLOW;
    var question = flow.spawn(branch -> branch.put(answers, branch.call(operation, line)));
    var answer = flow.take(answers, HOUR).map(Ask::text).orElse("nobody");
    question.cancel();
    flow.call(GATE, way);
    return answer;
  }

  /** The approval's branch touches no channel, and yet its end leads to a shipment. */
  @Workflow
  static void heedsTheApproval(Flow flow, Ask way) {
    var line = flow.read(LINE);
    flow.call(CHECK, line);
    var verdict = flow.privateChannel(Ask.class);
    switch (way.text()) {
      case "cancels" -> {
        var deadline = flow.spawn(branch -> refundLater(branch, verdict, HOUR));
        var _ =
            flow.spawn(
                branch -> {
                  branch.call(SLOW, way);
                  deadline.cancel();
                });
        flow.call(PAY, flow.take(verdict, HOUR.multipliedBy(9)).orElse(SHIP));
      }
      case "closes" -> {
        var outer = flow.fork(branch -> branch.spawn(it -> it.call(SLOW, way)) != null);
        var _ = flow.spawn(branch -> branch.put(verdict, outer.join() ? SHIP : REFUND));
        flow.call(PAY, flow.take(verdict, HOUR).orElse(REFUND));
      }
      default -> {
        var approval = flow.fork(branch -> branch.call(SLOW, way));
        var joiner =
            flow.spawn(
                branch -> {
                  branch.call(CHECK, new Ask("again " + line));
                  approval.join();
                  branch.put(verdict, SHIP);
                });
        flow.call(PAY, flow.take(verdict, HOUR).orElse(REFUND));
        if (way.text().equals("joins until it is cancelled")) {
          joiner.cancel();
        }
      }
    }
    flow.call(GATE, way);
  }

  private static void refundLater(Flow flow, Channel<Ask> verdict, Duration time) {
    flow.sleep(time);
    flow.put(verdict, REFUND);
  }
}
