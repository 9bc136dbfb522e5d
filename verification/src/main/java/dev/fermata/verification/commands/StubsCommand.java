package dev.fermata.verification.commands;

import dev.fermata.client.Credentials;
import dev.fermata.stubs.ClockSync;
import dev.fermata.stubs.StubListener;
import dev.fermata.stubs.Stubs;
import dev.fermata.stubs.http.NodeAccess;
import dev.fermata.verification.driver.StubRecorder;
import dev.fermata.verification.history.HistoryFile;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "stubs",
    description = "Serves Tidewell's suppliers, credit bureau, approver and auditor, until Ctrl-C.",
    footer = {
      "%nExample, while they run:",
      "  GET  /counts, /counts/KEY    requests by service, or with one idempotency key",
      "  POST /release                posts all held answers",
      "  PUT  /behaviour/SERVICE      {\"delivery\": \"DIRECT\" | \"CALLBACK\" | \"HELD\", and any of",
      "       latencyMillis, denialRate, failureRate, dropRate, termsBytes, silentSupplier}"
    })
final class StubsCommand implements Callable<Integer> {
  @Option(names = "--host", description = "The address to listen on.")
  String host = "127.0.0.1";

  @Option(names = "--port", description = "The port to listen on.")
  int port = 7000;

  @Option(names = "--cluster", split = ",", paramLabel = "URL", description = "Where answers go.")
  List<URI> cluster = List.of(URI.create("http://127.0.0.1:7100"));

  @Option(names = "--loops", description = "Event loops.")
  int loops = Math.min(8, Runtime.getRuntime().availableProcessors());

  @Option(names = "--history", description = "Records every request in this *.history file.")
  @Nullable Path history;

  @Option(
      names = "--clock",
      paramLabel = "URL",
      description = "Keeps the time of these stubs, when stubs run on several machines.")
  @Nullable URI clock;

  /**
   * Saves a hop for each answer. Its share of what {@code load --direct} gains was not measured
   * apart. It is off because a real service does not know the leaders. Turn it on together with
   * that option. See journal/scaling-out.md.
   */
  @Option(
      names = "--direct",
      description = "Posts answers to their home's leader, not to any node.")
  boolean direct;

  @Mixin TrafficOptions traffic = new TrafficOptions();

  @Override
  public Integer call() throws InterruptedException {
    var access = new NodeAccess(Credentials.fromEnvironment().authority(), null);
    if (clock != null) {
      var _ = ClockSync.follow(clock);
    }
    var stubs = Stubs.start(host, port, loops, cluster, access, stubListener());
    traffic.traffic().tune(stubs);
    if (direct) {
      stubs.preferHomes();
    }
    System.out.print(
        "Listening. To use these stubs:\n  ./fermata deploy examples/tidewell/target/tidewell.jar --cluster "
            + cluster.getFirst());
    Stubs.services(URI.create("h2c://" + stubs.url().getAuthority()))
        .forEach((name, url) -> System.out.print(" \\\n    --service " + name + "=" + url));
    System.out.println();
    Thread.currentThread().join();
    return 0;
  }

  private StubListener stubListener() {
    if (history == null) {
      return StubListener.NOBODY;
    }
    var file = new HistoryFile(history);
    Runtime.getRuntime().addShutdownHook(new Thread(file::close));
    return new StubRecorder(file);
  }
}
