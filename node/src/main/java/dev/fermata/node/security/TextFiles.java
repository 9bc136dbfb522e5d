package dev.fermata.node.security;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Reads the files that people save with an editor: UTF-8, with or without a byte order mark. */
public final class TextFiles {
  private static final int BYTE_ORDER_MARK = 0xfeff;
  private static final Pattern COMMENT = Pattern.compile("(?s)(^|\\s)#.*");

  /** Takes what it needs from a file's text. */
  public interface Reading<T> {
    T from(BufferedReader text) throws IOException;
  }

  private TextFiles() {}

  public static String read(Path file) throws IOException {
    return read(file, BufferedReader::readAllAsString);
  }

  public static <T> T read(Path file, Reading<T> reading) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a folder. Name a file.");
    }
    try (var text = Files.newBufferedReader(file)) {
      text.mark(1);
      if (text.read() != BYTE_ORDER_MARK) {
        text.reset();
      }
      return reading.from(text);
    } catch (CharacterCodingException e) {
      throw new IOException(file + " is not text in UTF-8. Save it again as that.", e);
    }
  }

  /** Says what went wrong in a sentence. The JDK's commonest messages are only a file's name. */
  public static String explain(IOException failure) {
    return switch (failure) {
      case NoSuchFileException e -> "There is no file or folder " + e.getFile() + ".";
      case AccessDeniedException e -> "This user has no right to " + e.getFile() + ".";
      default -> String.valueOf(failure.getMessage());
    };
  }

  /** Returns what a file of one value holds, without its comments and empty lines. */
  public static String uncommented(String text) {
    return String.join(" ", uncommentedLines(text)).strip();
  }

  /** Returns every line, stripped. A comment begins at a {@code #} that begins a word. */
  public static List<String> uncommentedLines(String text) {
    return text.lines().map(line -> COMMENT.matcher(line).replaceFirst("").strip()).toList();
  }
}
