package dev.fermata.cli.durability;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Workflows with large answers and large journals. */
final class LargeWorkflows {
  record Count(int count) {}

  record Doc(String text) {}

  private static final Operation<Count, Doc> FETCH = Operation.of("docs", "fetch", Doc.class);
  private static final Channels<Doc> DOCS = Channels.named("docs", Doc.class);

  private LargeWorkflows() {}

  @Workflow
  static int gather(Flow flow, Count calls) {
    var asks = new ArrayList<Count>();
    for (int i = 0; i < calls.count(); i++) {
      asks.add(new Count(i));
    }
    return flow.forkEach(asks, (branch, ask) -> branch.call(FETCH.keyed(), ask)).join().size();
  }

  /** Holds a stream, which no checkpoint can save, so a load needs its whole journal. */
  @Workflow
  static long reread(Flow flow, Count reads) {
    var unsavable = List.of(IntStream.range(0, 0));
    long length = 0;
    for (int i = 0; i < reads.count(); i++) {
      length += flow.read(DOCS.at("large")).text().length();
    }
    flow.take(DOCS.at("signal"));
    return length + unsavable.getFirst().count();
  }
}
