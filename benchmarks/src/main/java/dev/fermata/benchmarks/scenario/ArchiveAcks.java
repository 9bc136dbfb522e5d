package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.client.Admin.ArchiveMode;
import dev.fermata.client.Client;
import dev.fermata.client.Transaction;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Plan;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.S3Server;
import dev.fermata.verification.driver.ScratchFolder;
import dev.fermata.verification.plot.Latency;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Measures what an archive adds to the ack of a put. One warm cluster has no archive, a backup and
 * a standby in turns. Puts arrive at random: at first so rarely that each finds the archive idle,
 * and then so often that it makes one cut after the other.
 */
final class ArchiveAcks implements Scenario {
  enum Store {
    FOLDER,
    S3
  }

  private static final int TURNS = 3;
  private static final int QUIET_PER_SECOND = 10;
  private static final int BUSY_PER_SECOND = 300;
  private static final Duration WARM_UP = Duration.ofSeconds(20);
  private static final Duration PHASE = Duration.ofSeconds(5);

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    try (var scratch = new ScratchFolder(terms.setup().scratch(), false);
        var cluster =
            LocalCluster.up(Plan.of(scratch.cluster()).port(0).jvmFlags(S3Server.JVM_FLAGS));
        var client = Client.of(cluster.urls())) {
      var _ = puts(client, terms.scaled(BUSY_PER_SECOND), WARM_UP);
      var stores = terms.chosen(Store.values());
      if (stores.contains(Store.FOLDER)) {
        for (int turn = 1; turn <= TURNS; turn++) {
          var folder = Files.createDirectory(scratch.cluster().resolveSibling("archive" + turn));
          takeATurn(client, folder.toUri().toString(), terms, card.section("folder" + turn));
        }
      }
      if (stores.contains(Store.S3)) {
        try (var s3 = new S3Server(scratch.cluster().resolveSibling("s3"))) {
          for (int turn = 1; turn <= TURNS; turn++) {
            takeATurn(client, s3.url("archive" + turn), terms, card.section("s3" + turn));
          }
        }
      }
      scratch.proven(true);
    }
  }

  private static void takeATurn(Client client, String url, Terms terms, Scorecard card) {
    var admin = client.admin();
    measure("none", client, terms, card);

    admin.startArchive(url, null, null, ArchiveMode.BACKUP);
    Await.require("the first cut", () -> admin.archive().has("latest"));
    measure("backup", client, terms, card);

    admin.startArchive(url, null, null, ArchiveMode.STANDBY);
    Await.require("the standby", () -> admin.archive().at("/latest/promotable").asBoolean());
    long firstCut = admin.archive().at("/latest/cut").asLong();
    measure("standby", client, terms, card);
    card.note("standbyCuts", admin.archive().at("/latest/cut").asLong() - firstCut);

    admin.stopArchive(false);
    Await.require("its end", () -> admin.archive().path("state").asText().equals("off"));
  }

  private static void measure(String name, Client client, Terms terms, Scorecard card) {
    var phase = terms.duration().orElse(PHASE);
    card.note(name + "QuietMs", puts(client, QUIET_PER_SECOND, phase));
    card.note(name + "BusyMs", puts(client, terms.scaled(BUSY_PER_SECOND), phase));
  }

  /** Each wait counts from when its put was due. */
  private static Latency puts(Client client, int perSecond, Duration time) {
    var waits = new ArrayList<Future<Long>>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      long end = System.nanoTime() + time.toNanos();
      for (long due = System.nanoTime(); due < end; due += gapNanos(perSecond)) {
        long dueNanos = due;
        Await.sleep(Duration.ofNanos(Math.max(0, due - System.nanoTime())));
        waits.add(threads.submit(() -> put(client, dueNanos)));
      }
    }
    return Latency.of(waits.stream().mapToLong(Future::resultNow));
  }

  private static long gapNanos(int perSecond) {
    return (long) (ThreadLocalRandom.current().nextExponential() * 1e9 / perSecond);
  }

  private static long put(Client client, long dueNanos) {
    var id = UUID.randomUUID().toString();
    var status = client.transact(id, new Transaction().put("notes", id, Map.of(), 1));
    if (!status.committed()) {
      throw new IllegalStateException("A put did not commit: " + status);
    }
    return (System.nanoTime() - dueNanos) / 1_000;
  }
}
