package dev.fermata.testkit.messages;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Message;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;

/** Reads a plan, and gives each of its lines a branch. A new plan rewinds it. */
final class Rewound {
  record Text(String text) {}

  static final Mailbox<Text, Text> LEFT = Mailbox.of("left", Text.class, Text.class);
  static final Mailbox<Text, Text> RIGHT = Mailbox.of("right", Text.class, Text.class);
  static final Mailbox<Text, Text> BELL = Mailbox.of("bell", Text.class, Text.class);
  static final Channel<Text> PLANS = Channels.named("plans", Text.class).at("");
  static final Operation<Text, Text> MAIL = Operation.of("mail", "send", Text.class);

  private Rewound() {}

  @Workflow
  static Text follow(Flow flow, Text unused) {
    var lines = List.of(flow.read(PLANS).text().split("; ", -1));
    var results = flow.forkEach(lines, (branch, line) -> walk(branch, line)).join();
    flow.receive(BELL);
    return new Text(String.join("", results).strip());
  }

  private static String walk(Flow flow, String line) {
    var result = "";
    for (var step : line.split(", ", -1)) {
      var words = step.split(" ", -1);
      switch (words[0]) {
        case "sleep" -> flow.sleep(minutes(words[1]));
        case "deed" -> flow.call(MAIL, new Text(words[1]));
        case "ask" -> flow.call(MAIL.question(), new Text(words[1]));
        case "wait" -> result += " " + flow.receive(LEFT).id();
        case "race" -> {
          var request = new Text(words[1]);
          var call = flow.fork(branch -> branch.call(MAIL.question(), request));
          result += flow.await(call.ended(), minutes(words[2])).isPresent() ? " won" : " lost";
        }
        default -> {
          var message = flow.receive(words[0].equals("left") ? LEFT : RIGHT, minutes(words[1]));
          result += " " + message.map(Message::id).orElse("none");
        }
      }
    }
    return result;
  }

  private static Duration minutes(String number) {
    return Duration.ofMinutes(Integer.parseInt(number));
  }
}
