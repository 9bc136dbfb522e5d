package dev.fermata.verification.membership;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Each makes one kind of call to the service {@code pdf}. */
final class Pulled {
  record Text(String text) {}

  private static final Operation<Text, Text> RENDER = Operation.of("pdf", "render", Text.class);

  private Pulled() {}

  @Workflow
  public static Text keyed(Flow flow, Text input) {
    return answerOrFailure(flow, RENDER.keyed().onCancel("drop"), input);
  }

  @Workflow
  public static Text hurried(Flow flow, Text input) {
    return answerOrFailure(flow, RENDER.keyed().within(Duration.ofSeconds(15)), input);
  }

  @Workflow
  public static Text hurriedOnce(Flow flow, Text input) {
    return answerOrFailure(flow, RENDER.within(Duration.ofSeconds(15)), input);
  }

  @Workflow
  public static Text once(Flow flow, Text input) {
    return answerOrFailure(flow, RENDER, input);
  }

  @Workflow
  public static void voted(Flow flow, Text input) {
    flow.atCommit(RENDER.prepares("confirm", "release"), input);
  }

  @Workflow
  public static void afterCommit(Flow flow, Text input) {
    flow.callAfterCommit(RENDER.within(Duration.ofSeconds(3)), input);
  }

  @Workflow
  public static Text both(Flow flow, Text input) {
    var other = flow.fork(branch -> answerOrFailure(branch, RENDER, new Text("other")));
    return new Text(answerOrFailure(flow, RENDER, input).text() + other.join().text());
  }

  private static Text answerOrFailure(Flow flow, Operation<Text, Text> operation, Text input) {
    try {
      return flow.call(operation, input);
    } catch (CallFailed failed) {
      return new Text(failed.kind() + " " + failed.status());
    }
  }
}
