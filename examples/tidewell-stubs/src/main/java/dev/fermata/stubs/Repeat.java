package dev.fermata.stubs;

import java.io.IOException;
import java.util.regex.Pattern;

/**
 * What the header {@code Fermata-Repeat} says of a request. Times are on {@link Clock}.
 *
 * @param attempt its number among those that may have arrived, from 2
 * @param reason why the attempt before it failed
 * @param failedAt when the sender gave that attempt up
 * @param sentAt when the sender wrote this request
 * @param waitedMicros after a silence, for how long that attempt had been under way. Otherwise 0
 */
public record Repeat(int attempt, String reason, long failedAt, long sentAt, long waitedMicros) {
  private static final Pattern HEADER =
      Pattern.compile(
          "attempt=(\\d{1,9}), reason=([a-z-]+), failed=(\\d{1,15}), sent=(\\d{1,15})"
              + "(?:, waited=(\\d{1,15}))?");

  /**
   * The header's times are on the sender's wall clock. They are converted by their age on this
   * machine's, so the two clocks must agree.
   */
  static Repeat parse(String header, long now, long wallMillis) throws IOException {
    var parts = HEADER.matcher(header);
    if (!parts.matches()) {
      throw new IOException("The header Fermata-Repeat cannot be read: " + header);
    }
    return new Repeat(
        Integer.parseInt(parts.group(1)),
        parts.group(2),
        now - 1_000 * Math.max(0, wallMillis - Long.parseLong(parts.group(3))),
        now - 1_000 * Math.max(0, wallMillis - Long.parseLong(parts.group(4))),
        parts.group(5) == null ? 0 : 1_000 * Long.parseLong(parts.group(5)));
  }
}
