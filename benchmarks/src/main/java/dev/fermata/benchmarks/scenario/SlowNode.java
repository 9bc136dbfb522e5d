package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.verification.chaos.nemesis.LinkShaper;
import dev.fermata.verification.chaos.nemesis.Nemesis;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Layout;
import dev.fermata.verification.history.Event.Fault;
import dev.fermata.verification.history.Event.Window;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * One node turns slow and then recovers: first the busiest shard's leader, then the control
 * group's. Two variants check that the cluster does not flap when there is no one node to blame.
 */
final class SlowNode implements Scenario {
  private static final Duration SLOW_PERIOD = Duration.ofSeconds(20);
  private static final Duration RECOVERY = Duration.ofSeconds(45);
  private static final Duration TURN = Duration.ofSeconds(4);
  private static final int TURNS = 15;
  private static final int DELAY_MILLIS = 50;

  private enum Variant {
    DELAY,
    LOSS_5,
    LOSS_20,
    SLOW_DISK,
    /** It runs for 20 ms in each 100. */
    THROTTLED,
    ALL_SLOW,
    BY_TURNS
  }

  @Override
  public boolean needsSandbox() {
    return true;
  }

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    for (var variant : terms.chosen(Variant.values())) {
      var section = card.section(Terms.label(variant));
      boolean delays = Set.of(Variant.DELAY, Variant.ALL_SLOW, Variant.BY_TURNS).contains(variant);
      try (var shaper = new LinkShaper();
          var run =
              new FaultRun(
                  terms.setup().with(delays ? shaper::intercept : Nemesis::prepare),
                  terms.load())) {
        run.awaitCalmEnd();
        if (variant == Variant.ALL_SLOW || variant == Variant.BY_TURNS) {
          mustNotFlap(variant, run, shaper, terms, section);
        } else {
          mustBeLeft(variant, run, shaper, section);
        }
      }
    }
  }

  private static void mustBeLeft(Variant variant, FaultRun run, LinkShaper shaper, Scorecard card)
      throws IOException {
    var reports = new ArrayList<Runnable>();
    for (boolean control : List.of(false, true)) {
      var victim = run.leader(control);
      var undo = slowDown(variant, victim, run, shaper);
      var degradation = run.pass(SLOW_PERIOD);
      boolean named = isNamedAsSlow(victim, run);
      undo.close();
      run.rig.driver().record(asFault(variant, degradation));
      var recovery = run.pass(RECOVERY);
      reports.add(
          () -> {
            var section = card.section(control ? "control-leader" : "shard-leader");
            section.atLeast("namedInStatus", named ? 1 : 0, 1);
            run.judgeSlowness(degradation, section);
            run.judgeReturn(recovery, section);
          });
    }
    run.finish(card);
    reports.forEach(Runnable::run);
  }

  /** Returns what ends the fault. */
  private static Closeable slowDown(Variant variant, String victim, FaultRun run, LinkShaper shaper)
      throws IOException {
    var processes = run.rig.processes();
    var member = processes.cluster().member(victim);
    return switch (variant) {
      case DELAY, ALL_SLOW, BY_TURNS -> {
        boolean all = variant == Variant.ALL_SLOW;
        shaper.delay((from, _) -> all || from.equals(victim) ? DELAY_MILLIS : 0);
        yield () -> shaper.delay((_, _) -> 0);
      }
      case LOSS_5, LOSS_20 -> {
        LinkShaper.lose(member, variant == Variant.LOSS_5 ? 5 : 20);
        yield () -> LinkShaper.lose(member, 0);
      }
      case SLOW_DISK -> processes.slowDisk(victim, Duration.ofMillis(400))::close;
      case THROTTLED -> processes.throttle(victim, Duration.ofMillis(80), Duration.ofMillis(20));
    };
  }

  private static void mustNotFlap(
      Variant variant, FaultRun run, LinkShaper shaper, Terms terms, Scorecard card)
      throws IOException {
    var victim = run.leader(false);
    int groups = Layout.of(run.rig.driver()).groups().size();
    int leads = Math.ceilDiv(groups, run.rig.urls().size());
    long began = run.rig.now();
    for (int turn = 0; turn < terms.scaled(TURNS); turn++) {
      var undo = slowDown(variant, victim, run, shaper);
      Await.sleep(TURN);
      if (variant == Variant.BY_TURNS) {
        undo.close();
      }
      Await.sleep(TURN);
    }
    shaper.delay((_, _) -> 0);
    var time = new Window(began, run.rig.now());
    run.rig.driver().record(asFault(variant, time));
    run.finish(card);
    card.note("duringMs", run.figures(time).answerToAck());
    card.note("refused", run.figures(time).refused());
    card.atMost(
        "leaderChanges", run.leaderChanges(time), variant == Variant.ALL_SLOW ? 0 : 3 * leads);
  }

  private static boolean isNamedAsSlow(String victim, FaultRun run) {
    return Await.join(run.rig.driver().get("/v1/cluster"))
        .path("nodes")
        .valueStream()
        .anyMatch(node -> node.path("id").asText().equals(victim) && node.hasNonNull("slow"));
  }

  private static Fault asFault(Variant variant, Window time) {
    return new Fault(Fault.Kind.FREEZE, Terms.label(variant), time.beganAt(), time.endedAt());
  }
}
