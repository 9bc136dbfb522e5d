package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Costs;
import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.stubs.Behaviour;
import dev.fermata.stubs.Service;
import dev.fermata.verification.checker.Model;
import dev.fermata.verification.checker.WorkflowEffects;
import dev.fermata.verification.checker.WorkflowEvidence;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.history.Event.Call;
import dev.fermata.verification.history.Event.Submission;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.plot.Figures;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A thousand workflows a second each commit a call to the auditor, who fails for minutes and then
 * comes back, while purchases go on. Every call must be delivered, and neither the outage nor the
 * catching up may slow the purchases.
 */
final class ServiceOutage implements Scenario {
  private static final String TYPE = "report";
  private static final int REPORTS_A_SECOND = 1_000;
  private static final Duration CALM = Duration.ofSeconds(10);
  private static final Duration OUTAGE = Duration.ofMinutes(2);
  private static final double MAX_SLOWDOWN = 2;
  private static final int RETRIES = 100;

  private static final class Reports implements Model {
    @Override
    public WorkflowEffects judge(WorkflowEvidence ended) {
      return ended.outcome().committed() ? WorkflowEffects.NONE : ended.abortedWithoutReason();
    }

    @Override
    public boolean followsCommit(Call call) {
      return true;
    }

    @Override
    public List<String> promises() {
      return List.of(Service.AUDITOR.operation());
    }
  }

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    var load = terms.load();
    int rate = terms.scaled(REPORTS_A_SECOND);
    try (var rig = Rig.start(terms.setup(), Example.TIDEWELL)) {
      rig.deploy(Example.CLASSICS, Map.of(), Map.of());
      load.traffic().tune(rig.stubs());
      var auditor = Behaviour.PROMPT.after(load.traffic().stubMillis());
      var name = rig.phase();
      var market = Market.open(rig.driver(), name, load.traffic(), load.seed());
      var trading = market.trade(load.rate(), new Window(rig.now(), Long.MAX_VALUE));
      var reporting = report(rig, name, rate, trading);
      Await.sleep(load.warmUp());

      var calm = measure(rig, CALM, card.section("calm"));
      rig.stubs().behave(Service.AUDITOR, auditor.failing(1));
      var outage = measure(rig, terms.duration().orElse(OUTAGE), card.section("outage"));
      long backlog = pending(rig);
      card.note("backlog", backlog);

      rig.stubs().behave(Service.AUDITOR, auditor);
      long backAt = rig.now();
      Await.require("the backlog to be delivered", () -> pending(rig) < rate);
      var recovery = new Window(backAt, rig.now());
      card.note("recoverySeconds", recovery.seconds());
      trading.complete(null);
      reporting.join();
      rig.driver().drain(Await.AMPLE);
      // The gauge is up to a second old.
      Await.sleep(Duration.ofSeconds(2));
      Await.require("the last calls to be delivered", () -> pending(rig) == 0);

      var history = rig.endPhase(market.seededChannels());
      var usual = Figures.of(history, calm).answerToAck();
      card.note("calmMs", usual);
      Map.of("outage", outage, "recovery", recovery).entrySet().stream()
          .sorted(Map.Entry.comparingByKey())
          .forEach(
              phase -> {
                var figures = Figures.of(history, phase.getValue());
                card.note(phase.getKey() + "Ms", figures.answerToAck());
                card.atMost(phase.getKey() + "Refused", figures.refused(), 0);
                card.atMost(
                    phase.getKey() + "Slowdown",
                    figures.answerToAck().p99() / usual.p99(),
                    MAX_SLOWDOWN);
              });
      card.checked(rig.check(history, backlog, Map.of(TYPE, new Reports())));
    }
  }

  private static Window measure(Rig rig, Duration time, Scorecard card) {
    var before = Costs.of(rig);
    long requests = rig.stubs().requestCounts().requests(Service.AUDITOR);
    var window = new Window(rig.now(), rig.now() + Await.micros(time));
    rig.driver().clock().sleepUntil(window.endedAt());
    var totals = Costs.of(rig).since(before).totals();
    requests = rig.stubs().requestCounts().requests(Service.AUDITOR) - requests;
    card.note("attemptsPerSecond", requests / window.seconds());
    card.note("commandsPerSecond", totals.getOrDefault("commands", 0.0) / window.seconds());
    card.note("logBytesPerSecond", totals.getOrDefault("logBytes", 0.0) / window.seconds());
    return window;
  }

  private static CompletableFuture<Void> report(
      Rig rig, String name, int rate, CompletableFuture<?> until) {
    return CompletableFuture.runAsync(
        () -> {
          long start = rig.now();
          for (long n = 0; !until.isDone(); n++) {
            long at = start + n * 1_000_000 / rate;
            rig.driver().clock().sleepUntil(at);
            var _ =
                rig.driver()
                    .offer(
                        new Submission(name + "-r" + n, TYPE, "{\"text\":\"sold\"}", at), RETRIES);
          }
        },
        task -> Thread.ofPlatform().daemon().name("reports").start(task));
  }

  /** Asks no more often than is of use, since a scrape costs the nodes some time. */
  private static long pending(Rig rig) {
    Await.sleep(Duration.ofMillis(250));
    return (long)
        rig.urls().stream()
            .flatMap(url -> rig.metricsOf(url).lines())
            .filter(
                line -> line.startsWith("fermata_service_calls{") && line.contains("\"pending\""))
            .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
            .sum();
  }
}
