package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.benchmarks.scenario.RequestLoad.Shape;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Layout;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.history.Event.Window;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** {@link Stall}, for traffic other than purchases. */
final class RequestStall implements Scenario {
  private static final double RATE_STEP = 1.2;
  private static final Duration RAMP = Duration.ofSeconds(2);
  private static final Duration TRIAL = Duration.ofSeconds(3);

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    for (var shape : terms.chosen(Shape.values())) {
      var section = card.section(Terms.label(shape));
      double sustained = search(shape, terms, section);
      section.note("sustainedPerSecond", sustained);
      stall(shape, Stall.SHARE * sustained, terms, section);
    }
  }

  /** Raises the rate until it fails twice in a row, since one failure may be a passing stall. */
  private static double search(Shape shape, Terms terms, Scorecard card) throws IOException {
    try (var rig = Rig.start(terms.setup(), Example.CLASSICS)) {
      var load = new RequestLoad(rig.driver(), rig.phase(), shape, terms.load().seed());
      double sustained = 0;
      double rate = terms.load().rate();
      var ramp = terms.load().warmUp();
      for (int failures = 0; failures < 2; ramp = RAMP) {
        var stop = load.offer(rate);
        var window = pass(rig, ramp, TRIAL);
        stop.run();
        var latency = load.latency(window);
        card.say("At %,.0f a second: %s".formatted(rate, latency));
        boolean isSustained = latency.p99() <= terms.p99Millis();
        failures = isSustained ? 0 : failures + 1;
        sustained = isSustained ? rate : sustained;
        rate *= isSustained ? RATE_STEP : 1;
      }
      if (sustained == 0) {
        throw new IllegalStateException("No rate was sustained. Lower --rate, or raise --p99-ms.");
      }
      card.checked(rig.check(rig.endPhase(load.channels), 0, RequestLoad.MODELS));
      return sustained;
    }
  }

  private static void stall(Shape shape, double rate, Terms terms, Scorecard card)
      throws IOException {
    try (var rig = Rig.start(terms.setup(), Example.CLASSICS)) {
      var load = new RequestLoad(rig.driver(), rig.phase(), shape, terms.load().seed() + 1);
      var stop = load.offer(rate);
      var cold = pass(rig, terms.load().warmUp().plus(Stall.RECOVERY), Stall.JUDGED);
      long bytesBefore = rig.processes().residentBytes();
      var leader = Layout.of(rig.driver()).sequencer().leader();
      Stall.freeze(rig, List.of(leader.orElse(rig.processes().ids().getFirst())));
      var one = pass(rig, Stall.RECOVERY, Stall.JUDGED);
      Stall.freeze(rig, rig.processes().ids());
      var all = pass(rig, Stall.RECOVERY, Stall.JUDGED);
      long bytesAfter = rig.processes().residentBytes();
      stop.run();

      judge(load, cold, terms, card.section("cold-start"));
      judge(load, one, terms, card.section("one-frozen"));
      judge(load, all, terms, card.section("all-frozen"));
      card.atMost("memoryGrowth", (double) bytesAfter / bytesBefore, Stall.MEMORY_GROWTH);
      card.checked(rig.check(rig.endPhase(load.channels), 0, RequestLoad.MODELS));
    }
  }

  /** Lets both times pass, and a second more, and returns the window of the judged one. */
  private static Window pass(Rig rig, Duration skipped, Duration judged) {
    long from = rig.now() + Await.micros(skipped);
    var window = new Window(from, from + Await.micros(judged));
    rig.driver().clock().sleepUntil(window.endedAt() + Await.micros(Duration.ofSeconds(1)));
    return window;
  }

  private static void judge(RequestLoad load, Window time, Terms terms, Scorecard card) {
    var recovery = new Window(time.beganAt() - Await.micros(Stall.RECOVERY), time.beganAt());
    card.note("meanwhileMs", load.latency(recovery));
    card.atMost("p99Ms", load.latency(time).p99(), terms.p99Millis());
    card.atMost("slowestMs", load.latency(time).max(), Stall.UNREFUSED_READ_MILLIS);
  }
}
