package dev.fermata.verification.known;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** The workflows of {@link KnownBugsTest}. */
final class Chores {
  record Size(int size) {}

  @Workflow
  static String print(Flow flow, Size characters) {
    return "x".repeat(characters.size());
  }
}
