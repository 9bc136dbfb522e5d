package dev.fermata.verification.resuming;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/** Workflows with long histories, and one that makes a label. */
final class Histories {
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
  static long hide(Flow flow, Size matches) {
    var hidden = List.of(IntStream.range(0, 3));
    for (int i = 0; i < matches.size(); i++) {
      flow.read(NOTES.at("there"));
    }
    return hidden.getFirst().count();
  }

  @Workflow
  static String label(Flow flow, Size price) {
    return String.format("[%s@%d]", "B", price.size());
  }
}
