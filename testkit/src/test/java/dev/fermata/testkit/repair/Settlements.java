package dev.fermata.testkit.repair;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;

final class Settlements {
  record Text(String text) {}

  static final Operation<Text, Text> PAY = Operation.of("bank", "pay", Text.class).keyed();
  static final Operation<Text, Text> QUOTE =
      Operation.of("shop", "quote", Text.class).keyed().question();
  static final Operation<Text, Text> MAIL = Operation.of("office", "mail", Text.class);

  private Settlements() {}

  @Workflow(pauseOnFailure = true)
  static Text settle(Flow flow, Text invoice) {
    try {
      flow.call(QUOTE, invoice);
    } catch (CallFailed _) {
      flow.label("quote", "missing");
    }
    flow.call(MAIL, new Text("paying at " + flow.now()));
    try {
      return flow.call(PAY, invoice);
    } catch (CallFailed _) {
      throw new IllegalStateException("unpaid");
    }
  }

  /** The failures lie in the journal, behind many checkpoints, by the time that they are joined. */
  @Workflow(pauseOnFailure = true)
  static int split(Flow flow, Text invoice) {
    var parts =
        flow.forkEach(List.of("a", "b"), (branch, part) -> branch.call(PAY, new Text(part)));
    flow.sleep(Duration.ofHours(1));
    for (int i = 0; i < 1_200; i++) {
      var _ = flow.now();
    }
    flow.call(MAIL, invoice);
    return parts.join().size();
  }

  @Workflow(pauseOnFailure = true)
  static Text apologize(Flow flow, Text invoice) {
    try {
      return flow.call(PAY, invoice);
    } catch (CallFailed e) {
      flow.call(MAIL, new Text("sorry"));
      throw e;
    }
  }

  @Workflow(pauseOnFailure = true)
  static Text report(Flow flow, Text invoice) {
    try {
      return flow.call(PAY, invoice);
    } finally {
      flow.call(MAIL, new Text("the bank has answered"));
    }
  }

  @Workflow(pauseOnFailure = true)
  static Text payByEither(Flow flow, Text invoice) {
    try {
      flow.call(PAY, new Text("card A"));
    } catch (CallFailed _) {
      flow.call(PAY, new Text("card B"));
    }
    flow.sleep(Duration.ofHours(1));
    return flow.call(PAY, invoice);
  }
}
