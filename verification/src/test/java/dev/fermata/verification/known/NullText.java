package dev.fermata.verification.known;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.HashMap;

/** Returns what the JVM says about a {@code toString} on null. */
final class NullText {
  record Nothing() {}

  private NullText() {}

  @Workflow
  static String message(Flow flow, Nothing nothing) {
    try {
      return new HashMap<String, Object>().getOrDefault("missing", null).toString();
    } catch (RuntimeException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
