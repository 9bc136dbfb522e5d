package dev.fermata.benchmarks.scenario;

import com.google.protobuf.ByteString;
import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.client.Client;
import dev.fermata.client.Filter;
import dev.fermata.core.program.Jars;
import dev.fermata.core.tuple.Digests;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Commands;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.Status;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.History;
import dev.fermata.verification.plot.Figures;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * 50,000 purchases wait for their approver. The {@code migrate} command moves them to a new deploy,
 * beside ordinary trade, and a node is killed on the way. Then they are all approved.
 */
final class Migration implements Scenario {
  private static final int PARKED = 50_000;
  private static final double SECONDS = 60;

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    try (var rig = Rig.start(terms.setup(), Example.TIDEWELL);
        var client = Client.of(urls(rig), rig.credentials())) {
      var load = terms.load();
      var market = Market.open(rig.driver(), rig.phase(), load.traffic(), load.seed());
      int size = terms.scaled(PARKED);
      card.say("Parking %,d purchases.".formatted(size));
      var prefix = rig.phase() + "-parked";
      var crowd =
          Crowd.submit(rig, Crowd.names(prefix, size), Purchase.TYPE, _ -> market.nextPurchase())
              .parked(1);

      load.traffic().tune(rig.stubs());
      var calm = load.window(rig.now());
      var trading = market.trade(load.rate(), new Window(rig.now(), Long.MAX_VALUE));
      var jar = Example.TIDEWELL.jar();
      var old = Jars.name(Digests.sha256(ByteString.copyFrom(jar)));
      rig.driver().clock().sleepUntil(calm.endedAt());
      client.admin().deploy(nextVersionOf(jar), Map.of());

      var beforeKill = migrate(rig, old, size, card);
      var migrating = new Window(beforeKill.beganAt(), rig.now());
      card.atMost("migrationSeconds", migrating.seconds(), SECONDS);
      card.atMost("leftBehind", stillRunning(client, old), 0);
      trading.complete(null);
      rig.processes().restart(rig.processes().ids().getFirst());

      crowd.watched().release();
      card.atLeast("committed", crowd.ended().stream().filter(Status::isCommitted).count(), size);
      var history = rig.endPhase(market.seededChannels());
      card.atMost("repeatedCalls", repeatedCalls(history, prefix), 0);
      card.note("calmMs", Figures.of(history, calm).answerToAck());
      card.note("beforeTheKillMs", Figures.of(history, beforeKill).answerToAck());
      card.note("migratingMs", Figures.of(history, migrating).answerToAck());
      card.note("refused", Figures.of(history, migrating).refused());
      card.checked(rig.check(history, size));
    }
  }

  /** Kills the first node, which the command talks to. Returns the time up to that. */
  private static Window migrate(Rig rig, String old, int size, Scorecard card) {
    var java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var cluster = String.join(",", urls(rig));
    long beganAt = rig.now();
    var command =
        CompletableFuture.supplyAsync(
            () ->
                Commands.output(
                    java,
                    "-cp",
                    System.getProperty("java.class.path"),
                    "dev.fermata.cli.Fermata",
                    "migrate",
                    "--all",
                    "--program=" + old,
                    "--cluster=" + cluster),
            Thread::startVirtualThread);
    Await.require("a third to be moved", () -> command.isDone() || migrated(rig) >= size / 3);
    long moved = migrated(rig);
    long killedAt = rig.processes().kill(rig.processes().ids().getFirst());
    card.atMost("migratedAtTheKill", moved, size - 1);
    card.say(command.join().strip());
    return new Window(beganAt, killedAt);
  }

  private static long migrated(Rig rig) {
    var name = "fermata_migrations_total{outcome=\"migrated\"}";
    return rig.urls().stream()
        .flatMap(node -> rig.metricsOf(node).lines())
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(name.length())))
        .sum();
  }

  private static long stillRunning(Client client, String program) {
    var filter = new Filter("running", null, null).withProgram(program);
    long count = 0;
    for (String after = ""; after != null; ) {
      var page = client.list(filter, after);
      count += page.path("workflows").size();
      after = page.path("next").textValue();
    }
    return count;
  }

  /** Stricter than the checker, which excuses a keyed call that is sent again after a death. */
  private static long repeatedCalls(History history, String prefix) {
    return history.stories().stream()
        .filter(story -> story.id().startsWith(prefix))
        .map(story -> story.calls().stream().map(it -> it.operation() + it.subject()).toList())
        .mapToLong(calls -> calls.size() - calls.stream().distinct().count())
        .sum();
  }

  /** The same classes in a JAR with another hash, which to a cluster is another program. */
  private static byte[] nextVersionOf(byte[] jar) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var in = new ZipInputStream(new ByteArrayInputStream(jar));
        var out = new ZipOutputStream(bytes)) {
      for (ZipEntry entry; (entry = in.getNextEntry()) != null; ) {
        out.putNextEntry(new ZipEntry(entry.getName()));
        in.transferTo(out);
      }
      out.putNextEntry(new ZipEntry("version-2"));
    }
    return bytes.toByteArray();
  }

  private static List<String> urls(Rig rig) {
    return rig.urls().stream().map(URI::toString).toList();
  }
}
