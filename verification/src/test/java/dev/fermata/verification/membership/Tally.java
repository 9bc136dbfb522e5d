package dev.fermata.verification.membership;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Read-only workflows that end at once, or a minute after their snapshot. */
final class Tally {
  record Note() {}

  private Tally() {}

  @Workflow(readOnly = true)
  public static long glance(Flow flow, Note nothing) {
    return flow.count(Channels.named("notes", Note.class).at("a"));
  }

  @Workflow(readOnly = true)
  public static long tally(Flow flow, Note nothing) {
    long notes = glance(flow, nothing);
    flow.sleep(Duration.ofMinutes(1));
    return notes;
  }
}
