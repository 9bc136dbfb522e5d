package dev.fermata.core.workflow.binding;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Rewrites the standard spellings that other languages use, and that Java's parsers refuse. They
 * are not for tuples, since a shard would not find those by the value that is read.
 */
final class OtherSpellings {
  private static final Set<Class<?>> WITH_OFFSETS =
      Set.of(Instant.class, OffsetDateTime.class, ZonedDateTime.class, OffsetTime.class);

  /** ISO 8601's {@code +0100} and {@code +01}, at the end of a time. */
  private static final Pattern SHORT_OFFSET =
      Pattern.compile("(:\\d\\d(?:\\.\\d++)?[+-]\\d\\d)(\\d\\d)?(?=$|\\[)");

  /** RFC 3339 allows a space in place of the T. */
  private static final Pattern SPACE = Pattern.compile("(?<=^\\d{4}-\\d\\d-\\d\\d) ");

  private OtherSpellings() {}

  static String asJavaSpells(String text, Class<?> type) {
    if (type == UUID.class) {
      return text.toLowerCase(Locale.ROOT);
    } else if (type == String.class || !WITH_OFFSETS.contains(type)) {
      return text;
    }
    return SHORT_OFFSET
        .matcher(SPACE.matcher(text).replaceFirst("T"))
        .replaceFirst(it -> it.group(2) == null ? "$1:00" : "$1:$2");
  }
}
