package dev.fermata.cli.text;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Formats columns of text. Cells hold untrusted data, so control characters are replaced. */
public final class Table {
  private final List<List<String>> rows = new ArrayList<>();

  /** A table with these headings, if there are any. */
  public Table(String... headings) {
    if (headings.length > 0) {
      rows.add(List.of(headings));
    }
  }

  public Table add(Object... cells) {
    rows.add(Stream.of(cells).map(Table::text).toList());
    return this;
  }

  /**
   * Adds a row for each line of a text. Only the first has the name, so none passes for another.
   */
  public Table addLines(String name, String text) {
    var lines = text.split("\\R", -1);
    for (int i = 0; i < lines.length; i++) {
      add(i == 0 ? name : "", lines[i]);
    }
    return this;
  }

  /** Formats a cell: JSON as it is, a string without its quotes, and a dash for null. */
  public static String text(Object value) {
    var text =
        switch (value) {
          case JsonNode json when json.isNull() || json.isMissingNode() -> "-";
          case JsonNode json when json.isTextual() -> json.asText();
          default -> value.toString();
        };
    return text.replaceAll("\\p{Cc}", " ");
  }

  @Override
  public String toString() {
    var widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
    for (var row : rows) {
      for (int column = 0; column < row.size() - 1; column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    var text = new StringBuilder();
    for (var row : rows) {
      var line = new StringBuilder();
      for (int column = 0; column < row.size(); column++) {
        var cell = row.get(column);
        line.append(cell).repeat(' ', Math.max(0, widths[column] - cell.length()) + 2);
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.toString();
  }
}
