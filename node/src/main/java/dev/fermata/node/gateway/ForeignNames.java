package dev.fermata.node.gateway;

import java.util.LinkedHashMap;
import java.util.regex.Pattern;

/** Hides from the team in the default namespace what the others call their things. */
final class ForeignNames {
  /** A label whose value is written as {@code NAMESPACE/NAME}. */
  private static final Pattern FOREIGN =
      Pattern.compile("(?<=[{,])(type|service|channel)=\"[a-z0-9_-]+/(?:[^\"\\\\]|\\\\.)*+\"");

  private ForeignNames() {}

  /**
   * Sums their series in Prometheus's text under one name, so that totals and alerts still hold.
   */
  static String hiddenIn(String metrics) {
    var shown = new StringBuilder();
    var sums = new LinkedHashMap<String, Double>();
    Runnable endFamily =
        () -> {
          sums.forEach((series, sum) -> shown.append(series).append(' ').append(sum).append('\n'));
          sums.clear();
        };
    for (var line : metrics.split("\n", -1)) {
      var name = FOREIGN.matcher(line);
      if (name.find()) {
        var hidden = name.replaceAll("$1=\"(other namespaces)\"");
        int space = hidden.lastIndexOf(' ');
        sums.merge(
            hidden.substring(0, space), Double.valueOf(hidden.substring(space)), Double::sum);
      } else if (!line.isEmpty()) {
        if (line.startsWith("#")) {
          endFamily.run();
        }
        shown.append(line).append('\n');
      }
    }
    endFamily.run();
    return shown.toString();
  }
}
