package dev.fermata.verification.commands;

import dev.fermata.node.local.Plan;
import dev.fermata.verification.driver.Cores;
import dev.fermata.verification.driver.Setup;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which cluster a load is run on, and on which cores. */
public final class RigOptions {
  @Option(names = "--nodes", description = "How many nodes to start.")
  int nodes = 3;

  @Option(names = "--shards", description = "How many shards they have.")
  public int shards = 8;

  @Option(names = "--replicas", description = "Replicas of each shard.")
  int replicas = 3;

  @Option(names = "--port", description = "The nodes' first port; 0 finds free ones.")
  int port;

  @Option(
      names = "--server-cores",
      paramLabel = "LIST",
      description = "Pins the nodes, as in 0-11.")
  public @Nullable String serverCores;

  @Option(names = "--driver-cores", paramLabel = "LIST", description = "Pins driver and stubs.")
  public @Nullable String driverCores;

  @Option(names = "--loops", description = "Event loops of the driver, and of the stubs.")
  public int loops = 2;

  @Option(names = "--jvm-flag", paramLabel = "FLAG", description = "Given to each node's JVM.")
  List<String> jvmFlags = new ArrayList<>();

  @Option(names = "--node-flag", paramLabel = "FLAG", description = "Given to each node.")
  List<String> nodeFlags = new ArrayList<>();

  /**
   * Puts TLS and tokens under test. It is off because the published figures are for plain links,
   * and it cost up to a tenth more CPU. Turn it on to measure or test a secured cluster. See
   * journal/locking-the-doors.md.
   */
  @Option(names = "--tls", description = "Secures the nodes: TLS on both ports, and tokens.")
  boolean tls;

  @Option(names = "--dir", description = "Where to make the folder for data, logs and histories.")
  Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep", description = "Keeps that folder even if all went well.")
  boolean keep;

  @Option(
      names = "--cluster",
      split = ",",
      paramLabel = "URL",
      description = "Uses these nodes and starts none. Deploys Tidewell there.")
  public List<URI> cluster = new ArrayList<>();

  @Option(names = "--stubs-host", description = "This machine's address, as those nodes reach it.")
  String stubsHost = "127.0.0.1";

  @Option(
      names = "--calls",
      description =
          "How nodes call the stubs: h2c, or http for HTTP/1.1. With pull, the stubs claim their calls.")
  String callScheme = "h2c";

  /** Pins this process, if that was asked for, and says where to run the rest. */
  public Setup prepare() {
    if (driverCores != null) {
      if (serverCores == null && cluster.isEmpty()) {
        throw new IllegalArgumentException(
            "The nodes would inherit --driver-cores. Give --server-cores too.");
      }
      Cores.pinThisProcess(driverCores);
    }
    return new Setup(scratch, keep, this::plan, cluster, stubsHost, callScheme, loops);
  }

  private Plan plan(Path folder) {
    return Plan.of(folder)
        .nodes(nodes)
        .shards(shards)
        .replicas(replicas)
        .port(port)
        .prefix(serverCores == null ? List.of() : Cores.prefix(serverCores))
        .jvmFlags(jvmFlags)
        .nodeFlags(nodeFlags)
        .tls(tls);
  }
}
