package dev.fermata.proving.scenario;

import dev.fermata.proving.bench.Figures;
import dev.fermata.proving.bench.Latency;
import dev.fermata.proving.bench.Scorecard;
import dev.fermata.proving.driver.Example;
import dev.fermata.proving.driver.Layout;
import dev.fermata.proving.driver.Market;
import dev.fermata.proving.driver.Patience;
import dev.fermata.proving.driver.Rig;
import dev.fermata.proving.history.Event.Window;
import dev.fermata.proving.history.History;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Under full load, a busy leader dies, again and again. A purchase counts as affected if its
 * approval fell due between a death and the end of the elections that followed, whichever shards it
 * used; all other purchases of that phase are reported beside them.
 */
final class DeathAtPeak implements Scenario {
  private static final int DEATHS = 10;
  private static final double P99_MILLIS = 2000;
  private static final double WORST_MILLIS = 5000;

  /** A death ends in a kill, whose connection resets must come too late to help anybody. */
  private static final Duration SILENCE = Duration.ofSeconds(6);

  private static final Duration RECOVERY = Duration.ofSeconds(12);
  private static final Duration LOOK = Duration.ofMillis(250);

  private enum Variant {
    SILENT,
    /** The process is killed outright, so its connections are reset. */
    RESET
  }

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    for (var variant : terms.chosen(Variant.values())) {
      run(variant, terms, card.section(Terms.label(variant)));
    }
  }

  private void run(Variant variant, Terms terms, Scorecard card) throws IOException {
    try (var rig = Rig.start(terms.setup(), Example.TIDEWELL)) {
      var load = terms.load();
      load.traffic().tune(rig.stubs());
      var market = Market.open(rig.driver(), rig.chapter(), load.traffic(), load.seed());
      var calm = load.window(rig.now());
      var trading = market.trade(load.rate(), new Window(rig.now(), Long.MAX_VALUE));
      card.atMost("electionsWithoutFault", leaderChanges(rig, calm), 0);

      var outages = new ArrayList<Window>();
      for (int death = 0; death < terms.scaled(DEATHS); death++) {
        var layout = Layout.of(rig.driver());
        var group = death % 3 == 0 ? layout.sequencer() : busiestShard(rig, layout, market);
        outages.add(die(rig, variant, group.leader().orElse(group.replicas().getFirst()), card));
      }
      var stormy = new Window(calm.endedAt(), rig.now());
      trading.complete(null);

      var history = rig.endChapter(market.books());
      var affected = affectedBy(outages, history);
      var all = Figures.of(history, stormy);
      card.note("calmMs", Figures.of(history, calm).answerToAck());
      card.note("allMs", all.answerToAck());
      card.note("refused", all.refused());
      for (int death = 0; death < outages.size(); death++) {
        card.note("death" + (death + 1) + "Ms", affectedBy(List.of(outages.get(death)), history));
      }
      card.note("affectedMs", affected);
      card.atMost("affectedP99Ms", affected.p99(), P99_MILLIS);
      card.atMost("worstMs", all.answerToAck().max(), WORST_MILLIS);
      card.checked(rig.check(history, all.offered() / 2));
    }
  }

  private static Latency affectedBy(List<Window> outages, History history) {
    return Latency.of(
        outages.stream()
            .flatMap(outage -> Figures.dueIn(history, outage).stream())
            .filter(story -> !story.refused())
            .mapToLong(Figures::answerToAck));
  }

  /** Returns the time in which some group lacked a living leader. */
  private static Window die(Rig rig, Variant variant, String node, Scorecard card) {
    long diedAt =
        variant == Variant.SILENT ? rig.processes().freeze(node) : rig.processes().kill(node);
    Patience.require("elections", () -> Layout.of(rig.driver()).isLedWithout(List.of(node)));
    var outage = new Window(diedAt, rig.now());
    card.say(
        "  %s died; all groups were seen led again after %.2f s".formatted(node, outage.seconds()));
    rig.driver().clock().sleepUntil(diedAt + Patience.micros(SILENCE));
    if (variant == Variant.SILENT) {
      rig.processes().kill(node);
    }
    rig.processes().restart(node);
    Patience.sleep(RECOVERY);
    return outage;
  }

  private static Layout.Group busiestShard(Rig rig, Layout layout, Market market) {
    var place = Patience.join(rig.driver().get("/v1/placement?key=" + market.item(0)));
    return layout.shard(place.path("shard").asInt());
  }

  private static long leaderChanges(Rig rig, Window time) {
    rig.driver().clock().sleepUntil(time.beganAt());
    long changes = 0;
    for (var last = Layout.of(rig.driver()).groups(); rig.now() < time.endedAt(); ) {
      Patience.sleep(LOOK);
      var before = last;
      var now = Layout.of(rig.driver()).groups();
      changes +=
          IntStream.range(0, now.size())
              .filter(n -> now.get(n).leader().isPresent())
              .filter(n -> !now.get(n).leader().equals(before.get(n).leader()))
              .count();
      last = now;
    }
    return changes;
  }
}
