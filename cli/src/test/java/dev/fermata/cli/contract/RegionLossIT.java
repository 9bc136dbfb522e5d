package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import dev.fermata.client.Client;
import dev.fermata.client.Query;
import dev.fermata.core.workflow.Program;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Plan;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.S3Server;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Loses a whole cluster under load, and promotes its standby, by the commands of the manual. That
 * one is the next to be lost. {@code -Dlosses=10} goes on for longer.
 */
class RegionLossIT {
  private static final int LOSSES = Integer.getInteger("losses", 2);
  private static final int CLIENTS = 100;
  private static final List<String> NODES = List.of("n1", "n2", "n3");

  /** The keys with which each operation of each workflow has arrived. */
  private final Map<String, Queue<String>> deeds = new ConcurrentHashMap<>();

  private final Map<String, String> tokens = new ConcurrentHashMap<>();
  private final Map<String, String> acks = new ConcurrentHashMap<>();
  private final Set<String> submitted = ConcurrentHashMap.newKeySet();
  private final Set<String> accepted = ConcurrentHashMap.newKeySet();
  private final Set<String> approved = ConcurrentHashMap.newKeySet();
  private final HttpServer bank = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 1_000);

  @TempDir Path scratch;

  RegionLossIT() throws IOException {
    bank.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          var headers = exchange.getRequestHeaders();
          var workflow = headers.getFirst("Fermata-Workflow");
          var operation = exchange.getRequestURI().getPath();
          keysOf(workflow + operation).add(headers.getFirst("Idempotency-Key"));
          boolean deferred = operation.equals("/approve");
          if (deferred) {
            tokens.put(workflow, headers.getFirst("Fermata-Reply-Token"));
          }
          exchange.sendResponseHeaders(deferred ? 202 : 204, -1);
          exchange.close();
        });
    bank.setExecutor(Thread::startVirtualThread);
    bank.start();
  }

  @AfterEach
  void leaveNothingRunning() {
    bank.stop(0);
    ProcessHandle.current()
        .descendants()
        .filter(it -> it.info().commandLine().orElse("").contains(scratch.toString()))
        .forEach(ProcessHandle::destroyForcibly);
    IntStream.rangeClosed(0, LOSSES + 1)
        .mapToObj(this::region)
        .filter(LocalCluster::existsIn)
        .forEach(it -> LocalCluster.open(it).close());
  }

  @Test
  void eachPromotionKeepsAllThatWasSeenRepeatsNoDeedAndEndsEveryWorkflow() throws Exception {
    assumeTrue(S3Server.isInstalled(), "SeaweedFS is not installed");
    try (var s3 = new S3Server(scratch.resolve("s3"))) {
      var key = Files.write(scratch.resolve("key"), new byte[32]);
      var archive = s3.url("archive") + "&key=" + key;
      var first =
          LocalCluster.up(Plan.of(region(0)).port(0).shards(4).jvmFlags(S3Server.JVM_FLAGS));
      try (var client = Client.of(first.urls())) {
        var jar = Program.pack(List.of(Errand.class)).toByteArray();
        client
            .admin()
            .deploy(jar, Map.of("bank", "http://127.0.0.1:" + bank.getAddress().getPort()));
      }
      for (int loss = 0; loss < LOSSES; loss++) {
        if (loss > 0) {
          archive = Files.createDirectory(scratch.resolve("archive" + loss)).toUri().toString();
        }
        lose(loss, archive, loss == 0 ? () -> silence(s3) : () -> {});
      }
      restoreAnEarlierPoint(archive);
    }
  }

  private void lose(int number, String archive, Runnable storeFault) throws InterruptedException {
    var old = LocalCluster.open(region(number));
    fermata("archive", archive, "--standby", "--cluster", old.urls().getFirst()).succeeds();
    assertThat(fermata("promote", archive, "--cluster", old.urls().getFirst()).fails())
        .contains("no standby");
    var next = region(number + 1);
    var follower =
        CompletableFuture.supplyAsync(
            () -> fermata("restore", archive, "--follow", "--dir", next, "--port", 0),
            Thread::startVirtualThread);
    Await.require("the standby", () -> follower.isDone() || LocalCluster.isFoundedIn(next));
    var standby = LocalCluster.open(next);

    try (var client = Client.of(old.urls())) {
      var clients =
          IntStream.range(0, CLIENTS)
              .mapToObj(_ -> Thread.startVirtualThread(() -> keepTrading(client)))
              .toList();
      tradeSome();
      storeFault.run();
      old.kill(NODES.get(number % NODES.size()));
      tradeSome();

      NODES.stream().filter(old::isRunning).forEach(old::kill);
      clients.forEach(Thread::interrupt);
      for (var thread : clients) {
        thread.join();
      }
    }

    fermata("promote", archive, "--cluster", standby.urls().getFirst()).succeeds();
    try (var client = Client.of(standby.urls())) {
      var cut = requirePrefix(client);
      assertThat(acks.values()).allMatch(it -> it.compareTo(cut) < 0);
      assertThatCode(() -> accepted.forEach(client::status)).doesNotThrowAnyException();
      // Nobody repeats these approvals, so each workflow ends only if its answer was kept.
      approved.forEach(client::await);
      follower.join().succeeds();
      finishAll(client);
    }
    fermata("archive", archive, "--verify").succeeds();
  }

  private void silence(S3Server s3) {
    s3.freeze();
    Await.sleep(Duration.ofSeconds(4));
    s3.thaw();
  }

  private void keepTrading(Client client) {
    try {
      while (true) {
        var id = UUID.randomUUID().toString();
        submitted.add(id);
        var position = trade(client, id);
        acks.put(id, position);
      }
    } catch (InterruptedException | RuntimeException _) {
      // Its cluster is lost, and it will ask the next.
    }
  }

  /** Submits a workflow and posts its approval, for the first time or again. */
  private String trade(Client client, String id) throws InterruptedException {
    boolean isRunning = client.start(id, "errand", new Errand.Nothing()).running();
    accepted.add(id);
    if (isRunning) {
      while (!tokens.containsKey(id)) {
        Thread.sleep(50);
      }
      // Otherwise all clients would keep step with the cuts, and seldom commit just before a loss.
      Thread.sleep(ThreadLocalRandom.current().nextInt(1_500));
      client.reply(tokens.get(id), new Errand.Nothing());
      approved.add(id);
    }
    return client.await(id).position();
  }

  private void tradeSome() {
    Await.follow("workflows to commit", acks::size, acks.size() + 3L * CLIENTS);
  }

  /** Returns the position that the cluster was restored to. */
  private String requirePrefix(Client client) {
    var cut = client.cluster().path("origin").asText().split("@", 2)[1];
    var rows = client.read(Query.of("done"), Query.of("totals")).results();
    var done = rows.getFirst().stream().map(it -> it.key()).collect(Collectors.toSet());
    assertThat(rows.getFirst()).allMatch(it -> it.count() == 1);
    assertThat(rows.getLast()).hasSize(2).allMatch(it -> it.count() == done.size());
    acks.forEach(
        (id, ack) -> assertThat(ack.compareTo(cut) > 0 || done.contains(id)).as(id).isTrue());
    return cut;
  }

  private void finishAll(Client client) throws InterruptedException {
    var positions = new HashMap<String, Future<String>>();
    try (var threads = Executors.newFixedThreadPool(CLIENTS, Thread.ofVirtual().factory())) {
      submitted.forEach(id -> positions.put(id, threads.submit(() -> trade(client, id))));
    }
    Await.require(
        "the calls after the commits",
        () -> submitted.stream().noneMatch(id -> keysOf(id + "/ship").isEmpty()));
    for (var id : submitted) {
      var position = positions.get(id).resultNow();
      var before = acks.put(id, position);
      assertThat(before).as(id).isIn(null, position);
      assertThat(keysOf(id + "/pay")).as(id).hasSizeLessThan(2);
      assertThat(Set.copyOf(keysOf(id + "/approve"))).as(id).hasSize(1);
      assertThat(Set.copyOf(keysOf(id + "/ship"))).as(id).hasSize(1);
    }
    assertThat(client.read(Query.of("totals")).results().getFirst())
        .allMatch(it -> it.count() == submitted.size());
  }

  private void restoreAnEarlierPoint(String archive) {
    var positions = acks.values().stream().sorted().toList();
    var wanted = positions.get(positions.size() - 4 * CLIENTS);
    var dir = region(LOSSES + 1);
    assertThat(fermata("restore", archive, "--dir", dir, "--at", "2001-01-01T00:00:00Z").fails())
        .contains("goes back only to");
    fermata("restore", archive, "--dir", dir, "--port", 0, "--at", wanted).succeeds();
    try (var client = Client.of(LocalCluster.open(dir).urls())) {
      assertThat(requirePrefix(client)).isLessThan(wanted);
      assertThat(client.read(Query.of("done")).results().getFirst()).hasSizeLessThan(acks.size());
    }
  }

  private Queue<String> keysOf(String deed) {
    return deeds.computeIfAbsent(deed, _ -> new ConcurrentLinkedQueue<>());
  }

  private Path region(int number) {
    return scratch.resolve("region" + number);
  }
}
