package dev.fermata.testkit.replies;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** No request of these depends on the price that they read. */
final class Workshop {
  record Text(String text) {}

  static final Channels<Text> SHELVES = Channels.named("shelves", Text.class);
  static final Mailbox<Text, Text> BUYER = Mailbox.of("buyer", Text.class, Text.class);
  static final Operation<Text, Text> MAIL = Operation.of("mail", "send", Text.class).question();
  static final Operation<Text, Text> HOLD = Operation.of("desk", "hold", Text.class).question();
  static final Operation<Text, Text> BOOK = Operation.of("van", "book", Text.class).prepares();

  private Workshop() {}

  @Workflow
  static String builds(Flow flow, Text unused) {
    flow.read(SHELVES.at("price"));
    flow.label("stage", "building");
    var parts = flow.take(SHELVES.at("frame")).text() + " " + flow.take(SHELVES.at("wheel")).text();
    var colour = flow.read(SHELVES.at(flow.id())).text();
    flow.call(HOLD, unused);
    flow.call(MAIL, unused);
    return parts + " " + colour;
  }

  @Workflow
  static String booksInVain(Flow flow, Text unused) {
    flow.read(SHELVES.at("price"));
    var van =
        flow.spawn(
            branch -> {
              branch.call(BOOK, unused);
              branch.sleep(Duration.ofDays(1));
            });
    flow.sleep(Duration.ofSeconds(2));
    van.cancel();
    return flow.call(HOLD, flow.receive(BUYER).body()).text();
  }

  @Workflow
  static String honoursAnOffer(Flow flow, Text unused) {
    var began = flow.now();
    var lasts = Duration.ofHours(flow.read(SHELVES.at("price")).text().equals("old") ? 24 : 1);
    if (flow.now().isAfter(began.plus(lasts))) {
      throw flow.abort("expired");
    }
    flow.call(MAIL, unused);
    return flow.receive(BUYER).body().text();
  }

  @Workflow
  static String asksTooLate(Flow flow, Text unused) {
    var due = flow.now();
    var replies = SHELVES.at(flow.id());
    flow.call(MAIL, new Text("insurance?"));
    var insurance = flow.take(replies, Duration.between(flow.now(), due));
    flow.call(MAIL, new Text("confirm?"));
    return insurance.isPresent() + " " + flow.take(replies, Duration.ofHours(1)).isPresent();
  }
}
