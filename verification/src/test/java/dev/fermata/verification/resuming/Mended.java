package dev.fermata.verification.resuming;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.stream.IntStream;

/** The workflow {@code hide} of {@link Histories}, with its stream made after the waits. */
final class Mended {
  record Size(int size) {}

  record Note() {}

  private static final Channels<Note> NOTES = Channels.named("notes", Note.class);

  @Workflow
  static long hide(Flow flow, Size matches) {
    for (int i = 0; i < matches.size(); i++) {
      flow.read(NOTES.at("there"));
    }
    return IntStream.range(0, 3).count();
  }
}
