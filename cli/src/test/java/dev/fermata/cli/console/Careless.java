package dev.fermata.cli.console;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.SkipsMalformed;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Expects neither its call nor its branch to fail. */
final class Careless {
  @SkipsMalformed
  record Note(int lines) {}

  static final Channels<Note> NOTES = Channels.named("notes", Note.class);
  static final Operation<Note, Note> SEND = Operation.of("mailer", "send", Note.class);

  private Careless() {}

  @Workflow
  static void forget(Flow flow, Note note) {
    flow.spawn(branch -> branch.put(NOTES.at("share"), new Note(100 / note.lines())));
    flow.take(NOTES.at("never"));
  }

  @Workflow(pauseOnFailure = true)
  static void file(Flow flow, Note note) {
    flow.tryTake(NOTES.at("n"));
    flow.call(SEND.within(Duration.ofSeconds(1)), note);
  }
}
