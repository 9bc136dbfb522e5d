package dev.fermata.testkit.messages;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Message;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Reads a price, and then answers two messages, while another branch may send a reminder. */
final class Listeners {
  record Text(String text) {}

  record Habit(boolean polls, boolean reminds, boolean readsAgain) {}

  static final Mailbox<Text, Text> NOTES = Mailbox.of("notes", Text.class, Text.class);
  static final Channel<Text> PRICES = Channels.named("prices", Text.class).at("");
  static final Operation<Text, Text> REMIND = Operation.of("mail", "remind", Text.class);

  private Listeners() {}

  @Workflow
  static String listen(Flow flow, Habit habit) {
    var price = flow.read(PRICES);
    var reminder =
        flow.spawn(
            branch -> {
              if (habit.reminds()) {
                branch.sleep(Duration.ofMinutes(15));
                branch.call(REMIND, new Text("well?"));
              }
            });
    for (int i = 0; i < 2; i++) {
      var note = habit.polls() ? poll(flow) : flow.receive(NOTES);
      flow.reply(note, note.body());
    }
    reminder.join();
    return (habit.readsAgain() ? flow.read(PRICES) : price).text();
  }

  private static Message<Text, Text> poll(Flow flow) {
    while (true) {
      var next = flow.receive(NOTES, Duration.ofMinutes(10));
      if (next.isPresent()) {
        return next.get();
      }
    }
  }
}
