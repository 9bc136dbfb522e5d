package dev.fermata.testkit.labels;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

final class UntoldEndings {
  record Text(String text) {}

  private UntoldEndings() {}

  @Workflow
  static Text end(Flow flow, Text how) {
    return flow.read(Channels.named("texts", Text.class).asStock().at("signal"));
  }
}
