package dev.fermata.testkit.review;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.review.Polls.Amount;
import dev.fermata.testkit.review.Polls.Text;
import java.time.Duration;

/** Workflows that get both data and replies from the same channels. */
final class Inboxes {
  static final Duration MOMENT = Duration.ofSeconds(5);
  static final Duration PATIENCE = Duration.ofMinutes(1);
  static final Channel<Amount> CUE = Channels.named("cues", Amount.class).at("");
  private static final Channels<Amount> INBOXES = Channels.named("inboxes", Amount.class);
  static final Channel<Amount> INBOX = INBOXES.at("near");
  static final Channel<Amount> OTHER_INBOX = INBOXES.at("far");
  static final Operation<Text, Text> ASK = Operation.of("boss", "ask", Text.class).question();

  private Inboxes() {}

  /** Its cue says with which of three waits it begins. */
  @Workflow
  static String listens(Flow flow, Text unused) {
    var heard = new StringBuilder();
    var near = INBOX.take();
    var far = OTHER_INBOX.take();
    for (long wait = flow.read(CUE).cents(); wait < 3; wait++) {
      var matched = flow.await(far.or(near), PATIENCE.multipliedBy(1 + wait));
      long signal = matched.map(it -> it.get(it.has(far) ? far : near).cents()).orElse(0L);
      heard.append(flow.call(ASK, new Text(wait + "=" + signal + " ")).text());
    }
    return heard.toString();
  }

  /** Takes a request, and then its reply, which it may tell apart by a negative amount. */
  @Workflow
  static long serves(Flow flow, Text how) {
    boolean tellsApart = how.text().equals("apart");
    var request = flow.take(tellsApart ? INBOX.where(Amount::cents, Is.above(0L)) : INBOX);
    flow.call(ASK, new Text("may I pay " + request.cents()));
    switch (how.text()) {
      case "apart" -> flow.take(INBOX.where(Amount::cents, -1L));
      case "polling" -> {
        while (flow.tryTake(INBOX).isEmpty()) {
          flow.sleep(PATIENCE);
        }
      }
      case "racing" -> {
        var listener = flow.fork(branch -> branch.take(INBOX));
        flow.sleep(MOMENT.dividedBy(2));
        listener.cancel();
        flow.take(OTHER_INBOX);
      }
      case "widely" -> {
        for (int i = 0; i < 20; i++) {
          var key = "desk" + i;
          flow.spawn(branch -> branch.take(INBOXES.at(key)));
        }
        flow.take(INBOX);
      }
      default -> flow.take(INBOX);
    }
    return request.cents();
  }

  /** Waits only once, and says what it has heard. */
  @Workflow
  static long tells(Flow flow, Text unused) {
    long heard = flow.take(INBOX, PATIENCE).map(Amount::cents).orElse(0L);
    flow.call(ASK, new Text("I heard " + heard));
    flow.read(CUE.where(Amount::cents, 1L));
    return heard;
  }

  @Workflow
  static long follows(Flow flow, Text unused) {
    var seen = flow.read(INBOX);
    flow.call(ASK, new Text("it is " + seen.cents()));
    if (seen.cents() < 8) {
      flow.read(INBOX.where(Amount::cents, Is.above(seen.cents())));
    }
    return seen.cents();
  }
}
