package dev.fermata.core.space.leader;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Plays the stories of one shard's space. */
class StoriesTest {
  static List<Path> stories() throws IOException {
    return StoryFiles.in("space");
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("stories")
  void tell(Path story) throws IOException {
    StoryFiles.play(story, new StoryRunner()::tell);
  }
}
