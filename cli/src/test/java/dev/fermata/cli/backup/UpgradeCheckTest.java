package dev.fermata.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.cli.backup.UpgradeCheck.Obstacle;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The dry run names just those workflows that OldReleasesIT and OldBackupIT find paused. */
class UpgradeCheckTest {
  @ParameterizedTest
  @CsvSource({"d5e6845, 10, one of its calls", "ed741bd2, 11, its open call shop/approve"})
  void aRequestThatWouldChangeIsListed(String release, int running, String call)
      throws IOException {
    var result = check(release);

    assertThat(result.running()).isEqualTo(running);
    assertThat(result.obstacles())
        .extracting(Obstacle::id)
        .containsExactly("misquoted", "owing", "rewound", "rewound-checkpointed");
    assertThat(result.obstacles().getFirst().detail()).contains(call);
  }

  @Test
  void soIsAnEventThatWouldNotMatch() throws IOException {
    var obstacles = check("d5e6845-busy").obstacles();

    assertThat(obstacles).extracting(Obstacle::id).containsExactly("priced");
    assertThat(obstacles.getFirst().detail()).contains("event 0", "call(quote)");
  }

  @Test
  void andADeedThatARewindHasLeftBehind() throws IOException {
    var result = check("c80dc072");

    assertThat(result.running()).isEqualTo(11);
    assertThat(result.obstacles())
        .extracting(Obstacle::id)
        .containsExactly("owing", "rewound", "rewound-checkpointed");
    assertThat(result.obstacles().getFirst().detail()).contains("conflict");
  }

  /** It also has a name and keys that begin with U+000E, and stay as they are. */
  @Test
  void andAChannelThatWouldPassForANamespaces() throws IOException {
    var result = check("c80dc072-names");
    assertThat(result.channels()).containsExactly("abc/b");
    assertThat(result.running()).isOne();
    assertThat(result.obstacles()).isEmpty();
  }

  private static UpgradeCheck.Result check(String release) throws IOException {
    return UpgradeCheck.of(Path.of("src/test/resources/releases", release, "cluster.backup"));
  }
}
