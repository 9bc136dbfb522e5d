package dev.fermata.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** How many seconds each class took when that was last recorded. It orders the run. */
record Times(Map<String, Integer> secondsById) {
  private static final int OF_A_NEW_TEST = 5;
  private static final int OF_A_NEW_INTEGRATION_TEST = 60;

  static Times read(Path file) throws IOException {
    var seconds = new TreeMap<String, Integer>();
    Table.read(file).forEach(row -> seconds.put(row.get(0), Integer.valueOf(row.get(1))));
    return new Times(seconds);
  }

  int of(TestClass test) {
    return secondsById.getOrDefault(
        test.id(), test.isIntegration() ? OF_A_NEW_INTEGRATION_TEST : OF_A_NEW_TEST);
  }

  void write(Path file) throws IOException {
    var text = new StringBuilder("# Seconds, as written by ./fermata test --record.\n");
    new TreeMap<>(secondsById).forEach((id, seconds) -> text.append(id + "\t" + seconds + "\n"));
    Files.writeString(file, text);
  }
}
