package dev.fermata.verification.membership;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.List;

/** A workflow that writes to the shards of its choice. */
final class Copying {
  record Targets(List<String> keys) {}

  record Copy(String workflow) {}

  private Copying() {}

  @Workflow
  public static void copy(Flow flow, Targets targets) {
    for (var key : targets.keys()) {
      flow.put(Channels.named("copies", Copy.class).at(key), new Copy(flow.id()));
    }
  }
}
