package dev.fermata.node.calls;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Reads the {@code NAME=VALUE} words of a line of credentials. No error quotes the line. */
final class Words {
  /** A value is in double quotes, is in single quotes, or has no spaces. It has no escapes. */
  static final String VALUE = "\"[^\"]*\"|'[^']*'|[^\\s\"']\\S*";

  private static final Pattern WORD =
      Pattern.compile("\\G([^\\s=\"']+)=(" + VALUE + "|)(?:\\s+|$)");

  /**
   * @param written the value as it stands in the line, with its quotes
   */
  record Word(String name, String written) {
    boolean isQuoted() {
      return written.startsWith("\"") || written.startsWith("'");
    }

    String value() {
      return isQuoted() ? written.substring(1, written.length() - 1) : written;
    }

    @Override
    public String toString() {
      return name;
    }
  }

  private Words() {}

  static List<Word> of(String text) {
    var words = new ArrayList<Word>();
    int end = 0;
    for (var word = WORD.matcher(text); word.find(); end = word.end()) {
      words.add(new Word(word.group(1), word.group(2)));
    }
    if (end < text.length()) {
      throw new IllegalArgumentException(
          "has a word that is not NAME=VALUE, or a quote that is not closed. A value that has spaces"
              + " or begins with a quote must be in quotes, and a # after a space begins a comment.");
    }
    return words;
  }
}
