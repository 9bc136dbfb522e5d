package dev.fermata.verification.membership;

import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Workflow;

/** Replies to each note with its length, until one is empty. */
final class Echo {
  record Note(String text) {}

  record Length(int chars) {}

  private static final Mailbox<Note, Length> NOTES = Mailbox.of("notes", Note.class, Length.class);

  private Echo() {}

  @Workflow
  static String echo(Flow flow, Note unused) {
    for (var note = flow.receive(NOTES);
        !note.body().text().isEmpty();
        note = flow.receive(NOTES)) {
      flow.reply(note, new Length(note.body().text().length()));
    }
    return "done";
  }
}
