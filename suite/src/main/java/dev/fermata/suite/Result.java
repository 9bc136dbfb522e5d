package dev.fermata.suite;

import java.util.List;

/**
 * How one test ended, or with {@code ENDED} that its whole class has. A {@link Fork} writes each as
 * a line.
 *
 * @param detail why it failed or was skipped; for {@code ENDED} the class's seconds
 */
record Result(String className, Kind kind, String test, String detail) {
  enum Kind {
    PASSED,
    FAILED,
    SKIPPED,
    ENDED
  }

  private static final String LINE_BREAK = "\u241e";

  static Result of(List<String> row) {
    var detail = row.get(3).replace(LINE_BREAK, "\n");
    return new Result(row.get(0), Kind.valueOf(row.get(1)), row.get(2), detail);
  }

  String line() {
    return String.join("\t", className, kind.name(), cell(test), cell(detail));
  }

  private static String cell(String text) {
    return text.replace("\t", "  ").replaceAll("\\R", LINE_BREAK);
  }
}
