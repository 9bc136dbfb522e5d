package dev.fermata.node.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fermata.core.schema.Label;
import dev.fermata.core.schema.Position;
import dev.fermata.core.tuple.Labels;
import dev.fermata.core.tuple.SerialOrder;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses a request's path, query and headers. Bad input throws {@link IllegalArgumentException}.
 */
final class Parameters {
  private static final String LABEL = "label.";
  private static final long MAX_WAIT_MILLIS = 60_000;
  private static final Pattern WAIT = Pattern.compile("([0-9]{1,12}(?:\\.[0-9]{1,9})?)(ms|s|m|h|)");
  private static final Pattern ORIGIN = Pattern.compile("^[A-Za-z]+://[^/]*/?");
  private static final Pattern TRACE =
      Pattern.compile("(?!ff)[0-9a-f]{2}-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}");

  private Parameters() {}

  /** Returns the path of a request target. A proxy may send a whole URL as the target. */
  static String path(String target) {
    int query = target.indexOf('?');
    var path = query < 0 ? target : target.substring(0, query);
    return path.startsWith("/") ? path : ORIGIN.matcher(path).replaceFirst("/");
  }

  static List<String> inQuery(String target, String name) {
    return query(target).getOrDefault(name, List.of());
  }

  static Map<String, List<String>> query(String target) {
    if (target.indexOf('?') < 0) {
      return Map.of();
    }
    var decoder = QueryStringDecoder.builder().semicolonIsNormalChar(true).charset(ISO_8859_1);
    var asBytes = decoder.build(target).parameters();
    if (isPlain(target)) {
      return asBytes;
    }
    var asText = new LinkedHashMap<String, List<String>>();
    asBytes.forEach(
        (name, values) -> asText.put(text(name), values.stream().map(Parameters::text).toList()));
    return asText;
  }

  /** Takes a character for each byte, since clients such as curl send a query's bytes unescaped. */
  private static String text(String bytes) {
    try {
      return UTF_8.newDecoder().decode(ISO_8859_1.encode(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("The query is not percent-encoded UTF-8.", e);
    }
  }

  /**
   * Parses each {@code label.NAME=VALUE}, and each {@code label=NAME=VALUE}, which OpenAPI can
   * describe. Any parameter but those and the others is refused, since a misspelt filter would
   * match everything.
   */
  static List<Label> labels(Map<String, List<String>> query, String... others) {
    var labels = new ArrayList<Label>();
    query.forEach(
        (name, values) -> {
          if (name.startsWith(LABEL)) {
            values.forEach(value -> labels.add(Labels.of(name.substring(LABEL.length()), value)));
          } else if (name.equals("label")) {
            values.forEach(both -> labels.add(Labels.parse(both)));
          } else if (!List.of(others).contains(name)) {
            throw new IllegalArgumentException(
                "'%s' is unknown. This request takes %s and label.NAME."
                    .formatted(name, String.join(", ", others)));
          }
        });
    if (labels.size() > Labels.MAX_WANTED) {
      throw new IllegalArgumentException("Ask for %d labels at most.".formatted(Labels.MAX_WANTED));
    }
    return labels;
  }

  /** Decodes a segment of a path strictly, so that two different ids never become one. */
  static String decode(String segment) {
    if (isPlain(segment)) {
      return segment;
    }
    var bytes = ByteBuffer.allocate(segment.length());
    try {
      for (int i = 0; i < segment.length(); i++) {
        if (segment.charAt(i) == '%') {
          bytes.put((byte) HexFormat.fromHexDigits(segment, i + 1, i + 3));
          i += 2;
        } else {
          bytes.put((byte) segment.charAt(i));
        }
      }
      return UTF_8.newDecoder().decode(bytes.flip()).toString();
    } catch (CharacterCodingException | IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new IllegalArgumentException("The path is not percent-encoded UTF-8.", e);
    }
  }

  private static boolean isPlain(String segment) {
    for (int i = 0; i < segment.length(); i++) {
      if (segment.charAt(i) == '%' || segment.charAt(i) > 0x7f) {
        return false;
      }
    }
    return true;
  }

  /**
   * Parses a long poll's timeout. One above the maximum is shortened, and the client polls again.
   */
  static long waitMillis(@Nullable String text) {
    return text == null ? 0 : Math.min(durationMillis("wait", text), MAX_WAIT_MILLIS);
  }

  static long durationMillis(String name, String text) {
    var wait = WAIT.matcher(text);
    if (!wait.matches()) {
      throw new IllegalArgumentException("'" + name + "' must be a duration such as 30s or 500ms.");
    }
    long unitMillis =
        switch (wait.group(2)) {
          case "ms" -> 1;
          case "m" -> 60_000;
          case "h" -> 3_600_000;
          default -> 1_000;
        };
    return Math.round(Double.parseDouble(wait.group(1)) * unitMillis);
  }

  /** Where a read of the change feed begins. Without a position, that is before all commits. */
  static Position after(@Nullable String text) {
    if (text == null || text.isEmpty()) {
      return Position.getDefaultInstance();
    }
    try {
      return SerialOrder.parse(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "'after' must be a position: the 'next' of a page, or the 'position' of a read or a commit.",
          e);
    }
  }

  static int limit(@Nullable String text, int usual) {
    if (text != null && !text.matches("[0-9]{1,9}")) {
      throw new IllegalArgumentException("'limit' must be a whole number from 1 to 10000.");
    }
    return text == null ? usual : Integer.parseInt(text);
  }

  static int replyStatus(@Nullable String text) {
    if (text == null) {
      return 200;
    }
    if (!text.matches("[2-5][0-9][0-9]") || text.equals("202")) {
      throw new IllegalArgumentException("'status' must be from 200 to 599, and not 202.");
    }
    return Integer.parseInt(text);
  }

  /** Returns the header if it is well formed, or else "", as W3C Trace Context requires. */
  static String trace(@Nullable String traceparent) {
    return traceparent != null && TRACE.matcher(traceparent).matches() ? traceparent : "";
  }

  /** The reason of the pause that a request is meant for, or the empty string if it names none. */
  static String pauseReason(@Nullable String text) {
    if (text != null && text.isEmpty()) {
      throw new IllegalArgumentException("'reason' is empty. Leave it out to mean any workflow.");
    }
    return text == null ? "" : text;
  }

  /** Parses a parameter that is false unless it is given. */
  static boolean flag(String name, @Nullable String text) {
    if (text != null && !text.equals("true") && !text.equals("false")) {
      throw new IllegalArgumentException("'" + name + "' must be true or false.");
    }
    return "true".equals(text);
  }
}
