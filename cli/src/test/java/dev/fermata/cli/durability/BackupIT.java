package dev.fermata.cli.durability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.cli.backup.Backup;
import dev.fermata.cli.backup.BackupFile;
import dev.fermata.cli.backup.Restore;
import dev.fermata.client.Client;
import dev.fermata.client.Query;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Member;
import dev.fermata.node.local.Plan;
import dev.fermata.verification.checker.Checker;
import dev.fermata.verification.checker.Limits;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Traffic;
import dev.fermata.verification.history.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Takes one backup under load, and restores it with an interruption. The tests check the result.
 */
class BackupIT {
  private static final Traffic KEYED = new Traffic(50, 0.99, 0.8, 3, 3, 0, 2, 0.2, 500, 20, 16, 0);
  private static final int RELAYS = 4;
  private static final int LEGS = 400;

  /** The reader waits this long after its first piece, so that much changes beneath the images. */
  private static final Duration READER_DELAY = Duration.ofSeconds(Long.getLong("dawdle", 2));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path scratch;

  private static Path file;
  private static RestoredHistory restoredHistory;
  private static LocalCluster restored;
  private static Client client;
  private static History merged;

  @BeforeAll
  static void backUpAndRestore() throws IOException {
    file = scratch.resolve("shop.backup");
    restoredHistory = backUp();
    var restore = Restore.of(file);
    restored = LocalCluster.up(Plan.of(scratch.resolve("new")).port(0), it -> found(restore, it));
    client = Client.of(restored.urls());
    var services = restoredHistory.openServices(restored.urls());

    assertThatThrownBy(() -> restore.load(client, true, BackupIT::interrupt))
        .hasMessage("interrupted");
    assertServesNobody();
    restored.kill("n1");
    restored.restart("n1");
    found(restore, restored);
    restore.load(client, true, _ -> {});
    assertServesNobody();
    restore.finish(client, services);
    merged = restoredHistory.seeThrough(client);
  }

  @AfterAll
  static void stop() {
    try (var _ = restored;
        var _ = restoredHistory;
        var _ = client) {
      System.out.println(restoredHistory);
    }
  }

  @Test
  void theOldHistoryBelowThePositionAndTheNewOneAreOneSerialHistory() {
    var verdict = Checker.check(merged, Limits.atLeast(100));
    System.out.println(verdict);
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.aborts()).isEmpty();
    assertThat(restoredHistory.revived()).isPositive();
  }

  @Test
  void eachWorkflowThatACommitHadPromisedRunsOnce() {
    var legs = Query.of("legs");
    Await.require(
        "the relays", () -> client.read(legs).results().getFirst().size() >= RELAYS * LEGS);
    assertThat(client.read(legs).results().getFirst())
        .hasSize(RELAYS * LEGS)
        .allMatch(leg -> leg.count() == 1);
  }

  @Test
  void aTimerGoesOn() {
    assertThat(client.await("nap").committed()).isTrue();
  }

  @Test
  void aRestoredClusterCanBeBackedUpAndRefusesAnotherRestore() throws IOException {
    var second = scratch.resolve("second.backup");
    var position = Backup.take(client, second, _ -> {}).getOrigin().getPosition();
    assertThat(SerialOrder.text(position)).isGreaterThan(restoredHistory.position());
    assertThatThrownBy(() -> found(Restore.of(second), restored)).hasMessageContaining("blank");
  }

  @Test
  void aDamagedOrShortenedFileIsRefused() throws IOException {
    var bytes = Files.readAllBytes(file);
    var shortened = Files.write(scratch.resolve("short"), Arrays.copyOf(bytes, bytes.length - 1));
    bytes[bytes.length / 2] ^= 1;
    for (var bad : List.of(shortened, Files.write(scratch.resolve("damaged"), bytes))) {
      assertThatThrownBy(() -> BackupFile.verify(bad)).hasMessageContaining("not a whole backup");
    }
  }

  private static RestoredHistory backUp() throws IOException {
    try (var shop = new Shop(scratch, KEYED);
        var old = Client.of(shop.rig.processes().cluster().urls())) {
      old.admin().deploy(Example.CLASSICS.jar(), Map.of());
      shop.tradeSome();
      old.start("nap", "nap", Map.of("millis", 5_000));
      for (int relay = 0; relay < RELAYS; relay++) {
        old.start("relay" + relay, "relay", Map.of("key", "r" + relay, "left", LEGS - 1));
      }
      long beganAt = shop.rig.now();
      var first = new AtomicBoolean(true);
      var manifest =
          Backup.take(
              old, file, _ -> Await.sleep(first.getAndSet(false) ? READER_DELAY : Duration.ZERO));
      return new RestoredHistory(
          shop.end(), SerialOrder.text(manifest.getOrigin().getPosition()), beganAt);
    }
  }

  private static String found(Restore restore, LocalCluster nodes) {
    try (var admin = Client.of(nodes.urls())) {
      return restore.bootstrap(admin, nodes.members().stream().map(Member::peer).toList(), 3);
    }
  }

  private static void interrupt(long bytes) {
    throw new IllegalStateException("interrupted");
  }

  private static void assertServesNobody() {
    try (var impatient = Client.of(restored.urls(), Duration.ZERO)) {
      assertThatThrownBy(() -> impatient.status("nap")).hasMessageContaining("being restored");
      assertThatThrownBy(() -> impatient.read(Query.of("stock")))
          .hasMessageContaining("being restored");
    }
  }
}
