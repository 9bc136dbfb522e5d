package dev.fermata.testkit.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import dev.fermata.core.inspect.Replay;
import dev.fermata.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code fermata replay} and {@code fermata show} both rest on this replay. */
class PausedReplayTest {

  @Test
  @Timeout(value = 60, threadMode = SEPARATE_THREAD)
  void aWorkflowThatIsPausedOverAReplyReplaysAndShowsItsBranches(@TempDir Path folder)
      throws IOException {
    var old = new Offers.Price(900);
    var cluster = TestCluster.of(Offers.class);
    cluster.put(Offers.PRICES, old);
    var run = cluster.start("offer", old);
    assertThat(run.progress(Offers.Price.class)).isEqualTo(old);
    cluster.take(Offers.PRICES, old, 1);
    cluster.put(Offers.PRICES, new Offers.Price(901));
    run.send(Offers.ACCEPT, "1", old);
    assertThat(run.paused().getReason()).isEqualTo("conflict");
    run.recording().write(folder.resolve("journal"));

    var replay = Replay.of(Replay.parse(Files.readAllBytes(folder.resolve("journal"))), 10);

    assertThat(replay.difference()).isEmpty();
    assertThat(replay.run().summary().branches()).hasSize(1);
    assertThat(replay.run().summary().journal().getFirst().outcome()).contains("cents");
  }
}
