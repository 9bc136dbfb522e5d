package dev.fermata.benchmarks.yardstick;

import dev.fermata.benchmarks.purchase.Costs;
import dev.fermata.client.Client;
import dev.fermata.client.Credentials;
import dev.fermata.stubs.Clock;
import dev.fermata.stubs.Due;
import dev.fermata.stubs.ReceivedCall;
import dev.fermata.stubs.Service;
import dev.fermata.stubs.StubListener;
import dev.fermata.stubs.Stubs;
import dev.fermata.stubs.http.NodeAccess;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Driver;
import dev.fermata.verification.driver.Layout;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.driver.Traffic;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * One build's {@link ThreeNodes} under a closed loop: a fixed number of purchases are between their
 * submission and their call to the approver. That keeps the nodes saturated, whatever their speed.
 */
final class LoadedCluster implements AutoCloseable {
  private static final Duration STARTING = Duration.ofSeconds(60);

  /** About the share of a purchase's work that comes before its call to the approver. */
  private static final double SHARE_OF_THE_START = 0.6;

  final ProcessThreads threads;

  private final long approvalMicros;
  private final Process process;
  private final List<Client> nodes;
  private final Stubs stubs;
  private final Driver driver;
  private final Market market;
  private final Semaphore room = new Semaphore(0);
  private final AtomicLong started = new AtomicLong();
  private final AtomicLong ended = new AtomicLong();
  private final AtomicLong failed = new AtomicLong();
  private final AtomicLong waitedMicros = new AtomicLong();
  private final Thread load = Thread.ofPlatform().daemon().unstarted(this::submitForEver);

  LoadedCluster(
      Build build, Path folder, int firstPort, List<Integer> cores, int shards, Traffic traffic)
      throws IOException {
    approvalMicros = traffic.approvalMillis() * 1000;
    process = build.startNodes(folder, firstPort, cores);
    threads = new ProcessThreads(process.pid());
    var urls = ThreeNodes.urls(firstPort).stream().map(URI::create).toList();
    nodes = urls.stream().map(it -> Client.of(List.of(it.toString()), Credentials.NONE)).toList();
    var admin = nodes.getFirst().admin();
    if (!Await.until(STARTING, () -> nodes.stream().allMatch(this::answers))) {
      throw new IllegalStateException("The nodes in " + folder + " did not start.");
    }
    var _ = admin.found(ThreeNodes.peers(firstPort), shards, ThreeNodes.COUNT);
    stubs = Stubs.start("127.0.0.1", 0, 1, urls, new NodeAccess(null, null), new Approvals());
    driver = new Driver(urls, 1, Clock.LOCAL, _ -> {});
    admin.deploy(
        build.program(), Stubs.services(URI.create("h2c://" + stubs.url().getAuthority())));
    var _ = Await.until(STARTING, () -> Layout.of(driver).isLedEvenlyBy(ThreeNodes.COUNT));
    traffic.tune(stubs);
    market = Market.open(driver, "yardstick", traffic, 7);
    load.start();
  }

  private boolean answers(Client node) {
    try {
      return !node.admin().metrics().isEmpty();
    } catch (RuntimeException notYet) {
      if (!process.isAlive()) {
        throw new IllegalStateException("The nodes have ended. See their nodes.log.", notYet);
      }
      return false;
    }
  }

  void allowMoreInFlight(int purchases) {
    room.release(purchases);
  }

  private final class Approvals implements StubListener {
    @Override
    public void visited(ReceivedCall call) {
      if (call.service() == Service.APPROVER) {
        started.incrementAndGet();
        room.release();
      }
    }
  }

  private void submitForEver() {
    try {
      while (true) {
        room.acquire();
        submit();
      }
    } catch (InterruptedException _) {
      // The cluster is being closed.
    }
  }

  private void submit() {
    long approvalAt = Clock.LOCAL.now() + approvalMicros;
    var id = Due.stamp(market.nextId(), approvalAt);
    var _ =
        driver
            .run(id, Purchase.TYPE, market.nextPurchase())
            .whenComplete(
                (status, failure) -> {
                  if (failure != null || !status.isCommitted()) {
                    failed.incrementAndGet();
                  }
                  waitedMicros.addAndGet(Clock.LOCAL.now() - approvalAt);
                  ended.incrementAndGet();
                });
  }

  long notCommitted() {
    return failed.get();
  }

  /** What the cluster has done so far. */
  Totals totals() {
    long nanos = System.nanoTime();
    double purchases = SHARE_OF_THE_START * started.get() + (1 - SHARE_OF_THE_START) * ended.get();
    var costs = new LinkedHashMap<String, Double>();
    var cpu = threads.cpuMicros();
    cpu.remove(ProcessThreads.Kind.COMPILERS);
    costs.put(Totals.CPU, cpu.values().stream().mapToDouble(micros -> micros).sum());
    cpu.forEach((kind, micros) -> costs.put(Totals.cpuOf(kind), micros));
    costs.put("answerToAckMicros", (double) waitedMicros.get());
    Stream<String> pages = nodes.stream().map(node -> node.admin().metrics());
    costs.putAll(Costs.countersIn(pages));
    // Each node reports what the whole JVM has allocated.
    costs.computeIfPresent(Costs.ALLOCATED, (_, bytes) -> bytes / ThreeNodes.COUNT);
    return new Totals(nanos / 1e9, purchases, costs);
  }

  @Override
  public void close() {
    load.interrupt();
    process.destroyForcibly().onExit().join();
    driver.close();
    stubs.close();
    nodes.forEach(Client::close);
  }
}
