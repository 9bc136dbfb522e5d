package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Layout;
import dev.fermata.verification.driver.Layout.Group;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.driver.Purchase.Line;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.SeededChannels;
import dev.fermata.verification.history.Event.Query;
import dev.fermata.verification.history.Event.Window;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A coordinator dies for good with thousands of commits open. The backlog is built by freezing the
 * majority of the shard that holds their item, which thaws only after the last death.
 */
final class LostCoordinator implements Scenario {
  private static final int NODES = 7;
  private static final int SHARDS = 16;
  private static final int CROWD = 2200;
  private static final int BACKLOG = 2000;
  private static final double SETTLED_SECONDS = 3;
  private static final Duration BACKLOG_TIME = Duration.ofSeconds(20);

  private enum Variant {
    LEADER(3, 1),
    /** With five replicas, so that a majority outlives both deaths. */
    SUCCESSOR_TOO(5, 2);

    final int replicas;
    final int deaths;

    Variant(int replicas, int deaths) {
      this.replicas = replicas;
      this.deaths = deaths;
    }
  }

  /**
   * The shards that the scenario uses. While the chosen nodes are frozen, the item's shard has no
   * majority, but the home and the control group do.
   */
  private record Trap(Group home, Group itemShard, List<String> frozen) {}

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    for (var variant : terms.chosen(Variant.values())) {
      var setup =
          terms.setup().with(plan -> plan.nodes(NODES).shards(SHARDS).replicas(variant.replicas));
      try (var rig = Rig.start(setup, Example.TIDEWELL)) {
        lose(rig, variant, terms, card.section(Terms.label(variant)));
      }
    }
  }

  private void lose(Rig rig, Variant variant, Terms terms, Scorecard card) throws IOException {
    var trap = trap(Layout.of(rig.driver()), variant.deaths);
    var name = rig.phase();
    var item = placed(rig, "key", name + "-i", trap.itemShard(), 1).getFirst();
    var buyer = placed(rig, "key", name + "-b", trap.home(), 1).getFirst();
    var ids = placed(rig, "workflow", name + "-po", trap.home(), terms.scaled(CROWD));
    var seededChannels = new SeededChannels(rig.driver(), name);
    seededChannels.stock(List.of(item), Market.PLENTY);
    seededChannels.fund(List.of(buyer), Market.PLENTY);
    var purchase = Purchase.of(buyer, List.of(new Line(item, 1, 1000)), Purchase.suppliers(10, 0));
    var crowd = Crowd.submit(rig, ids, Purchase.TYPE, _ -> purchase).parked(1).watched();

    trap.frozen().forEach(rig.processes()::freeze);
    crowd.release();
    var _ = Await.until(BACKLOG_TIME, () -> home(rig, trap).committing() >= ids.size());
    var dead = new ArrayList<String>();
    long killedAt = 0;
    while (dead.size() < variant.deaths) {
      var coordinator = ledHome(rig, trap, dead);
      card.atLeast(
          "backlogAtDeath" + (dead.size() + 1), coordinator.committing(), terms.scaled(BACKLOG));
      dead.add(coordinator.leader().orElseThrow());
      killedAt = rig.processes().kill(dead.getLast());
    }
    trap.frozen().forEach(rig.processes()::thaw);

    card.atMost(
        "outcomesSeconds", new Window(killedAt, crowd.settledAt()).seconds(), SETTLED_SECONDS);
    // A read waits for the holds that it overlaps.
    var held = List.of(Query.all("stock", item), Query.all("escrow", buyer));
    Await.join(rig.driver().read(held, rig.now()));
    Await.require("all commits to settle", () -> Layout.of(rig.driver()).committing() == 0);
    card.atMost("holdsGoneSeconds", new Window(killedAt, rig.now()).seconds(), SETTLED_SECONDS);
    card.checked(rig.check(rig.endPhase(seededChannels), ids.size()));
  }

  private static Trap trap(Layout layout, int deaths) {
    for (var itemShard : layout.shards()) {
      var replicas = itemShard.replicas();
      for (int first = 0; first < replicas.size(); first++) {
        var frozen =
            IntStream.rangeClosed(first, first + replicas.size() / 2)
                .mapToObj(n -> replicas.get(n % replicas.size()))
                .toList();
        for (var home : layout.shards()) {
          if (home.slackWithout(frozen) >= deaths - 1
              && layout.sequencer().slackWithout(frozen) >= 0) {
            return new Trap(home, itemShard, frozen);
          }
        }
      }
    }
    throw new IllegalStateException("No shard can lose its majority alone in " + layout);
  }

  private static Group home(Rig rig, Trap trap) {
    return Layout.of(rig.driver()).shard(trap.home().id());
  }

  /** The home shard, as soon as it has a leader that is neither dead nor frozen. */
  private static Group ledHome(Rig rig, Trap trap, List<String> dead) {
    return Await.poll(
        "the home shard to elect a leader",
        () -> home(rig, trap),
        home ->
            home.leader()
                .filter(node -> !dead.contains(node) && !trap.frozen().contains(node))
                .isPresent());
  }

  /** Finds keys or workflow ids that lie on this shard. */
  private static List<String> placed(Rig rig, String kind, String prefix, Group shard, int count) {
    var found = new ArrayList<String>();
    for (int round = 0; found.size() < count; round++) {
      var names = Crowd.names(prefix + round + "-", count * 4);
      var places =
          Await.askEach(names, name -> rig.driver().get("/v1/placement?" + kind + "=" + name));
      IntStream.range(0, names.size())
          .filter(n -> places.get(n).path("shard").asInt() == shard.id())
          .forEach(n -> found.add(names.get(n)));
    }
    return found.subList(0, count);
  }
}
