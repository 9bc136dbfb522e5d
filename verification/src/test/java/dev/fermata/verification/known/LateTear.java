package dev.fermata.verification.known;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Looks for a permit in two places, and makes very costly matches if it is in neither. */
final class LateTear {
  record Note(String text) {}

  record Plan(int earlierReads) {}

  private static final Channels<Note> NOTES = Channels.named("notes", Note.class);

  private LateTear() {}

  @Workflow
  public static String look(Flow flow, Plan plan) {
    int found = 0;
    for (int i = 0; i < plan.earlierReads(); i++) {
      found += flow.tryRead(NOTES.at("other" + i)).isPresent() ? 1 : 0;
    }
    boolean granted = flow.tryRead(NOTES.at("granted")).isPresent();
    flow.sleep(Duration.ofSeconds(3));
    if (flow.tryRead(NOTES.at("pending")).isEmpty() && !granted) {
      for (int i = 0; i < 1 << 12; i++) {
        found += flow.tryRead(NOTES.at(withOneHash(i))).isPresent() ? 1 : 0;
      }
    }
    return "found " + found;
  }

  private static String withOneHash(int bits) {
    var text = new StringBuilder();
    for (int i = 0; i < 12; i++) {
      text.append((bits >> i & 1) == 0 ? "Aa" : "BB");
    }
    return text.toString();
  }
}
