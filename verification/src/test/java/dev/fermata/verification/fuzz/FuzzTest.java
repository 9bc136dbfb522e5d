package dev.fermata.verification.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FuzzTest {
  private final Runnable restoreLogs = Fuzz.silenceLogs();

  @AfterEach
  void restoreLogs() {
    restoreLogs.run();
  }

  static Stream<String> targets() {
    return Fuzz.TARGETS.keySet().stream().sorted();
  }

  @ParameterizedTest
  @MethodSource("targets")
  void standsItsSeeds(String name) throws Exception {
    try (var target = Fuzz.TARGETS.get(name).get()) {
      for (var seed : target.seeds()) {
        target.take(seed);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("targets")
  void standsWhatOnceFailed(String name) throws IOException {
    try (var target = Fuzz.TARGETS.get(name).get()) {
      for (var input : findings(name)) {
        assertThatCode(() -> target.take(Base64.getDecoder().decode(input)))
            .as(input)
            .doesNotThrowAnyException();
      }
    }
  }

  private static List<String> findings(String target) throws IOException {
    try (var file = FuzzTest.class.getResourceAsStream("findings.txt")) {
      return new String(file.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith(target + " "))
          .map(line -> line.substring(target.length() + 1))
          .toList();
    }
  }
}
