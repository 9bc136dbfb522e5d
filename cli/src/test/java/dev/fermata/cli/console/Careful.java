package dev.fermata.cli.console;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.SkipsMalformed;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** The fix of {@link Careless}. */
final class Careful {
  @SkipsMalformed
  record Note(int lines) {}

  static final Channels<Note> NOTES = Channels.named("notes", Note.class);
  static final Operation<Note, Note> SEND = Operation.of("mailer", "send", Note.class);

  private Careful() {}

  @Workflow(pauseOnFailure = true)
  static void file(Flow flow, Note note) {
    flow.tryTake(NOTES.at("n"));
    try {
      flow.call(SEND.within(Duration.ofSeconds(1)), note);
    } catch (CallFailed e) {
      flow.put(NOTES.at("unsent"), note);
    }
  }
}
