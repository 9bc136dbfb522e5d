package dev.fermata.testkit.calls;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

public final class Bulky {
  public record Text(String text) {}

  static final Operation<Text, Text> FETCH = Operation.of("shop", "catalogue", Text.class);

  private Bulky() {}

  @Workflow
  public static String fetch(Flow flow, Text wish) {
    try {
      return flow.call(FETCH, wish).text().length() + " letters";
    } catch (CallFailed e) {
      return e.kind() + " " + e.header("Set-Cookie").orElse("without a cookie");
    }
  }

  /** Starts as many children as the text says, and returns the id of the last. */
  @Workflow
  public static String delegate(Flow flow, Text count) {
    var last = "";
    for (int i = 0; i < Integer.parseInt(count.text()); i++) {
      last = flow.startAfterCommit("fetch", count);
    }
    return last;
  }
}
