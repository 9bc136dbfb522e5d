package dev.fermata.cli.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.cli.backup.Backup;
import dev.fermata.client.Client;
import dev.fermata.client.Query;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Traffic;
import dev.fermata.verification.history.Event.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Under load, nothing commits while a cluster is read-only, and no workflow is harmed. */
class ReadOnlyModeIT {
  private static final Traffic KEYED = new Traffic(50, 0.99, 0.8, 3, 3, 0, 2, 0.2, 300, 20, 16, 0);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path scratch;

  private Shop shop;
  private LocalCluster cluster;
  private Client client;

  @Test
  void nothingCommitsThroughARestartAndABackup() throws IOException {

    try (var opened = new Shop(scratch, KEYED);
        var connected = Client.of(opened.rig.processes().cluster().urls())) {
      shop = opened;
      client = connected;
      cluster = shop.rig.processes().cluster();
      shop.tradeSome();

      client.admin().setReadOnly(true);
      var quietFrom = position();
      restart("n2");
      Backup.take(client, scratch.resolve("last.backup"), _ -> {});
      var quietUntil = position();
      client.admin().setReadOnly(false);
      shop.tradeSome();

      var history = shop.end();
      var verdict = shop.rig.check(history, 100);
      assertThat(verdict.violations()).isEmpty();
      assertThat(verdict.aborts()).isEmpty();
      assertThat(
              history.stories().stream()
                  .flatMap(it -> it.outcome().stream())
                  .map(Outcome::position))
          .anyMatch(position -> position.compareTo(quietUntil) > 0)
          .noneMatch(
              position -> position.compareTo(quietFrom) > 0 && position.compareTo(quietUntil) < 0);
    }
  }

  private void restart(String node) {
    cluster.stop(node);
    cluster.restart(node);
    Await.require(
        node + " to be ready", () -> RollingRestartIT.isReady(cluster.member(node).http()));
  }

  private String position() {
    return client.read(Query.of("stock", "any")).position();
  }
}
