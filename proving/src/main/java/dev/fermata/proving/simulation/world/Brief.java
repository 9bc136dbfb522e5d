package dev.fermata.proving.simulation.world;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;

/** Messages as lines of a trace. */
final class Brief {
  private static final int MOST_CHARACTERS = 4_000;

  private Brief() {}

  static String of(Object value) {
    var text =
        value instanceof Message message
            ? TextFormat.printer().emittingSingleLine(true).printToString(message)
            : value.toString();
    return text.substring(0, Math.min(text.length(), MOST_CHARACTERS));
  }
}
