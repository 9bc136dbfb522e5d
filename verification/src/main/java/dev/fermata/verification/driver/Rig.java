package dev.fermata.verification.driver;

import dev.fermata.client.Client;
import dev.fermata.client.Credentials;
import dev.fermata.core.service.PulledServices;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.security.Authority;
import dev.fermata.node.security.Role;
import dev.fermata.stubs.Clock;
import dev.fermata.stubs.Stubs;
import dev.fermata.stubs.http.ApiPaths;
import dev.fermata.stubs.http.NodeAccess;
import dev.fermata.verification.checker.Checker;
import dev.fermata.verification.checker.Limits;
import dev.fermata.verification.checker.Model;
import dev.fermata.verification.checker.Verdict;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.History;
import dev.fermata.verification.history.HistoryFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * A test harness: a cluster with a program deployed, the stubs and a driver, all recorded in one
 * history. A run is a series of phases. Each phase uses channels of its own and is checked alone.
 */
public final class Rig implements AutoCloseable {
  private static final Duration SPREADING = Duration.ofSeconds(10);

  private final ScratchFolder scratch;
  private final Optional<Processes> processes;
  private final List<URI> urls;
  private final Credentials credentials;
  private final Stubs stubs;
  private final Driver driver;
  private final String run = Integer.toString(ThreadLocalRandom.current().nextInt(1 << 30), 36);
  private volatile HistoryFile history;
  private int phase = 1;

  private Rig(Setup setup, ScratchFolder scratch) throws IOException {
    this.scratch = scratch;
    this.history = new HistoryFile(scratch.history(phase));
    if (setup.existing().isEmpty()) {
      var cluster = LocalCluster.up(setup.plan().apply(scratch.cluster()));
      this.urls = cluster.urls().stream().map(URI::create).toList();
      this.credentials = cluster.authority().map(Rig::credentialsFrom).orElse(Credentials.NONE);
      this.processes = Optional.of(new Processes(cluster, this::record));
    } else {
      this.urls = setup.existing();
      this.credentials = Credentials.fromEnvironment();
      this.processes = Optional.empty();
    }
    var access = new NodeAccess(credentials.authority(), null);
    this.stubs =
        Stubs.start(
            setup.stubsHost(), 0, setup.loops(), urls, access, new StubRecorder(this::record));
    this.driver =
        new Driver(urls, ApiPaths.FERMATA, credentials, setup.loops(), Clock.LOCAL, this::record);
  }

  private static Credentials credentialsFrom(Authority authority) {
    var token = authority.token(Role.ADMIN, "driver", Duration.ofDays(30));
    return new Credentials(authority.certificate(), token);
  }

  public static Rig start(Setup setup, Example program) throws IOException {
    var jar = program.jar();
    var scratch = new ScratchFolder(setup.scratch(), setup.keep());
    try {
      var rig = new Rig(setup, scratch);
      rig.deploy(jar, setup.callScheme());
      var _ = Await.until(SPREADING, () -> Layout.of(rig.driver).isLedEvenlyBy(rig.urls.size()));
      return rig;
    } catch (IOException | RuntimeException e) {
      scratch.close();
      throw e;
    }
  }

  /** Deploys a program as a JAR that the cluster has not seen, so that every node loads it anew. */
  public void deployVersion(Example program, int version) throws IOException {
    var jar = new ByteArrayOutputStream();
    try (var in = new ZipInputStream(new ByteArrayInputStream(program.jar()));
        var out = new ZipOutputStream(jar)) {
      for (var entry = in.getNextEntry(); entry != null; entry = in.getNextEntry()) {
        out.putNextEntry(new ZipEntry(entry.getName()));
        in.transferTo(out);
      }
      out.setComment("version " + version);
    }
    try (var client = Client.of(urls.stream().map(URI::toString).toList(), credentials)) {
      client.admin().deploy(jar.toByteArray(), Map.of());
    }
  }

  /** Deploys a program beside the first, or the first again with other addresses and limits. */
  public void deploy(Example program, Map<String, String> services, Map<String, Integer> limits)
      throws IOException {
    try (var client = Client.of(urls.stream().map(URI::toString).toList(), credentials)) {
      client.admin().deploy(program.jar(), services, limits, Set.of());
    }
  }

  public void preferZones(List<String> zones) {
    try (var client = Client.of(urls.stream().map(URI::toString).toList(), credentials)) {
      client.admin().preferZones(zones);
    }
  }

  public Driver driver() {
    return driver;
  }

  public List<URI> urls() {
    return urls;
  }

  public Credentials credentials() {
    return credentials;
  }

  public Stubs stubs() {
    return stubs;
  }

  /** One node's metrics, as Prometheus text. */
  public String metricsOf(URI node) {
    try (var client = Client.of(List.of(node.toString()), credentials)) {
      return client.admin().metrics();
    }
  }

  public long now() {
    return driver.clock().now();
  }

  /** Whether the nodes are this rig's own, and so can be measured and harmed. */
  public boolean isLocal() {
    return processes.isPresent();
  }

  public Processes processes() {
    return processes.orElseThrow(
        () ->
            new IllegalArgumentException("This run needs nodes of its own. Leave out --cluster."));
  }

  /** A prefix for keys and ids that no other phase or run has. */
  public String phase() {
    scratch.unproven();
    return run + phase;
  }

  /** Lets open work end, reads the seeded channels back, and returns the phase's history. */
  public History endPhase(SeededChannels... books) throws IOException {
    driver.drain(Await.AMPLE);
    for (var each : books) {
      var _ = each.audit();
    }
    var _ = Await.until(Await.AMPLE, () -> stubs.owed() == stubs.held());
    var ended = history;
    history = new HistoryFile(scratch.history(phase + 1));
    ended.close();
    return HistoryFile.read(List.of(scratch.history(phase++)));
  }

  /** Checks a phase. The rig's folder is kept, as evidence, unless every phase has passed. */
  public Verdict check(History phase, long minCommits, Map<String, Model> models) {
    var verdict = Checker.check(phase, Limits.atLeast(minCommits), models);
    scratch.proven(verdict.passed());
    return verdict;
  }

  public Verdict check(History phase, long minCommits) {
    return check(phase, minCommits, Map.of());
  }

  @Override
  public void close() {
    try (scratch) {
      driver.close();
      stubs.close();
      history.close();
    }
  }

  private void deploy(byte[] jar, String scheme) {
    try (var client = Client.of(urls.stream().map(URI::toString).toList(), credentials)) {
      var services = Stubs.services(URI.create(scheme + "://" + stubs.url().getAuthority()));
      services.replaceAll((_, url) -> scheme.equals(PulledServices.ADDRESS) ? scheme : url);
      client.admin().deploy(jar, services);
    }
    if (scheme.equals(PulledServices.ADDRESS)) {
      stubs.pullFrom(urls, new NodeAccess(credentials.authority(), credentials.token()));
    }
  }

  private void record(Event event) {
    history.accept(event);
  }
}
