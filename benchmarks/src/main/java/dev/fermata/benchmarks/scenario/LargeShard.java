package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.client.Client;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Commands;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Layout;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.plot.Figures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One shard of 20 GB is rebuilt on another node and backed up, both at once, while purchases go on
 * and its tuples are rewritten. A cluster given with {@code --cluster} must have one shard and a
 * node to spare. One of its nodes is drained.
 */
final class LargeShard implements Scenario {
  private static final int MEGABYTES = 20_000;
  private static final int FILLERS = 12;
  private static final int REWRITERS = 4;
  private static final int REWRITES_A_SECOND = 8;
  private static final int SAMPLES = 300;

  /** A third of the rate at which a node sends a copy, and a minute for all that is not copying. */
  private static final double MEGABYTES_A_SECOND = 16;

  private static final int SPARE_SECONDS = 60;
  private static final Pattern STATE_BYTES =
      Pattern.compile("(?m)^fermata_storage_state_bytes (\\S+)");

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    var setup =
        terms.setup().with(plan -> Soak.withShortRetentions(plan).nodes(4).shards(1).replicas(3));
    try (var rig = Rig.start(setup, Example.TIDEWELL);
        var client = Client.of(urlsOf(rig), Await.AMPLE, rig.credentials())) {
      var data = new BulkData(client, rig.phase() + "-bulk");
      int megabytes = terms.scaled(MEGABYTES);
      fill(rig, data, megabytes, card);

      var load = terms.load();
      load.traffic().tune(rig.stubs());
      var market = Market.open(rig.driver(), rig.phase(), load.traffic(), load.seed());
      long beganAt = rig.now();
      var trading = market.trade(load.rate(), new Window(beganAt, Long.MAX_VALUE));
      var over = new AtomicBoolean();
      var rewriting = inThreads(REWRITERS, () -> rewriteUntil(over, data));
      rig.driver().clock().sleepUntil(load.window(beganAt).endedAt());

      long busyFrom = rig.now();
      var limit = Duration.ofSeconds(SPARE_SECONDS + (long) (megabytes / MEGABYTES_A_SECOND));
      var backup = inThreads(1, () -> backUp(rig, setup.scratch(), limit, card));
      rebuild(rig, client, limit, card);
      backup.join();
      var busy = new Window(busyFrom, rig.now());
      over.set(true);
      trading.complete(null);
      rewriting.join();

      var keys = ThreadLocalRandom.current().ints(SAMPLES, 0, data.size());
      card.atLeast("tuplesReadBack", keys.filter(data::readsBack).count(), SAMPLES);
      var history = rig.endPhase(market.seededChannels());
      card.section("before").note(Figures.of(history, load.window(beganAt)));
      var figures = Figures.of(history, busy);
      card.section("meanwhile").note(figures);
      card.checked(rig.check(history, figures.offered() / 2));
    }
  }

  private static void fill(Rig rig, BulkData data, int megabytes, Scorecard card) {
    long beganAt = rig.now();
    var full = new AtomicBoolean();
    var filling =
        inThreads(
            FILLERS,
            () -> {
              while (!full.get()) {
                data.add();
              }
            });
    for (int round = 1; !filling.isDone(); round++) {
      Await.sleep(Duration.ofSeconds(1));
      long size = megabytesOnDisk(rig);
      full.compareAndSet(false, size >= megabytes);
      if (round % 20 == 0) {
        card.say("  %,d tuples, and %,d MB on disk".formatted(data.size(), size));
      }
    }
    filling.join();
    card.note("fillSeconds", new Window(beganAt, rig.now()).seconds());
    card.note("tupleMegabytes", (long) data.size() * BulkData.TUPLE_BYTES / 1_000_000);
    card.note("diskMegabytes", megabytesOnDisk(rig));
  }

  private static long megabytesOnDisk(Rig rig) {
    return rig.urls().stream()
        .flatMap(node -> STATE_BYTES.matcher(rig.metricsOf(node)).results())
        .mapToLong(match -> (long) (Double.parseDouble(match.group(1)) / 1e6))
        .max()
        .orElseThrow();
  }

  private static void rewriteUntil(AtomicBoolean over, BulkData data) {
    while (!over.get()) {
      data.rewrite(ThreadLocalRandom.current().nextInt(data.size()));
      Await.sleep(Duration.ofSeconds(REWRITERS).dividedBy(REWRITES_A_SECOND));
    }
  }

  /** Draining a follower, or the only replica, makes the spare node copy the shard. */
  private static void rebuild(Rig rig, Client client, Duration limit, Scorecard card) {
    var shard = Layout.of(rig.driver()).shards().getFirst();
    var leader = shard.leader().orElse("");
    var leaving =
        shard.replicas().stream().filter(node -> !node.equals(leader)).findFirst().orElse(leader);
    card.say("Draining %s, while %s leads.".formatted(leaving, leader));
    long beganAt = rig.now();
    var _ =
        Await.until(
            limit.plusSeconds(1),
            () -> {
              Await.sleep(Duration.ofSeconds(1));
              return client.admin().drain(leaving, true) == 0;
            });
    card.atMost("rebuildSeconds", new Window(beganAt, rig.now()).seconds(), limit.toSeconds());
  }

  private static void backUp(Rig rig, Path folder, Duration limit, Scorecard card) {
    var launcher = Path.of(System.getProperty("fermata.home", "."), "fermata").toString();
    try {
      var file = Files.createTempFile(Files.createDirectories(folder), "large-shard", ".backup");
      try {
        long beganAt = rig.now();
        Commands.run(
            launcher, "backup", file.toString(), "--cluster", String.join(",", urlsOf(rig)));
        card.atMost("backupSeconds", new Window(beganAt, rig.now()).seconds(), limit.toSeconds());
        card.note("backupMegabytes", Files.size(file) / 1_000_000);
        Commands.run(launcher, "backup", "--verify", file.toString());
      } finally {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> urlsOf(Rig rig) {
    return rig.urls().stream().map(URI::toString).toList();
  }

  private static CompletableFuture<Void> inThreads(int count, Runnable work) {
    return CompletableFuture.allOf(
        Stream.generate(() -> CompletableFuture.runAsync(work, Thread.ofPlatform().daemon()::start))
            .limit(count)
            .toArray(CompletableFuture[]::new));
  }
}
