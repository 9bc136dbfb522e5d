package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Layout;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A million workflows sleep on a cluster's only shard, and its leader is killed three times. */
final class Takeover implements Scenario {
  /** What the workflows wait for. */
  private enum Variant {
    TUPLES,
    TIMERS
  }

  private static final int SLEEPERS = 1_000_000;
  private static final int DEATHS = 3;
  private static final double GAP_SECONDS = 2;
  private static final Duration WATCHED = Duration.ofSeconds(15);
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    for (var variant : terms.chosen(Variant.values())) {
      try (var rig = Rig.start(terms.setup().with(plan -> plan.shards(1)), Example.CLASSICS)) {
        var section = card.section(Terms.label(variant));
        var ids = Crowd.names(rig.phase() + "-sleeper", terms.scaled(SLEEPERS));
        card.say("Parking %,d workflows.".formatted(ids.size()));
        var _ = Await.askEach(ids, id -> park(rig, id, variant).thenApply(Status::hasEnded));
        section.note("liveMiB", rig.processes().memory().liveBytes() >> 20);
        for (int death = 1; death <= DEATHS; death++) {
          // Those with the highest ids are the last whose watches are sent again.
          var last = ids.get((int) Math.pow(10, (int) Math.log10(ids.size())) - death);
          kill(rig, variant, last, section.section("death" + death));
        }
      }
    }
  }

  private static CompletableFuture<Status> park(Rig rig, String id, Variant variant) {
    return switch (variant) {
      case TUPLES -> rig.driver().submit(id, "receive", Map.of("box", id, "timeoutMs", DAY_MILLIS));
      case TIMERS -> rig.driver().submit(id, "nap", Map.of("millis", DAY_MILLIS));
    };
  }

  private static void kill(Rig rig, Variant variant, String sleeper, Scorecard card) {
    var leader =
        Await.poll(
                "a leader", () -> Layout.of(rig.driver()).shard(0).leader(), it -> it.isPresent())
            .orElseThrow();
    long killedAt = rig.processes().kill(leader);
    var woken =
        switch (variant) {
          case TUPLES -> send(rig, sleeper).thenCompose(_ -> rig.driver().await(sleeper));
          case TIMERS -> rig.driver().run(sleeper + "-nap", "nap", Map.of("millis", 100));
        };
    long longestGap = 0;
    long committedAt = killedAt;
    for (int n = 0; committedAt - killedAt < Await.micros(WATCHED); n++) {
      long seenAt = Await.join(send(rig, sleeper + "-probe" + n)).seenAt();
      longestGap = Math.max(longestGap, seenAt - committedAt);
      committedAt = seenAt;
    }
    var outcome = Await.join(woken);
    card.atMost("longestGapSeconds", longestGap / 1e6, GAP_SECONDS);
    card.atLeast("woke", outcome.isCommitted() ? 1 : 0, 1);
    card.atMost("wakeSeconds", (outcome.seenAt() - killedAt) / 1e6, GAP_SECONDS);
    rig.processes().restart(leader);
    Await.sleep(WATCHED);
  }

  private static CompletableFuture<Status> send(Rig rig, String box) {
    var letter = Map.of("channel", "mail", "key", box, "tuple", Map.of("text", box), "count", 1);
    return rig.driver().transact("to-" + box, Map.of("put", List.of(letter)));
  }
}
