package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Tells each story. With {@code -Dstories.rewrite=true} it writes the answers down instead. */
class StoriesTest {
  private static final Path STORIES = Path.of("src/test/resources/stories/space");
  private static final String ANSWER = "  => ";

  static List<Path> stories() throws IOException {
    try (var files = Files.list(STORIES)) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("stories")
  void tell(Path story) throws IOException {
    var storyRunner = new StoryRunner();
    var told = new StringBuilder();
    for (var line : Files.readAllLines(story)) {
      if (!line.startsWith(ANSWER)) {
        told.append(line).append('\n');
        if (!line.isBlank() && !line.startsWith("#")) {
          storyRunner.tell(line).forEach(answer -> told.append(ANSWER).append(answer).append('\n'));
        }
      }
    }
    if (Boolean.getBoolean("stories.rewrite")) {
      Files.writeString(story, told);
    }
    assertThat(told.toString()).isEqualTo(Files.readString(story));
  }
}
