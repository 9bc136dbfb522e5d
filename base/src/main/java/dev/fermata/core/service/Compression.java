package dev.fermata.core.service;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes compressed answers. No call asks for one, and none is unpacked. */
public final class Compression {
  private static final Pattern CODINGS =
      Pattern.compile("(?i)\\b(gzip|deflate|compress|br|zstd)\\b");

  private Compression() {}

  public static boolean isNamedBy(@Nullable CharSequence contentEncoding) {
    return contentEncoding != null && CODINGS.matcher(contentEncoding).find();
  }
}
