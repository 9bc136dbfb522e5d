package dev.fermata.node.security;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the files of credentials, which people also save with an editor. */
public final class TextFiles {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private TextFiles() {}

  /** Returns a file's text in UTF-8, without a byte order mark. */
  public static String read(Path file) throws IOException {
    try {
      var text = Files.readString(file);
      return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (CharacterCodingException e) {
      throw new IllegalStateException(file + " is not text in UTF-8. Save it again as that.", e);
    }
  }
}
