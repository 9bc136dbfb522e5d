package dev.fermata.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.fermata.client.Client;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The console lists triggers and pauses them. */
class TriggersIT {
  private static final Path CLASSICS = Path.of("../examples/classics/target/classics.jar");

  @Test
  void aScheduleIsShownAndPaused(@TempDir Path dir) throws IOException {
    assumeTrue(Browser.isInstalled(), "needs chromium and chromium-driver, which .ci/run installs");
    try (var cluster = LocalCluster.up(Plan.of(dir).port(0));
        var client = Client.of(cluster.urls());
        var browser = new Browser()) {
      var admin = client.admin();
      admin.deploy(Files.readAllBytes(CLASSICS), Map.of());
      var input = Map.of("millis", 60_000);
      admin.defineTrigger(
          "clock",
          Map.of("kind", "schedule", "type", "nap", "cron", "* * * * * *", "input", input));
      browser.open(cluster.urls().getFirst() + "/#/triggers").shows("clock@", "active");
      browser.click("Pause").shows("paused", "Resume");
      assertThat(admin.triggers().get(0).path("paused").asBoolean()).isTrue();

      admin.defineTrigger("naps", Map.of("kind", "consumer", "type", "nap", "channel", "naps"));
      admin.defineTrigger("lapse", Map.of("kind", "expiry", "channel", "offers", "field", "until"));
      browser.shows("for each tuple on naps", "Expires tuples on offers").photograph("triggers");
      assertThat(browser.complaints()).isEmpty();
    }
  }
}
