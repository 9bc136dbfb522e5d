package dev.fermata.verification.membership;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** A read-only workflow that takes its snapshot, and ends a minute later. */
final class Tally {
  record Note() {}

  private Tally() {}

  @Workflow(readOnly = true)
  public static long tally(Flow flow, Note nothing) {
    long notes = flow.count(Channels.named("notes", Note.class).at("a"));
    flow.sleep(Duration.ofMinutes(1));
    return notes;
  }
}
