package dev.fermata.verification.known;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.stream.IntStream;

/** A program whose every call and timer is a new one once its setting has changed. */
final class Batches {
  record Size(int calls, int sleepsEach) {}

  record Text(String text) {}

  static final Channel<Text> SETTING = Channels.named("setting", Text.class).at("");
  static final Operation<Text, Text> FETCH =
      Operation.of("docs", "fetch", Text.class).keyed().question();
  static final Operation<Text, Text> SIGN =
      Operation.of("boss", "sign", Text.class).keyed().question();

  private Batches() {}

  @Workflow
  static String batch(Flow flow, Size size) {
    var setting = flow.read(SETTING);
    flow.forkEach(
            IntStream.range(0, size.calls()).boxed().toList(),
            (branch, number) -> {
              branch.call(FETCH, new Text(setting.text() + number));
              for (int i = 0; i < size.sleepsEach(); i++) {
                branch.sleep(Duration.ofMillis(1));
              }
              return number;
            })
        .join();
    flow.call(SIGN, setting);
    return setting.text();
  }
}
