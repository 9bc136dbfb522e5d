package dev.fermata.verification.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A patch that fits only roughly, or in two places, may plant another mistake than it names. */
class PlantedBugsTest {
  @ParameterizedTest(name = "{0}")
  @MethodSource("patches")
  void everyHunkFitsTheCodeInExactlyOnePlace(Path patch) throws IOException {
    var files = after("^--- .*\n\\+\\+\\+ b/", Files.readString(patch));
    assertThat(files).isNotEmpty();
    for (var file : files) {
      var source = Path.of("..", file.lines().findFirst().orElseThrow());
      var code = Files.readString(source);
      for (var hunk : after("^@@.*\n", file)) {
        var old =
            hunk.lines()
                .filter(line -> !line.startsWith("+"))
                .map(line -> line.replaceFirst("^.", ""))
                .collect(joining("\n", "\n", "\n"));
        assertThat(code)
            .withFailMessage(
                "Make this mistake again, and save the diff. %s must have, once:%s", source, old)
            .containsOnlyOnce(old);
      }
    }
  }

  static Stream<Path> patches() throws IOException {
    return Files.walk(Path.of("planted")).filter(it -> it.toString().endsWith(".patch")).sorted();
  }

  private static List<String> after(String header, String text) {
    return Stream.of(text.split("(?m)" + header)).skip(1).toList();
  }
}
