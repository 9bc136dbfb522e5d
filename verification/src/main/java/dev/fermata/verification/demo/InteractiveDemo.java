package dev.fermata.verification.demo;

import dev.fermata.client.Client;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.Traffic;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;

/** What follows the demo if it is to stay up: some trade to watch, and purchases to approve. */
final class InteractiveDemo {
  private static final int PENDING_APPROVALS = 3;
  private static final Duration BETWEEN_PURCHASES = Duration.ofMillis(200);

  /** An hour's worth. A demo that is forgotten should not fill the disk. */
  private static final int PURCHASES = 18_000;

  private InteractiveDemo() {}

  /** Goes on until the process is stopped. */
  static void hold(Rig rig, Traffic traffic, PrintStream out)
      throws IOException, InterruptedException {
    var cluster = rig.processes().cluster();
    rig.processes().ids().stream()
        .filter(id -> !cluster.isRunning(id))
        .forEach(rig.processes()::restart);
    var shop = Market.open(rig.driver(), "shop", traffic, 1);
    var visitor = Market.open(rig.driver(), "shop", traffic, 2);
    var console = cluster.urls().getFirst();
    try (var client = Client.of(cluster.urls())) {
      var approvals = new Approvals(client, () -> wishOf(visitor));
      try (var site = new ApproverSite(approvals, console)) {
        client.admin().deploy(Example.TIDEWELL.jar(), Map.of("approver", site.url()));
        Await.require(
            "all nodes to be back",
            () -> !client.cluster().findValuesAsText("up").contains("false"));
        IntStream.range(0, PENDING_APPROVALS).forEach(_ -> approvals.order());
        out.printf("%nAll three nodes are up again, and stay up until Ctrl-C.%n");
        cluster
            .members()
            .forEach(
                node ->
                    out.printf(
                        "   Console of %s:   %s  (process %d)%n",
                        node.id(), node.http(), node.pid()));
        out.printf("   Commands:        ./fermata list --state running --cluster %s%n", console);
        out.printf("   Approver's page: %s%n", site.url());
        trade(rig, shop);
        Thread.currentThread().join();
      }
    }
  }

  private static synchronized Purchase wishOf(Market visitor) {
    return visitor.nextPurchase();
  }

  private static void trade(Rig rig, Market shop) throws InterruptedException {
    for (int i = 0; i < PURCHASES; i++) {
      var _ = rig.driver().submit(shop.nextId(), Purchase.TYPE, shop.nextPurchase());
      Thread.sleep(BETWEEN_PURCHASES);
    }
  }
}
