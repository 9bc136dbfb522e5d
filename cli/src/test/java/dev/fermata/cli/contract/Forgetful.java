package dev.fermata.cli.contract;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** Its branch throws while it waits for a tuple that never comes. */
public final class Forgetful {
  public record Note(String text) {}

  private static final Channels<Note> NOTES = Channels.named("forgotten", Note.class);

  private Forgetful() {}

  @Workflow
  public static Note forgetful(Flow flow, Note note) {
    flow.spawn(
        _ -> {
          throw new IllegalStateException("no such printer");
        });
    return flow.take(NOTES.at(note.text()));
  }
}
