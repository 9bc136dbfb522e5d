package dev.fermata.verification.simulation.world;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;

/** Messages as lines of a trace. */
final class TraceFormat {
  private static final int MAX_CHARACTERS = 4_000;

  private TraceFormat() {}

  static String of(Object value) {
    var text =
        value instanceof Message message
            ? TextFormat.printer().emittingSingleLine(true).printToString(message)
            : value.toString();
    return text.substring(0, Math.min(text.length(), MAX_CHARACTERS));
  }
}
