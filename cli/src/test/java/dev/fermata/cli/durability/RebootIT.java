package dev.fermata.cli.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.verification.chaos.nemesis.DataFolder;
import dev.fermata.verification.driver.Traffic;
import dev.fermata.verification.history.Event.Fault;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class RebootIT {
  private static final Traffic TRAFFIC = new Traffic(50, 0.99, 0.8, 3, 3, 1, 1, 0.2, 10, 50, 16, 0);

  /**
   * Deletes a node's marks, so that its restart is like one after a reboot or in a new container.
   */
  @Test
  void purchasesResumeWhenOneNodeIsDownAndAnotherRebootsCleanly(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path scratch) throws IOException {
    try (var shop = new Shop(scratch, TRAFFIC)) {
      var cluster = shop.rig.processes().cluster();
      shop.tradeSome();
      long began = shop.rig.now();
      cluster.kill("n3");
      cluster.stop("n2");
      DataFolder.of(cluster.member("n2")).forgetMarks();
      cluster.restart("n2");
      shop.tradeSome();
      cluster.restart("n3");
      cluster.awaitLeaders();
      shop.rig
          .driver()
          .record(new Fault(Fault.Kind.CRASH, "n2 and n3 stop", began, shop.rig.now()));

      assertThat(shop.rig.check(shop.end(), 100).violations()).isEmpty();
    }
  }

  @Test
  void withATokenStoreTwoResumeThemAfterAllHaveRebooted(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path scratch, @TempDir Path tokens)
      throws IOException {
    try (var shop = new Shop(scratch, TRAFFIC, "--token-store=" + tokens.toUri())) {
      var cluster = shop.rig.processes().cluster();
      shop.tradeSome();
      long began = shop.rig.now();
      cluster.down();
      for (var member : cluster.members()) {
        DataFolder.of(member).forgetMarks();
      }
      cluster.restart("n1");
      cluster.restart("n3");
      shop.tradeSome();
      cluster.restart("n2");
      cluster.awaitLeaders();
      shop.rig.driver().record(new Fault(Fault.Kind.CRASH, "all stop", began, shop.rig.now()));

      assertThat(shop.rig.check(shop.end(), 100).violations()).isEmpty();
    }
  }

  /** The last node has answers that no home can record, so its stop takes as long as it may. */
  @Test
  void downLetsTheLastNodeLeaveItsTokens(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path scratch, @TempDir Path tokens)
      throws IOException {
    try (var shop = new Shop(scratch, TRAFFIC, "--token-store=" + tokens.toUri())) {
      var cluster = shop.rig.processes().cluster();
      shop.tradeSome();
      long began = shop.rig.now();
      cluster.stop("n1");
      shop.tradeSome();
      cluster.kill("n2");
      cluster.down();
      for (var member : cluster.members()) {
        DataFolder.of(member).forgetMarks();
      }
      cluster.restart("n1");
      cluster.restart("n3");
      shop.tradeSome();
      cluster.restart("n2");
      cluster.awaitLeaders();
      shop.rig.driver().record(new Fault(Fault.Kind.CRASH, "all stop", began, shop.rig.now()));

      assertThat(shop.rig.check(shop.end(), 100).violations()).isEmpty();
    }
  }
}
