package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.client.Admin;
import dev.fermata.client.Client;
import dev.fermata.core.rpc.Groups;
import dev.fermata.stubs.Due;
import dev.fermata.stubs.Service;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Layout;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.ScratchFolder;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.History;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.history.WorkflowHistory;
import dev.fermata.verification.plot.Figures;
import dev.fermata.verification.plot.Latency;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Ordinary trade, whose calls Fermata itself must hold back for a while. Quotes time out after 4 s.
 * Only purchases from the first 2 s of that time may miss one, and all others wait or are refused.
 */
final class WithheldCalls implements Scenario {
  private static final Duration QUOTE_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration REACTION = Duration.ofSeconds(2);
  private static final Duration DURING = Duration.ofSeconds(20);
  private static final Duration AFTER = Duration.ofSeconds(15);
  private static final int NODES_FOR_A_DEAD_SHARD = 5;
  private static final double BYSTANDER_P99_MILLIS = 250;

  /** The suppliers' rate allows this part of the trade. */
  private static final double ALLOWED_BY_RATE = 1 / 3.0;

  /** So much of that must be used. The slack of a rate keeps it under 91%. */
  private static final double RATE_USED = 0.8;

  private enum Variant {
    /** The store of a standby is away. */
    STANDBY,
    /** Two of five nodes die, which leaves some shards without a majority. */
    DEAD_SHARD,
    /** The same under a standby, which can then make no cut. */
    DEAD_SHARD_AND_STANDBY,
    /** A deploy gives the suppliers a rate that is too low for the trade. */
    RATE
  }

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    for (var variant : terms.chosen(Variant.values())) {
      boolean kills = variant == Variant.DEAD_SHARD || variant == Variant.DEAD_SHARD_AND_STANDBY;
      var setup = terms.setup().with(plan -> kills ? plan.nodes(NODES_FOR_A_DEAD_SHARD) : plan);
      try (var scratch = new ScratchFolder(setup.scratch(), false);
          var rig = Rig.start(setup, Example.TIDEWELL);
          var client =
              Client.of(rig.urls().stream().map(URI::toString).toList(), rig.credentials())) {
        scratch.proven(true); // It holds only the archive.
        var store = Files.createDirectory(scratch.cluster().resolveSibling("archive"));
        new Run(variant, rig, client.admin(), store, terms, card.section(Terms.label(variant)))
            .measure();
      }
    }
  }

  private record Run(
      Variant variant, Rig rig, Admin admin, Path store, Terms terms, Scorecard card) {

    void measure() throws IOException {
      var load = terms.load();
      load.traffic().tune(rig.stubs());
      if (variant == Variant.STANDBY || variant == Variant.DEAD_SHARD_AND_STANDBY) {
        admin.startArchive(store.toUri().toString(), null, null, Admin.ArchiveMode.STANDBY);
        Await.require("the standby", () -> admin.archive().at("/latest/promotable").asBoolean());
      }
      var market = Market.open(rig.driver(), rig.phase(), load.traffic(), load.seed());
      var all = new Window(rig.now(), Long.MAX_VALUE);
      var trading = market.trade(load.rate(), all, 0, it -> it.quoting(0, QUOTE_TIMEOUT));
      Await.sleep(load.warmUp());

      var layout = Layout.of(rig.driver());
      var victims =
          variant == Variant.STANDBY || variant == Variant.RATE
              ? List.<String>of()
              : victims(layout);
      withhold(true, victims);
      long beganAt = rig.now(); // A deploy takes seconds, and its rate holds only from its end.
      Await.sleep(terms.duration().orElse(DURING));
      var later = new Window(beganAt + Await.micros(REACTION), rig.now());
      withhold(false, victims);
      Await.sleep(AFTER);
      trading.complete(null);

      var history = rig.endPhase(market.seededChannels());
      judgeTimeouts(history, later);
      if (variant == Variant.DEAD_SHARD) {
        judgeBystanders(begunIn(history, later), needsNoneOf(victims, layout));
      } else if (variant == Variant.RATE) {
        long commits = Figures.of(history, later).committed();
        double allowed = ALLOWED_BY_RATE * load.rate() * later.seconds();
        card.atLeast("rateUsedShare", commits / allowed, RATE_USED);
      }
      card.checked(rig.check(history, (long) (load.rate() * load.warmUp().toSeconds() / 2)));
    }

    private void withhold(boolean begins, List<String> victims) throws IOException {
      var away = store.resolveSibling("away");
      switch (variant) {
        case STANDBY -> Files.move(begins ? store : away, begins ? away : store);
        case DEAD_SHARD, DEAD_SHARD_AND_STANDBY ->
            victims.forEach(begins ? rig.processes()::kill : rig.processes()::restart);
        case RATE -> {
          var traffic = terms.load().traffic();
          double quotes = (traffic.fewestSuppliers() + traffic.maxSuppliers()) / 2.0;
          var rate =
              begins ? Math.round(ALLOWED_BY_RATE * terms.load().rate() * quotes) + "/s" : "0";
          var rates = Map.of(Service.SUPPLIER.label(), rate);
          admin.deploy(Example.TIDEWELL.jar(), Map.of(), Map.of(), rates, Set.of(), Set.of());
        }
      }
    }

    private void judgeTimeouts(History history, Window later) {
      var since = begunIn(history, new Window(later.beganAt(), Long.MAX_VALUE));
      card.note(
          "timedOutFromBefore", missed(begunIn(history, new Window(0, later.beganAt()))).size());
      card.note("offeredLater", since.size());
      card.note("refusedLater", since.stream().filter(WorkflowHistory::refused).count());
      card.atMost("timedOutLater", missed(since).size(), 0);
      missed(since).stream()
          .limit(MassApproval.MAX_EXAMPLES)
          .forEach(it -> card.say(MassApproval.timeline(it, later.endedAt())));
    }

    private void judgeBystanders(List<WorkflowHistory> all, Predicate<WorkflowHistory> stands) {
      var bystanders = all.stream().filter(stands).toList();
      var waits = Latency.of(bystanders.stream().mapToLong(Figures::answerToAck));
      Seconds.say(bystanders, new Window(0, Long.MAX_VALUE), Figures::answerToAck, card);
      card.note("bystandersShare", (double) bystanders.size() / all.size());
      card.note("bystandersMs", waits);
      card.atMost("bystandersP99Ms", waits.p99(), BYSTANDER_P99_MILLIS);
      card.atMost(
          "bystandersRefused", bystanders.stream().filter(WorkflowHistory::refused).count(), 0);
    }
  }

  /** The two nodes without which the fewest shards, but some, have no majority. */
  private static List<String> victims(Layout layout) {
    var nodes = layout.groups().stream().flatMap(it -> it.replicas().stream()).distinct().toList();
    return nodes.stream()
        .flatMap(one -> nodes.stream().filter(it -> !it.equals(one)).map(it -> List.of(one, it)))
        .filter(pair -> layout.sequencer().slackWithout(pair) >= 0)
        .filter(pair -> !shardsLostWith(pair, layout).isEmpty())
        .min(Comparator.comparingInt(pair -> shardsLostWith(pair, layout).size()))
        .orElseThrow(() -> new IllegalArgumentException("This scenario needs more --shards."));
  }

  private static List<Integer> shardsLostWith(List<String> nodes, Layout layout) {
    var lost = layout.shards().stream().filter(shard -> shard.slackWithout(nodes) < 0);
    return lost.map(Layout.Group::id).toList();
  }

  private static Predicate<WorkflowHistory> needsNoneOf(List<String> nodes, Layout layout) {
    var lost = shardsLostWith(nodes, layout);
    return story -> {
      var purchase = Json.parse(story.submission().orElseThrow().input(), Purchase.class);
      return Stream.concat(
              Stream.of(story.id(), purchase.buyer()),
              purchase.lines().stream().map(Purchase.Line::item))
          .noneMatch(key -> lost.contains(Groups.shardOf(key, layout.shards().size())));
    };
  }

  private static List<WorkflowHistory> begunIn(History history, Window window) {
    return history.stories().stream()
        .filter(it -> Due.of(it.id()).isPresent())
        .filter(it -> it.submission().filter(sent -> window.contains(sent.beganAt())).isPresent())
        .toList();
  }

  private static List<WorkflowHistory> missed(List<WorkflowHistory> purchases) {
    return purchases.stream()
        .filter(it -> !it.refused() && !MassApproval.hasEveryQuote(it))
        .toList();
  }
}
