package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/**
 * Plays story files, and compares the answers with those that each file records. With {@code
 * -Dstories.rewrite=true} it writes the answers down instead.
 */
public final class StoryFiles {
  private static final Path STORIES = Path.of("src/test/resources/stories");
  private static final String ANSWER = "  => ";

  private StoryFiles() {}

  public static List<Path> in(String folder) throws IOException {
    try (var files = Files.list(STORIES.resolve(folder))) {
      return files.sorted().toList();
    }
  }

  /** The runner takes a line, and returns the answers that it brought about. */
  public static void play(Path story, Function<String, List<String>> runner) throws IOException {
    var told = new StringBuilder();
    for (var line : Files.readAllLines(story)) {
      if (!line.startsWith(ANSWER)) {
        told.append(line).append('\n');
        if (!line.isBlank() && !line.startsWith("#")) {
          runner.apply(line).forEach(answer -> told.append(ANSWER).append(answer).append('\n'));
        }
      }
    }
    if (Boolean.getBoolean("stories.rewrite")) {
      Files.writeString(story, told);
    }
    assertThat(told.toString()).isEqualTo(Files.readString(story));
  }
}
