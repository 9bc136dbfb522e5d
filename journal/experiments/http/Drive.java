import dev.fermata.proving.bench.Figures;
import dev.fermata.proving.driver.Driver;
import dev.fermata.proving.driver.Market;
import dev.fermata.proving.driver.Processes;
import dev.fermata.proving.driver.Scribe;
import dev.fermata.proving.driver.Traffic;
import dev.fermata.proving.history.Event.Window;
import dev.fermata.proving.history.HistoryFile;
import dev.fermata.stubs.Clock;
import dev.fermata.stubs.Stubs;
import dev.fermata.stubs.http.Pass;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The driver and the stubs against the bare relay, which may come from another build. Run it with
 * one build's cli/target/lib on the class path, and these arguments:
 *
 * <pre>RATE WARM_UP_SECONDS SECONDS h2c|http RELAYS_LIB_FOLDER RELAYS_CORES</pre>
 */
public class Drive {
  public static void main(String[] args) throws Exception {
    double rate = Double.parseDouble(args[0]);
    long warmUp = Long.parseLong(args[1]);
    long seconds = Long.parseLong(args[2]);
    var urls =
        IntStream.range(17_800, 17_803).mapToObj(p -> URI.create("http://127.0.0.1:" + p)).toList();
    var path = Files.createTempFile("drive", HistoryFile.SUFFIX);
    var history = new HistoryFile(path);
    var stubs = Stubs.start("127.0.0.1", 0, 2, urls, Pass.NONE, new Scribe(history));
    var relay =
        new ProcessBuilder(
                "taskset", "-c", args[5], System.getProperty("java.home") + "/bin/java",
                "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow",
                "-Xms1g", "-Xmx1g", "-XX:+UseZGC", "-cp", args[4] + "/*",
                "dev.fermata.proving.peers.Relay",
                args[3] + "://" + stubs.url().getAuthority(), "17800", "3")
            .inheritIO()
            .start();
    try {
      Thread.sleep(2_000);
      var driver = new Driver(urls, 2, Clock.LOCAL, history);
      Traffic.STANDARD.tune(stubs);
      long start = Clock.LOCAL.now();
      var window = new Window(start + warmUp * 1_000_000, start + (warmUp + seconds) * 1_000_000);
      var market = Market.enter(driver, "m", Traffic.STANDARD, 1);
      var trading = market.trade(rate, new Window(start, window.endedAt()));
      Clock.LOCAL.sleepUntil(window.beganAt());
      long own = -millisOf(ProcessHandle.current());
      long relays = -millisOf(relay.toHandle());
      trading.join();
      own += millisOf(ProcessHandle.current());
      relays += millisOf(relay.toHandle());
      driver.drain(Duration.ofSeconds(10));
      history.close();
      System.out.printf(
          "driver %.2f cores, relay %.3f ms a purchase, answer-to-ack %s%n",
          own / 1e3 / seconds,
          relays / rate / seconds,
          Figures.of(HistoryFile.read(List.of(path)), window).answerToAck());
    } finally {
      relay.destroyForcibly();
      Files.delete(path);
    }
    System.exit(0);
  }

  static long millisOf(ProcessHandle process) {
    return Processes.cpuOf(process).toMillis();
  }
}
