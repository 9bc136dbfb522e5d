package dev.fermata.testkit.rewinds;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Programs that take a call's timeout from a tuple. */
final class Patience {
  /** No timeout if it is 0. */
  record Limit(int minutes) {}

  record Ask(String text) {}

  static final Channel<Limit> LIMIT = Channels.named("limit", Limit.class).asStock().at("");
  static final Operation<Ask, Ask> ASK = Operation.of("shop", "ask", Ask.class);
  static final Operation<Ask, Ask> OFFER = Operation.of("rival", "offer", Ask.class).question();
  static final Operation<Ask, Ask> GATE = Operation.of("gate", "pass", Ask.class).question();
  static final Operation<Ask, Ask> TELL = Operation.of("buyer", "tell", Ask.class);

  private Patience() {}

  /** Learns of a new limit only when the call has ended. */
  @Workflow
  static String asks(Flow flow, Ask way) {
    return ask(flow, way, flow.read(LIMIT));
  }

  /** Learns of it when the gate opens, and the call is still open. */
  @Workflow
  static String asksMeanwhile(Flow flow, Ask way) {
    var limit = flow.read(LIMIT);
    var question = flow.fork(branch -> ask(branch, way, limit));
    flow.call(GATE, new Ask("first"));
    flow.call(GATE, new Ask("" + flow.readAll(LIMIT).size()));
    return question.join();
  }

  /** The outcome of the call races an offer, which stays open until the gate has answered. */
  @Workflow
  static String races(Flow flow, Ask way) {
    var limit = flow.read(LIMIT);
    var outcomes = flow.privateChannel(Ask.class);
    var _ = flow.spawn(branch -> branch.put(outcomes, new Ask(ask(branch, way, limit))));
    var rival = flow.spawn(branch -> branch.put(outcomes, branch.call(OFFER, way)));
    var first = flow.take(outcomes);
    flow.call(TELL, first);
    flow.call(GATE, first);
    rival.cancel();
    return first.text();
  }

  private static String ask(Flow flow, Ask way, Limit limit) {
    var operation = way.text().contains("keyed") ? ASK.keyed() : ASK;
    if (way.text().contains("question")) {
      operation = operation.question();
    }
    if (way.text().contains("announced")) {
      operation = operation.onCancel("withdraw");
    }
    if (limit.minutes() > 0) {
      operation = operation.within(Duration.ofMinutes(limit.minutes()));
    }
    try {
      return flow.call(operation, way).text();
    } catch (CallFailed failed) {
      return failed.kind().name();
    }
  }
}
