package dev.fermata.node.loop;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoreClaimsTest {
  @TempDir Path folder;

  private static Set<Integer> cores(int count) {
    return IntStream.range(0, count).boxed().collect(toSet());
  }

  @Test
  void noTwoLanesGetOneCoreAndSomeCoresStayFree() throws IOException {
    try (var first = new CoreClaims(folder.resolve("cores"));
        var second = new CoreClaims(folder.resolve("cores"));
        var third = new CoreClaims(folder.resolve("cores"))) {
      assertThat(first.claim(List.of(0, 1, 1), cores(10))).containsExactly(0, 1, 9);
      assertThat(second.claim(List.of(1, 2, 3), cores(10))).containsExactly(8, 2, 3);
      assertThat(third.claim(List.of(4, 5, 6), cores(10))).isEmpty();
      assertThat(third.unclaimed(cores(10))).containsExactly(4, 5, 6, 7);

      first.release();
      assertThat(third.claim(List.of(4, 5, 6), cores(10))).containsExactly(4, 5, 6);
    }
  }

  @Test
  void aNodeWithACoreForEachLaneAndNoMoreClaimsNone() throws IOException {
    try (var claims = new CoreClaims(folder.resolve("cores"))) {
      assertThat(claims.claim(List.of(0, 1, 2), cores(3))).isEmpty();
      assertThat(claims.claim(List.of(0, 1, 2), cores(4))).hasSize(3);
    }
  }
}
