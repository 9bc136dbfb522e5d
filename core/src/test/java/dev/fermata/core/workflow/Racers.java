package dev.fermata.core.workflow;

import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;

/** Waits for inputs of two kinds at once. */
final class Racers {
  record Text(String text) {}

  private static final Mailbox<Text, Text> REPLIES = Mailbox.of("replies", Text.class, Text.class);
  private static final Operation<Text, Text> TELL = Operation.of("mail", "tell", Text.class);
  private static final Duration DAY = Duration.ofDays(1);

  private Racers() {}

  @Workflow
  static String racesASleep(Flow flow, Text unused) {
    var racers =
        flow.forkEach(
            List.of("tuple", "timer"),
            (branch, kind) -> {
              if (kind.equals("tuple")) {
                branch.take(SharedTypes.A);
              } else {
                branch.sleep(DAY);
              }
              return kind;
            });
    return racers.first(1).getFirst();
  }

  @Workflow
  static String racesATimeout(Flow flow, Text unused) {
    var racers =
        flow.forkEach(
            List.of("idle", "timeout", "message"),
            (branch, kind) -> {
              switch (kind) {
                case "idle" -> branch.read(SharedTypes.A);
                case "timeout" -> branch.take(SharedTypes.A, DAY);
                default -> branch.receive(REPLIES);
              }
              return kind;
            });
    return racers.first(1).getFirst();
  }

  /** Its sleep does not follow from its first read, so a rewind keeps that timer. */
  @Workflow
  static String racesBesideASleep(Flow flow, Text unused) {
    flow.spawn(branch -> branch.sleep(DAY));
    flow.read(SharedTypes.A);
    var racers =
        flow.forkEach(
            List.of("tuple", "message"),
            (branch, kind) -> {
              branch.await(kind.equals("tuple") ? SharedTypes.B.take() : REPLIES.next());
              return kind;
            });
    return racers.first(1).getFirst();
  }

  @Workflow
  static String tellsOfATuple(Flow flow, Text unused) {
    var listener = flow.fork(branch -> branch.receive(REPLIES).body().text());
    if (flow.take(SharedTypes.A, DAY).isPresent()) {
      flow.call(TELL, new Text("got it"));
    }
    return listener.join();
  }

  @Workflow
  static String tellsAfterASleep(Flow flow, Text unused) {
    flow.read(SharedTypes.A);
    var listener = flow.fork(branch -> branch.receive(REPLIES).body().text());
    flow.spawn(branch -> branch.sleep(DAY.multipliedBy(2)));
    flow.sleep(DAY);
    flow.call(TELL, new Text("awake"));
    return listener.join();
  }
}
