package dev.fermata.verification.chaos.nemesis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import dev.fermata.verification.driver.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Describes a cluster that a run has given up on. It is short, since the run's output may be all
 * that is left of it.
 */
final class Diagnosis {
  private static final int WARNINGS_OF_A_READY_NODE = 2;
  private static final int WARNINGS_OF_ANOTHER = 6;
  private static final int LINE_LENGTH = 400;

  private Diagnosis() {}

  /** What each node says of itself, its latest warnings, and where the groups are. */
  static String of(Testbed testbed) {
    var lines = new ArrayList<String>();
    for (var node : testbed.nodes()) {
      boolean ready = testbed.isReady(node);
      lines.add(
          "%s %s; its disk has %d KB free"
              .formatted(
                  node,
                  ready ? "is ready" : whyNotReady(testbed, node),
                  testbed.folder(node).freeBytes() >> 10));
      var log = Path.of(testbed.cluster.member(node).log());
      lastWarnings(log, ready ? WARNINGS_OF_A_READY_NODE : WARNINGS_OF_ANOTHER)
          .forEach(warning -> lines.add("    " + warning));
    }
    lines.add(
        testbed.nodes().stream()
            .flatMap(node -> testbed.layoutSeenBy(node).stream())
            .findFirst()
            .map(Diagnosis::describe)
            .orElse("No node describes the cluster."));
    return String.join("\n", lines);
  }

  private static String whyNotReady(Testbed testbed, String node) {
    if (!testbed.cluster.isRunning(node)) {
      return "IS NOT RUNNING";
    }
    return testbed
        .send(node, "GET", "/health/ready", "")
        .map(answer -> "IS NOT READY: " + answer.body())
        .orElse("DOES NOT ANSWER");
  }

  private static String describe(Layout layout) {
    return layout.groups().stream()
        .map(
            group ->
                "%s is on %s, led by %s"
                    .formatted(
                        Testbed.name(group), group.replicas(), group.leader().orElse("NOBODY")))
        .collect(joining("; "));
  }

  private static List<String> lastWarnings(Path log, int count) {
    try (var lines = Files.lines(log, ISO_8859_1)) {
      var warnings = lines.filter(Diagnosis::isWarning).toList();
      return warnings.stream()
          .skip(Math.max(0, warnings.size() - count))
          .map(line -> line.substring(0, Math.min(line.length(), LINE_LENGTH)))
          .toList();
    } catch (IOException e) {
      return List.of("Its log cannot be read: " + e);
    }
  }

  /** A line without a time is the last word of a process, unless it is part of a stack trace. */
  private static boolean isWarning(String line) {
    return line.matches("\\d{4}-\\S+ (WARN|ERROR) .*") || line.matches("(?!\\d{4}-)\\S.*");
  }
}
