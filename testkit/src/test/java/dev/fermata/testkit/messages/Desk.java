package dev.fermata.testkit.messages;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Message;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Workflows that listen to messages. */
final class Desk {
  record Text(String text) {}

  static final Mailbox<Text, Text> NOTES = Mailbox.of("notes", Text.class, Text.class);
  static final Mailbox<Text, Text> BELL = Mailbox.of("bell", Text.class, Text.class);
  static final Channel<Text> PRICES = Channels.named("prices", Text.class).at("");
  static final Channel<Text> OFFERS = Channels.named("offers", Text.class).at("");
  static final Operation<Text, Text> MAIL = Operation.of("mail", "send", Text.class);
  static final Operation<Text, Text> GATE = Operation.of("gate", "pass", Text.class);
  static final Operation<Text, Text> VOTE = Operation.of("books", "post", Text.class).prepares();

  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private Desk() {}

  /** Replies with all that it has had so far. It refuses an empty text, and ends at a full stop. */
  @Workflow
  static String collects(Flow flow, Text unused) {
    var all = "";
    while (!all.endsWith(".")) {
      var note = flow.receive(NOTES);
      all += note.body().text();
      if (note.body().text().isEmpty()) {
        flow.refuse(note, "say \"something\"");
      } else {
        flow.reply(note, new Text(all));
      }
    }
    return all;
  }

  @Workflow
  static String opensAtTheBell(Flow flow, Text unused) {
    flow.receive(BELL);
    var ids = new ArrayList<String>();
    for (var note = flow.receive(NOTES, PATIENCE);
        note.isPresent();
        note = flow.receive(NOTES, PATIENCE)) {
      ids.add(note.get().id());
    }
    return String.join(" ", ids);
  }

  @Workflow
  static String collectsAtAPrice(Flow flow, Text input) {
    var price = flow.read(PRICES).text();
    if (price.equals("new")) {
      return price + " " + flow.fork(branch -> collects(branch, input)).join();
    }
    return price + " " + collects(flow, input);
  }

  @Workflow
  static String quotes(Flow flow, Text unused) {
    var price = flow.read(PRICES);
    flow.reply(flow.receive(NOTES), price);
    flow.receive(BELL);
    return price.text();
  }

  @Workflow
  static String chooses(Flow flow, Text input) {
    flow.read(PRICES);
    var approval = flow.fork(branch -> branch.call(GATE, input));
    var heard = new ArrayList<String>();
    while (true) {
      var next = flow.await(approval.ended().or(NOTES.next()).or(OFFERS.take()), PATIENCE);
      if (next.isEmpty()) {
        heard.add("silence");
      } else if (next.get().has(NOTES.next())) {
        heard.add(next.get().get(NOTES.next()).body().text());
      } else if (next.get().has(OFFERS.take())) {
        heard.add(next.get().get(OFFERS.take()).text());
      } else {
        heard.add(approval.join().text());
        flow.receive(BELL);
        return String.join(" ", heard);
      }
    }
  }

  @Workflow
  static String watchesBranches(Flow flow, Text unused) {
    var early = flow.spawn(_ -> {});
    var sleeper = flow.spawn(branch -> branch.sleep(Duration.ofDays(1)));
    var failing =
        flow.spawn(
            branch -> {
              branch.sleep(PATIENCE);
              throw new IllegalStateException("broken");
            });
    flow.await(failing.ended());
    var seen = new ArrayList<>(List.of(flow.tryMatch(early.ended()).isPresent()));
    seen.add(flow.tryMatch(sleeper.ended()).isPresent());
    sleeper.cancel();
    seen.add(flow.tryMatch(sleeper.ended().and(early.ended())).isPresent());
    try {
      failing.join();
      return "no failure";
    } catch (IllegalStateException e) {
      return seen + " " + e.getMessage();
    }
  }

  @Workflow
  static String dropsTheListener(Flow flow, Text input) {
    var listener =
        flow.spawn(branch -> branch.reply(branch.receive(NOTES), branch.call(GATE, input)));
    flow.receive(BELL);
    listener.cancel();
    return flow.receive(NOTES).id();
  }

  @Workflow
  static String needsAVote(Flow flow, Text input) {
    flow.atCommit(VOTE, input);
    return flow.receive(NOTES).id();
  }

  @Workflow
  static String repliesTwice(Flow flow, Text input) {
    var note = flow.receive(NOTES);
    flow.reply(note, input);
    var errors = new ArrayList<String>();
    for (var message : List.of(note, new Message<Text, Text>("notes", "made-up", input))) {
      try {
        flow.refuse(message, "no");
      } catch (IllegalStateException | IllegalArgumentException e) {
        errors.add(e.getMessage());
      }
    }
    return String.join(" ", errors);
  }

  /** Its input says whether it asks by deeds, and what the new price does to the first wait. */
  @Workflow
  static String asksTwice(Flow flow, Text how) {
    boolean isNew = flow.read(PRICES).text().equals("new");
    var mail = how.text().equals("deeds") ? MAIL : MAIL.question();
    flow.call(mail, new Text(isNew && how.text().equals("rewords") ? "cover?" : "insurance?"));
    var first =
        isNew && how.text().equals("insists") ? flow.receive(NOTES).body().text() : listen(flow);
    if (isNew && how.text().equals("complains")) {
      flow.call(MAIL, new Text("you said " + first));
    }
    flow.call(mail, new Text("confirm?"));
    var second = listen(flow);
    flow.receive(BELL);
    return first + " " + second;
  }

  /** Asks by its labels alone. */
  @Workflow
  static String escalates(Flow flow, Text unused) {
    flow.read(PRICES);
    var verdicts = new ArrayList<String>();
    for (var approver : List.of("dana", "eve", "fay")) {
      flow.label("approver", approver);
      verdicts.add(listen(flow));
    }
    flow.receive(BELL);
    return String.join(" ", verdicts);
  }

  private static String listen(Flow flow) {
    return flow.receive(NOTES, PATIENCE).map(it -> it.body().text()).orElse("none");
  }
}
