package dev.fermata.core.service;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fermata.core.schema.HttpHeader;
import java.nio.charset.Charset;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the charset of an answer in its {@code Content-Type}. */
public final class DeclaredCharsets {
  public static final String CONTENT_TYPE = "content-type";

  /** It first passes over all other parameters, whose quoted values may hold anything. */
  private static final Pattern PARAMETER =
      Pattern.compile(
          "(?i)(?:[^\";]++|\"(?:[^\"\\\\]++|\\\\.)*+\"|;(?!\\s*+charset\\s*+=))*+;\\s*+charset\\s*+=\\s*+\"?([\\w.:+-]{1,60})");

  private DeclaredCharsets() {}

  /**
   * The charset's canonical name. It is empty if the text is read as UTF-8: if that or ASCII is
   * declared, or nothing, or a name that Java does not know.
   */
  public static String of(@Nullable CharSequence contentType) {
    if (contentType == null || contentType.toString().indexOf(';') < 0) {
      return "";
    }
    var parameter = PARAMETER.matcher(contentType);
    var charset = parameter.lookingAt() ? Charset.forName(parameter.group(1), UTF_8) : UTF_8;
    return charset.equals(UTF_8) || charset.equals(US_ASCII) ? "" : charset.name();
  }

  public static String of(List<HttpHeader> headers) {
    for (var header : headers) {
      if (header.getName().equals(CONTENT_TYPE)) {
        return of(header.getValue());
      }
    }
    return "";
  }
}
