package dev.fermata.suite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.fermata.suite.Result.Kind;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Judges each class as its job ends. A class passes only if it ran to its end, and ran a test. */
final class Report {
  private static final int SLOWEST_SHOWN = 10;
  private static final int LINES_OF_A_FAILURE = 60;

  private final PrintStream out;
  private final AllowedSkips allowedSkips;
  private final Map<String, Integer> secondsById = new HashMap<>();
  private final List<String> failures = new ArrayList<>();
  private int passed;
  private int skipped;

  Report(PrintStream out, AllowedSkips allowedSkips) {
    this.out = out;
    this.allowedSkips = allowedSkips;
  }

  synchronized void add(TestClass test, List<Result> ofItsJob, Path output) {
    var results = ofItsJob.stream().filter(it -> it.className().equals(test.name())).toList();
    int failuresBefore = failures.size();
    for (var result : results) {
      switch (result.kind()) {
        case PASSED -> passed++;
        case FAILED -> fail(test.id() + "." + result.test(), result.detail());
        case SKIPPED -> skip(test, result);
        case ENDED -> secondsById.put(test.id(), Integer.valueOf(result.detail()));
      }
    }
    if (results.stream().noneMatch(it -> it.kind() == Kind.ENDED)) {
      fail(test.id(), "It did not run to its end: its JVM died or hung.\n" + cluesIn(output));
    } else if (results.size() == 1) {
      fail(test.id(), "It ran no test.");
    } else if (failures.size() == failuresBefore) {
      out.printf("ok %s: %d in %d s%n", test.id(), results.size() - 1, secondsById.get(test.id()));
    }
    if (failures.size() > failuresBefore) {
      out.println("  Its output and its nodes' logs are in " + output);
    }
  }

  /** The output without the stacks of a thread dump, of which a failure shows both ends. */
  private static String cluesIn(Path output) {
    try {
      return new String(Files.readAllBytes(output.resolve("output.txt")), UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("\t"))
          .collect(joining("\n"));
    } catch (IOException e) {
      return "Its output cannot be read: " + e;
    }
  }

  private void skip(TestClass test, Result result) {
    var name = test.id() + "." + result.test();
    if (allowedSkips.include(test, result)) {
      skipped++;
      out.println("skipped " + name + ": " + result.detail());
    } else {
      fail(name, "It was skipped, which suite/skips.tsv does not allow: " + result.detail());
    }
  }

  private void fail(String name, String why) {
    failures.add(name);
    var lines =
        why.lines()
            .filter(it -> !it.matches("\\s*at (org\\.junit|java\\.base|net\\.jqwik).*"))
            .toList();
    int half = LINES_OF_A_FAILURE / 2;
    var shown = new ArrayList<>(lines);
    if (lines.size() > LINES_OF_A_FAILURE) {
      shown.subList(half, lines.size() - half).clear();
      shown.add(half, "...");
    }
    out.println("FAILED " + name);
    out.print(shown.stream().map("    %.600s\n"::formatted).collect(joining()));
  }

  synchronized Times times() {
    return new Times(Map.copyOf(secondsById));
  }

  /** Prints the summary, and returns whether the run has passed. */
  synchronized boolean close() {
    out.println("\nThe slowest classes:");
    secondsById.entrySet().stream()
        .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
        .limit(SLOWEST_SHOWN)
        .forEach(it -> out.printf("%6d s  %s%n", it.getValue(), it.getKey()));
    failures.forEach(name -> out.printf("failed: %.200s%n", name));
    out.printf("%d passed, %d failed, %d skipped%n", passed, failures.size(), skipped);
    return failures.isEmpty();
  }
}
