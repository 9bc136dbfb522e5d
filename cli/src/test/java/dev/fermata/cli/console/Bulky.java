package dev.fermata.cli.console;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** Stages as many tuples, and journals as many events, as it is told to. Then it waits. */
final class Bulky {
  record Size(int number) {}

  static final Channels<Size> SIZES = Channels.named("sizes", Size.class);

  private Bulky() {}

  @Workflow
  static void hoard(Flow flow, Size size) {
    for (int i = 0; i < size.number(); i++) {
      flow.put(SIZES.at("hoard"), new Size(i));
      var _ = flow.now();
    }
    flow.take(SIZES.at(flow.id()));
  }
}
