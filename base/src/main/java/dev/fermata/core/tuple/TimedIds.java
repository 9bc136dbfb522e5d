package dev.fermata.core.tuple;

import java.time.Duration;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Ids that carry the time at which they were made: {@code t~} and a UUID of version 7 (RFC 9562),
 * in lower case. A cluster can forget those, since their age alone tells a late repeat. Children
 * have such ids too, and a consumer's runs have one after its name and a {@code #}.
 */
public final class TimedIds {
  /** How far a client's clock may be from the cluster's, either way. */
  public static final Duration CLOCK_TOLERANCE = Duration.ofMinutes(10);

  private static final String PREFIX = "t~";
  private static final int LENGTH = PREFIX.length() + 36;
  private static final int TIME_SHIFT = 16;
  private static final long MAX_MILLIS = -1L >>> TIME_SHIFT;
  private static final long VERSION = 0x7000;
  private static final long VARIANT = Long.MIN_VALUE;

  private static final Pattern FORM =
      Pattern.compile(
          PREFIX + "[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}");

  private TimedIds() {}

  /** Makes an id from a time and 74 of these random bits. */
  public static String of(long wallMillis, long high, long low) {
    long time = Math.clamp(wallMillis, 0, MAX_MILLIS) << TIME_SHIFT;
    return PREFIX + new UUID(time | VERSION | (high & 0xfff), VARIANT | (low >>> 2));
  }

  /** The UUID of a stored id, or null if the id does not carry its time. */
  public static @Nullable UUID uuidOf(String id) {
    int from = id.length() - LENGTH;
    if (!id.startsWith(PREFIX, from)
        || (Namespace.localName(id).length() != LENGTH && !id.startsWith("#", from - 1))) {
      return null;
    }
    return FORM.matcher(id).region(from, id.length()).matches()
        ? UUID.fromString(id.substring(from + PREFIX.length()))
        : null;
  }

  /** What precedes the time in a stored id that has one: its namespace, and any name. */
  public static String qualifierOf(String id) {
    return id.substring(0, id.length() - LENGTH);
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
