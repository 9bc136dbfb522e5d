package dev.fermata.benchmarks.scenario;

import dev.fermata.benchmarks.purchase.Costs;
import dev.fermata.benchmarks.purchase.Scorecard;
import dev.fermata.node.security.Authority;
import dev.fermata.node.security.Security;
import dev.fermata.stubs.Behaviour;
import dev.fermata.stubs.HttpBehaviour;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Example;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Rig;
import dev.fermata.verification.driver.ScratchFolder;
import dev.fermata.verification.driver.Traffic;
import dev.fermata.verification.history.Event.Call;
import dev.fermata.verification.history.Event.Outcome;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.history.WorkflowHistory;
import dev.fermata.verification.plot.Figures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The same trade twice: with polite stubs, and with suppliers as real ones are. Those speak
 * HTTP/1.1 with TLS, keep few connections, answer 201, fail a tenth of all requests with 503 or
 * 429, and drop connections, and one of the ten is down. A purchase waits for every quote until its
 * timeout, so the one that is down is retried throughout.
 */
final class UnfriendlySuppliers implements Scenario {
  private static final Duration QUOTE_TIMEOUT = Duration.ofSeconds(4);
  private static final Traffic TRAFFIC =
      new Traffic(10_000, 0.99, 0.8, 10, 10, 2, 1, 0, 5_000, 20, 16, 0);
  private static final HttpBehaviour HTTP_BEHAVIOUR = new HttpBehaviour(201, 503, 0.05, "s1");
  private static final Behaviour BEHAVIOUR =
      Behaviour.PROMPT.after(TRAFFIC.stubMillis()).failing(0.05).dropping(0.01);
  private static final int ATTEMPTS = 8;
  private static final double MAX_SLOWDOWN = 2;
  private static final String PASSWORD = "public";

  /** About twice what the calls need on average, and fewer than they need at times. */
  private static final double CONNECTIONS_FOR_A_PURCHASE_A_SECOND = 1;

  private static final int MIN_CONNECTIONS = 64;

  @Override
  public void run(Terms terms, Scorecard card) throws IOException {
    try (var scratch = new ScratchFolder(terms.setup().scratch(), false)) {
      var authority = new Authority(scratch.cluster());
      var tls =
          Security.load(authority.certify(terms.setup().stubsHost(), Duration.ofDays(1)))
              .forClients();
      var flags = trusting(authority.certificate(), scratch.cluster().resolve("trust.p12"));
      scratch.proven(true); // It holds only certificates, which explain no failure.
      var setup =
          terms
              .setup()
              .with(
                  plan ->
                      plan.jvmFlags(
                          Stream.concat(plan.jvmFlags().stream(), flags.stream()).toList()));
      try (var rig = Rig.start(setup, Example.TIDEWELL)) {
        TRAFFIC.tune(rig.stubs());
        double standard = trade(rig, terms, card.section("polite"));

        int connections =
            Math.max(
                MIN_CONNECTIONS, (int) (terms.load().rate() * CONNECTIONS_FOR_A_PURCHASE_A_SECOND));
        var url = rig.stubs().openSupplier(BEHAVIOUR, HTTP_BEHAVIOUR, tls, connections);
        rig.deploy(
            Example.TIDEWELL, Map.of("supplier", url.toString()), Map.of("supplier", connections));
        var section = card.section("unfriendly");
        section.note("connections", connections);
        section.atMost("slowdown", trade(rig, terms, section) / standard, MAX_SLOWDOWN);
      }
    }
  }

  /** Returns the p99 of answer-to-ack. */
  private static double trade(Rig rig, Terms terms, Scorecard card) throws IOException {
    var load = terms.load();
    var market = Market.open(rig.driver(), rig.phase(), TRAFFIC, load.seed());
    long start = rig.now();
    long from = start + 1_000 * TRAFFIC.approvalMillis() + Await.micros(load.warmUp());
    var window = new Window(from, from + Await.micros(load.duration()));
    var before = Costs.of(rig);
    var cpu = rig.processes().cpu();
    market
        .trade(
            load.rate(),
            new Window(start, window.endedAt()),
            0,
            it -> it.quoting(0, QUOTE_TIMEOUT).retrying(ATTEMPTS))
        .join();
    rig.driver().drain(Await.AMPLE);
    cpu = rig.processes().cpu().minus(cpu);
    var costs = Costs.of(rig).since(before);

    var history = rig.endPhase(market.seededChannels());
    var figures = Figures.of(history, window);
    var purchases = Figures.dueIn(history, new Window(start, Long.MAX_VALUE));
    var orders =
        purchases.stream().flatMap(it -> it.outcome().stream()).filter(Outcome::committed).toList();
    card.note(figures);
    card.atMost("notCommitted", purchases.size() - orders.size(), 0);
    card.atMost(
        "callsWithTwoKeys",
        purchases.stream().mapToLong(UnfriendlySuppliers::callsWithTwoKeys).sum(),
        0);
    card.note(
        "quotesEach",
        orders.stream()
            .mapToInt(it -> Json.parse(String.valueOf(it.result())).path("quotes").size())
            .average()
            .orElse(0));
    card.note(
        "requestsEach", purchases.stream().mapToInt(it -> it.calls().size()).average().orElse(0));
    card.note("cpuMsPerPurchase", (double) cpu.toMillis() / purchases.size());
    costs.addTo(card, purchases.size());
    card.checked(rig.check(history, orders.size()));
    return figures.answerToAck().p99();
  }

  private static long callsWithTwoKeys(WorkflowHistory purchase) {
    var keys =
        purchase.calls().stream()
            .collect(
                Collectors.groupingBy(
                    call -> List.of(call.operation(), call.subject()),
                    Collectors.mapping(Call::key, Collectors.toSet())));
    return keys.values().stream().filter(each -> each.size() > 1).count();
  }

  /** The flags with which a JVM trusts this certificate. */
  private static List<String> trusting(Path certificate, Path store) throws IOException {
    try (var in = Files.newInputStream(certificate);
        var out = Files.newOutputStream(store)) {
      var trusted = KeyStore.getInstance("PKCS12");
      trusted.load(null, null);
      trusted.setCertificateEntry(
          "suppliers", CertificateFactory.getInstance("X.509").generateCertificate(in));
      trusted.store(out, PASSWORD.toCharArray());
    } catch (GeneralSecurityException e) {
      throw new IOException("Cannot write a trust store: " + e.getMessage(), e);
    }
    return List.of(
        "-Djavax.net.ssl.trustStore=" + store.toAbsolutePath(),
        "-Djavax.net.ssl.trustStorePassword=" + PASSWORD);
  }
}
