package dev.fermata.testkit.messages;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Fork;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Matched;
import dev.fermata.api.Message;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads a price, and then follows a script in each of its branches. */
final class Switchboard {
  record Text(String text) {}

  /** The program makes no use of the edition. */
  record Price(String text, int edition) {}

  enum Verb {
    SLEEP,
    DEED,
    QUESTION,
    PREPARE,
    TIME_A_CALL,
    // Those from here on listen.
    RECEIVE,
    POLL,
    TRY,
    RACE_A_SLEEPER,
    RACE_A_CALL,
    CANCEL_A_LISTENER
  }

  /** A step is left out at the price {@code unless}. */
  record Step(String name, Verb verb, int seconds, String unless) {}

  record Line(int number, List<Step> steps) {}

  record Script(List<Line> lines, boolean replies) {}

  record Taking(String step, String message) {}

  record End(String state, Map<String, List<String>> labels) {}

  record Takings(List<Taking> all) {}

  static final Mailbox<Text, Text> LEFT = Mailbox.of("left", Text.class, Text.class);
  static final Mailbox<Text, Text> RIGHT = Mailbox.of("right", Text.class, Text.class);
  static final Mailbox<Text, Text> BELL = Mailbox.of("bell", Text.class, Text.class);
  static final Channel<Price> PRICES = Channels.named("prices", Price.class).at("");
  static final Operation<Text, Text> MAIL = Operation.of("mail", "send", Text.class);
  static final Operation<Text, Text> GATE = Operation.of("gate", "pass", Text.class);
  static final Operation<Text, Text> HOLD = Operation.of("bank", "hold", Text.class).prepares();
  static final Operation<Text, Text> POST = Operation.of("books", "post", Text.class).prepares();
  static final Operation<End, End> ENDED = Operation.of("office", "ended", End.class);
  static final Channel<Text> FILED = Channels.named("filed", Text.class).at("");

  private Switchboard() {}

  @Workflow
  static void file(Flow flow, Text price) {
    flow.put(FILED, price);
  }

  @Workflow(onEnd = "office/ended")
  static Takings follow(Flow flow, Script script) {
    var price = flow.read(PRICES).text();
    flow.atCommit(POST, new Text(price));
    flow.startAfterCommit("filing", "file", new Text(price));
    var all = new ArrayList<Taking>();
    flow.forkEach(script.lines(), (branch, line) -> walk(branch, line, price, script.replies()))
        .join()
        .forEach(all::addAll);
    flow.receive(BELL);
    flow.label("price", price);
    return new Takings(all);
  }

  private static List<Taking> walk(Flow flow, Line line, String price, boolean replies) {
    var takings = new ArrayList<Taking>();
    for (var step : line.steps()) {
      if (!step.unless().equals(price)) {
        var message = perform(flow, step, line.number() == 0 ? LEFT : RIGHT);
        if (message.isPresent()) {
          takings.add(new Taking(step.name(), message.get().id()));
          if (replies) {
            flow.reply(message.get(), new Text(step.name()));
          }
        }
      }
    }
    return takings;
  }

  private static Optional<Message<Text, Text>> perform(
      Flow flow, Step step, Mailbox<Text, Text> mailbox) {
    var time = Duration.ofSeconds(step.seconds());
    var name = new Text(step.name());
    Optional<Message<Text, Text>> message = Optional.empty();
    switch (step.verb()) {
      case SLEEP -> flow.sleep(time);
      case DEED -> flow.call(MAIL, name);
      case QUESTION -> flow.call(MAIL.question(), name);
      case PREPARE -> flow.call(HOLD, name);
      case TIME_A_CALL -> {
        var call = flow.fork(branch -> branch.call(GATE, name));
        if (flow.await(call.ended(), time).isEmpty()) {
          flow.call(MAIL, name);
        }
      }
      case RECEIVE -> message = flow.receive(mailbox, time);
      case POLL -> {
        for (int i = 0; i < 4 && message.isEmpty(); i++) {
          message = flow.receive(mailbox, time);
        }
      }
      case TRY -> {
        flow.sleep(time);
        message = from(mailbox, flow.tryMatch(mailbox.next()));
      }
      case RACE_A_SLEEPER -> {
        var sleeper = flow.spawn(branch -> branch.sleep(time));
        message = from(mailbox, Optional.of(flow.await(sleeper.ended().or(mailbox.next()))));
        sleeper.cancel();
      }
      case RACE_A_CALL -> {
        var call = flow.fork(branch -> branch.call(GATE, name));
        message = from(mailbox, Optional.of(flow.await(call.ended().or(mailbox.next()))));
      }
      case CANCEL_A_LISTENER -> {
        Fork<Message<Text, Text>> listener = flow.fork(branch -> branch.receive(mailbox));
        if (flow.await(listener.ended(), time).isPresent()) {
          message = Optional.of(listener.join());
        } else {
          listener.cancel();
        }
      }
    }
    return message;
  }

  private static Optional<Message<Text, Text>> from(
      Mailbox<Text, Text> mailbox, Optional<Matched> matched) {
    return matched.filter(it -> it.has(mailbox.next())).map(it -> it.get(mailbox.next()));
  }
}
