package starving;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Random;

/** Times "read a price, sleep a minute, commit" in virtual time. See journal/starving-waits.md. */
public final class Starving {
  public record Price(int cents) {}

  public static final class Programs {
    static final Channel<Price> PRICE = Channels.named("price", Price.class).at("");

    @Workflow
    public static int sleeps(Flow flow, Price unused) {
      int cents = flow.read(PRICE).cents();
      flow.sleep(Duration.ofMinutes(1));
      return cents;
    }

    @Workflow
    public static int deadline(Flow flow, Price unused) {
      var due = flow.now().plus(Duration.ofMinutes(1));
      int cents = flow.read(PRICE).cents();
      flow.sleep(Duration.between(flow.now(), due));
      return cents;
    }
  }

  public static void main(String[] types) {
    for (var type : types) {
      for (int gap : new int[] {600, 60, 30, 15}) {
        measure(type, gap);
      }
    }
  }

  /** The price changes at random. A workflow starts every 2 minutes, and is watched for an hour. */
  static void measure(String type, int meanGapSeconds) {
    var cluster = TestCluster.of(Programs.class);
    var random = new Random(meanGapSeconds);
    var running = new LinkedHashMap<Run, Integer>();
    var seconds = new ArrayList<Integer>();
    int cents = 0, rewinds = 0, flagged = 0;
    cluster.put(Programs.PRICE, new Price(cents));
    for (int now = 0; now < 3_600 || !running.isEmpty(); now += 5) {
      if (now < 3_600 && now % 120 == 0) {
        running.put(cluster.start(type, new Price(0)), now);
      }
      if (random.nextDouble() < 1 - Math.exp(-5.0 / meanGapSeconds)) {
        cluster.put(Programs.PRICE, new Price(++cents));
        cluster.take(Programs.PRICE, new Price(cents - 1), 1);
      }
      cluster.skip(Duration.ofSeconds(5));
      for (var run : new ArrayList<>(running.keySet())) {
        if (!run.isRunning() || now - running.get(run) >= 3_600) {
          seconds.add(now + 5 - running.remove(run));
          rewinds += run.status().getRewinds();
          flagged += run.status().getRewinds() >= 10 ? 1 : 0;
        }
      }
    }
    seconds.sort(null);
    System.out.printf(
        "%s, a change every %d s: median %d s, most %d s, %.1f rewinds each, %d of %d had ten%n",
        type, meanGapSeconds, seconds.get(seconds.size() / 2), seconds.getLast(),
        1.0 * rewinds / seconds.size(), flagged, seconds.size());
  }
}
