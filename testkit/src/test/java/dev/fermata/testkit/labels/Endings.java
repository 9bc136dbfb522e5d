package dev.fermata.testkit.labels;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

final class Endings {
  record Text(String text) {}

  record Child(String id, String text) {}

  static final Channels<Text> TEXTS = Channels.named("texts", Text.class).asStock();

  private Endings() {}

  @Workflow(onEnd = "office/ended")
  static Text end(Flow flow, Text how) {
    flow.label("buyer", "b\"3");
    flow.put(TEXTS.at("done"), how);
    return switch (how.text()) {
      case "abort" -> throw flow.abort("half \ud800");
      case "throw" -> throw new IllegalStateException("broken");
      case "wait" -> flow.read(TEXTS.at("signal"));
      default -> how;
    };
  }

  @Workflow
  static void beget(Flow flow, Child child) {
    flow.startAfterCommit(child.id(), "end", new Text(child.text()));
  }
}
