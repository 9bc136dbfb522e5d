package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static java.util.Comparator.reverseOrder;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.workflow.Program;
import dev.fermata.node.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/** Three real nodes that run Tidewell, shared by all the tests that inject no faults. */
final class Rig implements AutoCloseable {
  static final class Shared extends TypeBasedParameterResolver<Rig> {
    @Override
    public Rig resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .computeIfAbsent(Rig.class, _ -> start(), Rig.class);
    }
  }

  static final Path TIDEWELL = Path.of("../examples/tidewell/target/tidewell.jar");

  final Path dir = Files.createTempDirectory("fermata-contract");
  final FakeServices services = new FakeServices();
  final LocalCluster cluster;
  final Http http;

  private Rig() throws IOException {
    fermata("up", "--dir", dir, "--port", 0, "--shards", 4, "--node-flag=--lanes=2").succeeds();
    cluster = LocalCluster.open(dir);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
    http = new Http(cluster.urls(), HttpClient.Version.HTTP_1_1);

    var deploy = new ArrayList<Object>(List.of("deploy", TIDEWELL, "--cluster", url()));
    for (var service : List.of("supplier", "credit", "approver", "auditor")) {
      deploy.addAll(List.of("--service", service + "=" + services.url(service)));
    }
    assertThat(fermata(deploy.toArray()).succeeds()).contains("purchase");
  }

  private static Rig start() {
    try {
      return new Rig();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Deploys {@link Printing}, whose service is pulled. */
  void deployPulled() throws IOException {
    var jar =
        Files.write(
            dir.resolve("printing.jar"), Program.pack(List.of(Printing.class)).toByteArray());
    fermata("deploy", jar, "--cluster", url(), "--service", "printer=pull").succeeds();
  }

  String url() {
    return cluster.urls().getFirst();
  }

  /** Gives an order an item and a buyer of its own name, with 10 units and 10,000 cents. */
  void stock(String order) {
    var puts =
        """
        {'put': [{'channel': 'stock', 'key': '@', 'tuple': {}, 'count': 10},
                 {'channel': 'escrow', 'key': '@', 'tuple': {}, 'count': 10000}]}""";
    http.transact("stock-" + order, puts.replace("@", order));
  }

  /** The body that starts a purchase of two units from suppliers given as JSON objects. */
  static String purchase(String order, String suppliers) {
    return """
    {'type': 'purchase', 'input': {'buyer': '@', 'lines': [{'item': '@', 'quantity': 2, 'price': 50}],
     'suppliers': [%s], 'minQuotes': 1, 'quoteTimeoutMs': 60000, 'approvalTimeoutMs': 600000}}"""
        .replace("@", order)
        .formatted(suppliers);
  }

  static String purchase(String order) {
    return purchase(order, "{'name': 's1', 'keyed': true}, {'name': 's22', 'keyed': false}");
  }

  /** Whatever the tests sent, no node may have stopped or met a failure that it did not foresee. */
  @Override
  public void close() throws IOException {
    try (services;
        cluster) {
      for (var member : cluster.members()) {
        var log = Files.readString(Path.of(member.log()));
        assertThat(log).doesNotContain(" ERROR ", "\tat ");
        assertThat(cluster.isRunning(member.id())).as(log).isTrue();
      }
    }
    try (var files = Files.walk(dir)) {
      files.sorted(reverseOrder()).forEach(file -> file.toFile().delete());
    }
  }
}
