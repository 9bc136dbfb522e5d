package dev.fermata.suite;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The tests that may be skipped, each as the beginning of its class's id, a dot and its name. */
record AllowedSkips(List<String> prefixes) {
  static AllowedSkips read(Path file, boolean inCi) throws IOException {
    return new AllowedSkips(
        Table.read(file).stream()
            .filter(row -> !inCi || row.get(1).equals("anywhere"))
            .map(List::getFirst)
            .toList());
  }

  boolean include(TestClass test, Result skipped) {
    return prefixes.stream().anyMatch((test.id() + "." + skipped.test())::startsWith);
  }
}
