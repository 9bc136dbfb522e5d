package dev.fermata.cli.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Traffic;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class RollingRestartIT {
  /** Three once calls for each purchase, each in flight for half a second. */
  private static final Traffic SLOW_QUOTES =
      new Traffic(50, 0.99, 0.8, 3, 3, 3, 1, 0.2, 300, 500, 16, 0);

  /** The history records no fault, so the checker excuses no lost quote and no repeated call. */
  @Test
  void restartingEveryNodeInTurnLosesNoRequestAndNoCall(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path scratch) throws IOException {
    try (var shop = new Shop(scratch, SLOW_QUOTES)) {
      var cluster = shop.rig.processes().cluster();
      for (var node : cluster.members()) {
        shop.tradeSome();
        cluster.stop(node.id());
        cluster.restart(node.id());
        Await.require(node.id() + " to be ready", () -> isReady(node.http()));
      }
      shop.tradeSome();
      var history = shop.end();
      var verdict = shop.rig.check(history, 100);
      System.out.println(verdict);

      assertThat(verdict.violations()).isEmpty();
      assertThat(verdict.aborts()).isEmpty();
      assertThat(verdict.repeats()).isZero();
      assertThat(history.stories()).noneMatch(story -> story.refused());
    }
  }

  static boolean isReady(String url) {
    try {
      var probe = (HttpURLConnection) URI.create(url + "/health/ready").toURL().openConnection();
      return probe.getResponseCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException _) {
      return false;
    }
  }
}
