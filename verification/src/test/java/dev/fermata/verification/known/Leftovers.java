package dev.fermata.verification.known;

import dev.fermata.api.Flow;
import dev.fermata.api.Fork;
import dev.fermata.api.Workflow;
import java.text.ParseException;
import java.util.HashMap;
import java.util.Map;

/** Workflows that hold on to an object which something else has a part in. */
final class Leftovers {
  record None() {}

  private Leftovers() {}

  @Workflow
  static int removedEntry(Flow flow, None input) {
    var bids = new HashMap<>(Map.of("acme", 90));
    var best = bids.entrySet().iterator().next();
    bids.clear();
    bids.put("acme", 70);
    return best.getValue();
  }

  @Workflow
  static int notesOfTheSecondJoiner(Flow flow, None input) {
    Fork<None> failing =
        flow.fork(
            _ -> {
              throw new IllegalStateException(new ParseException("no", 7));
            });
    var _ = flow.fork(_ -> addANote(failing)).join();
    return flow.fork(_ -> addANote(failing)).join();
  }

  private static int addANote(Fork<None> failing) {
    try {
      var _ = failing.join();
      return 0;
    } catch (IllegalStateException e) {
      e.addSuppressed(new IllegalArgumentException("a note"));
      return e.getSuppressed().length;
    }
  }
}
