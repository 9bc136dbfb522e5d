package dev.fermata.verification.known;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.StringJoiner;

/** The workflows of {@link KnownBugsTest}. */
final class Chores {
  record Size(int size) {}

  record Note() {}

  private static final Channels<Note> NOTES = Channels.named("notes", Note.class);

  @Workflow
  static String gather(Flow flow, Size matches) {
    var text = new StringJoiner(",");
    for (int i = 0; i < matches.size(); i++) {
      flow.read(NOTES.at("there"));
    }
    flow.read(NOTES.at("go"));
    return text.add("done").toString();
  }

  @Workflow
  static String label(Flow flow, Size price) {
    return String.format("[%s@%d]", "B", price.size());
  }

  @Workflow
  static String print(Flow flow, Size characters) {
    return "x".repeat(characters.size());
  }
}
