package dev.fermata.core.tuple;

import java.time.Duration;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Ids that carry the time at which a client made them: {@code t~} and a UUID of version 7 (RFC
 * 9562), in lower case. A cluster can forget those, since their age alone tells a late repeat.
 */
public final class TimedIds {
  /** How far a client's clock may be from the cluster's, either way. */
  public static final Duration CLOCK_TOLERANCE = Duration.ofMinutes(10);

  private static final String PREFIX = "t~";
  private static final int TIME_SHIFT = 16;

  private static final Pattern FORM =
      Pattern.compile(
          PREFIX + "[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}");

  private TimedIds() {}

  /** The UUID of a stored id, or null if the id does not carry its time. */
  public static @Nullable UUID uuidOf(String id) {
    var local = Namespace.localName(id);
    return local.startsWith(PREFIX) && FORM.matcher(local).matches()
        ? UUID.fromString(local.substring(PREFIX.length()))
        : null;
  }

  public static long wallMillisOf(UUID uuid) {
    return uuid.getMostSignificantBits() >>> TIME_SHIFT;
  }

  /** Whether an id's time is so far ahead that it would have to be kept for too long. */
  public static boolean isFromTheFuture(String id, long wallMillis) {
    var uuid = uuidOf(id);
    return uuid != null && wallMillisOf(uuid) > wallMillis + CLOCK_TOLERANCE.toMillis();
  }
}
