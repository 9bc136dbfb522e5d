package dev.fermata.cli.durability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.cli.backup.Backup;
import dev.fermata.client.Client;
import dev.fermata.client.Query;
import dev.fermata.client.RefusedException;
import dev.fermata.core.control.Formats;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Commands;
import dev.fermata.verification.driver.Traffic;
import dev.fermata.verification.history.Event.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A cluster goes from format 3 to 4 under load, a node at a time, and then uses what format 4 adds:
 * the read-only mode. A node that is held to format 3 stands for the older build.
 */
class UpgradeIT {
  private static final Traffic KEYED = new Traffic(50, 0.99, 0.8, 3, 3, 0, 2, 0.2, 300, 20, 16, 0);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path scratch;

  private Shop shop;
  private LocalCluster cluster;
  private Client client;

  @Test
  void aClusterIsUpgradedInPlaceAndCanThenBeMadeReadOnly() throws IOException {
    install(Formats.OLDEST);
    try (var opened = new Shop(scratch, KEYED, "@" + scratch.resolve("flags"));
        var connected = Client.of(opened.rig.processes().cluster().urls())) {
      shop = opened;
      client = connected;
      cluster = shop.rig.processes().cluster();
      upgradeANodeAtATime();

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
      anOldBuildRefusesToStart();
    }
  }

  private void upgradeANodeAtATime() throws IOException {
    upgrade("n1", Formats.NEWEST);
    upgrade("n2", Formats.NEWEST);
    upgrade("n1", Formats.OLDEST);
    upgrade("n3", Formats.NEWEST);
    assertThat(client.cluster().findValuesAsText("maxFormat"))
        .containsExactly("3", "" + Formats.NEWEST, "" + Formats.NEWEST);
    assertThat(format()).isEqualTo(Formats.OLDEST);
    assertThatThrownBy(() -> client.admin().setReadOnly(true))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("needs format 4");

    upgrade("n1", Formats.NEWEST);
    Await.require("the new format", () -> format() == Formats.NEWEST);
    shop.tradeSome();
  }

  /** First its folder tells it, and then, with an empty folder, the cluster does. */
  private void anOldBuildRefusesToStart() throws IOException {
    var node = cluster.member("n3");
    cluster.stop(node.id());
    install(Formats.OLDEST);
    var command = node.command().toArray(String[]::new);
    var refusal = "has been upgraded to format " + Formats.NEWEST;
    assertThat(Commands.whyNot(command).orElseThrow()).contains(refusal);
    Commands.run("rm", "-rf", node.data());
    assertThat(Commands.whyNot(command).orElseThrow()).contains(refusal);
  }

  private void upgrade(String node, int format) throws IOException {
    install(format);
    restart(node);
    shop.tradeSome();
  }

  /** Each start of a node reads this file of options. */
  private void install(int format) throws IOException {
    Files.writeString(scratch.resolve("flags"), "--max-format " + format);
  }

  private void restart(String node) {
    cluster.stop(node);
    cluster.restart(node);
    Await.require(
        node + " to be ready", () -> RollingRestartIT.isReady(cluster.member(node).http()));
  }

  private int format() {
    return client.cluster().path("format").asInt();
  }

  private String position() {
    return client.read(Query.of("stock", "any")).position();
  }
}
