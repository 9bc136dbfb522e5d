package dev.fermata.testkit.replies;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;

/** Reads its steps from a tuple, so that a rewind can change them in any way. */
final class Interviews {
  record Text(String text) {}

  enum Way {
    MESSAGE,
    OWN_CHANNEL,
    READ,
    /** A branch that is forked before the steps passes each message on. */
    RELAY
  }

  record Request(Way way) {}

  static final Channel<Text> STEPS = Channels.named("steps", Text.class).at("");
  static final Channels<Text> REPLIES = Channels.named("replies", Text.class);
  static final Mailbox<Text, Text> BUYER = Mailbox.of("buyer", Text.class, Text.class);
  static final Operation<Text, Text> MAIL = Operation.of("mail", "send", Text.class).question();

  private Interviews() {}

  @Workflow
  static String interview(Flow flow, Request request) {
    var steps = flow.read(STEPS).text();
    // A blocked match has each change noticed at once.
    var watcher = flow.spawn(branch -> branch.read(REPLIES.at("never")));
    var inbox = flow.privateChannel(Text.class);
    var relay =
        flow.spawn(
            branch -> {
              while (request.way() == Way.RELAY) {
                branch.put(inbox, branch.receive(BUYER).body());
              }
            });

    var heard = new ArrayList<String>();
    for (var step : steps.split(", ", -1)) {
      var words = step.split(" ", -1);
      var text = new Text(words[1]);
      switch (words[0]) {
        case "ask" -> flow.call(MAIL, text);
        case "fork" -> flow.fork(branch -> branch.call(MAIL, text)).join();
        case "signal" -> {
          var done = flow.privateChannel(Text.class);
          flow.spawn(branch -> branch.put(done, branch.call(MAIL, text)));
          flow.take(done);
        }
        case "label" -> flow.label("approver", words[1]);
        case "sleep" -> flow.sleep(Duration.ofMinutes(Integer.parseInt(words[1])));
        case "hear" -> heard.add(words[1] + ": " + hear(flow, request.way(), inbox).text());
        case "try" ->
            flow.tryMatch(BUYER.next())
                .ifPresent(it -> heard.add(words[1] + ": " + it.get(BUYER.next()).body().text()));
        case "thank" -> {
          for (var what : heard) {
            flow.call(MAIL, new Text(what));
          }
        }
        case "unwatch" -> watcher.cancel();
        case "poll" ->
            flow.take(REPLIES.at(flow.id()), Duration.ofMinutes(20))
                .ifPresent(it -> heard.add(words[1] + ": " + it.text()));
        case "fetch" ->
            flow.take(REPLIES.at("desk"), Duration.ofMinutes(20))
                .ifPresent(it -> heard.add(words[1] + ": " + it.text()));
        case "clock" -> flow.now();
        default -> {}
      }
    }
    watcher.cancel();
    relay.cancel();
    return String.join(", ", heard);
  }

  private static Text hear(Flow flow, Way way, Channel<Text> inbox) {
    return switch (way) {
      case MESSAGE -> flow.receive(BUYER).body();
      case OWN_CHANNEL -> flow.take(REPLIES.at(flow.id()));
      case READ -> flow.read(REPLIES.at(flow.id()));
      case RELAY -> flow.take(inbox);
    };
  }
}
