package dev.fermata.cli.durability;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.cli.backup.Backup;
import dev.fermata.cli.text.ClusterText;
import dev.fermata.client.Client;
import dev.fermata.core.port.Formats;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.NextRelease;
import dev.fermata.verification.driver.Setup;
import dev.fermata.verification.driver.Traffic;
import dev.fermata.verification.history.Event.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Takes three nodes from this build to a {@link NextRelease}, under load and with deaths. */
class RollingUpgradeIT {
  /** Each purchase waits for half a second, so many are parked at every change of leader. */
  private static final Traffic SLOW_QUOTES =
      new Traffic(50, 0.99, 0.8, 3, 3, 3, 1, 0.2, 300, 500, 16, 0);

  private static final int RATE = 25;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path scratch;

  private final Set<String> upgraded = new HashSet<>();
  private NextRelease next;
  private Shop shop;
  private LocalCluster cluster;

  @Test
  void noStageLosesAnythingOrStallsWithoutANode() throws IOException {
    next = NextRelease.build(Path.of(".."), scratch.resolve("next"));
    // No process here lives for long enough to pay for the second compiler.
    var setup =
        Setup.local(scratch).with(plan -> plan.jvmFlags(List.of("-XX:TieredStopAtLevel=1")));
    try (var opened = new Shop(setup, SLOW_QUOTES, RATE)) {
      shop = opened;
      cluster = shop.rig.processes().cluster();
      shop.tradeSome();

      restart("n1", true);
      awaitStatus("leads 0 of 5 groups", "You can still go back: restart n1");
      restart("n1", false);
      awaitStatus("All nodes: ");
      restart("n1", true);
      tradeWithout("n2"); // The last node of the old release leads everything.

      upgraded.add("n2");
      start("n2");
      awaitStatus("leads 5 of 5 groups", "The only way back is a backup", "Next: restart n3");
      assertThat(formatOfABackup()).isEqualTo(NextRelease.FORMAT);
      tradeWithout("n1"); // The old release only stores the log.
      start("n1");

      restart("n3", true);
      Await.require(
          "the format to be on", () -> overview().path("format").asInt() > Formats.NEWEST);
      tradeWithout("n2");
      next.start(cluster, "n2", false);
      Await.require("the old build to give up", () -> !cluster.isRunning("n2"));
      assertThat(Files.readString(Path.of(cluster.member("n2").log())))
          .contains("has been upgraded to format " + NextRelease.FORMAT);

      var history = shop.end();
      var verdict = shop.rig.check(history, 8 * RATE);
      System.out.println(verdict);
      assertThat(verdict.violations()).isEmpty();
      assertThat(history.stories()).noneMatch(story -> story.refused());
    }
  }

  private void restart(String node, boolean upgrades) throws IOException {
    long beganAt = shop.rig.now();
    cluster.stop(node);
    record(Fault.Kind.STOP, node, beganAt);
    var _ = upgrades ? upgraded.add(node) : upgraded.remove(node);
    start(node);
  }

  private void tradeWithout(String node) {
    long beganAt = shop.rig.now();
    cluster.kill(node);
    shop.tradeSome();
    record(Fault.Kind.CRASH, node, beganAt);
  }

  private void record(Fault.Kind kind, String node, long beganAt) {
    shop.rig.driver().record(new Fault(kind, node + " is down", beganAt, shop.rig.now()));
  }

  private void start(String node) throws IOException {
    next.start(cluster, node, upgraded.contains(node));
    var url = cluster.member(node).http();
    Await.require(node + " to be ready", () -> RollingRestartIT.isReady(url));
  }

  private int formatOfABackup() throws IOException {
    try (var client = Client.of(cluster.urls(), shop.rig.credentials())) {
      return Backup.take(client, scratch.resolve("mixed.backup"), _ -> {}).getFormat();
    }
  }

  private void awaitStatus(String... parts) {
    for (var part : parts) {
      Await.require("the status to say: " + part, () -> status().contains(part));
    }
  }

  private String status() {
    var overview = overview();
    return ClusterText.of(overview, overview.path("none"));
  }

  private JsonNode overview() {
    return Await.join(shop.rig.driver().get("/v1/cluster"));
  }
}
