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

  static final Operation<Text, Text> RATE =
      Operation.of("docs", "rate", Text.class).keyed().question().onCancel("withdraw");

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

  /** Under the setting "rate" it asks for one, and waits an hour on it. */
  @Workflow
  static String coolsOff(Flow flow, Size size) {
    if (!flow.read(SETTING).text().equals("rate")) {
      return batch(flow, size);
    }
    var rate = flow.call(RATE, new Text(""));
    flow.sleep(Duration.ofHours(1));
    flow.call(SIGN, rate);
    return rate.text();
  }

  /** Under the setting "hurried" it gives up its question after a second. */
  @Workflow
  static String withdraws(Flow flow, Size size) {
    var setting = flow.read(SETTING);
    if (setting.text().equals("hurried")) {
      var question = flow.fork(branch -> branch.call(RATE, new Text("")));
      flow.sleep(Duration.ofSeconds(1));
      question.cancel();
      return flow.call(SIGN, setting).text();
    }
    return setting.text().equals("patient")
        ? flow.fork(branch -> branch.call(RATE, new Text(""))).join().text()
        : batch(flow, size);
  }
}
