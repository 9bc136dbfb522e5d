package dev.fermata.cli.cluster;

import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Plan;
import dev.fermata.node.security.Authority;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = {
      "Starts a cluster on this machine, and returns once every shard has a leader.",
      "In a new folder it creates one, with its token store in DIR/tokens. In a folder that has one, it starts the nodes that are down,"
          + " just as they were, and ignores the other options."
    },
    footer = {"%nExample:", "  fermata up --dir /tmp/tidewell --nodes 5 --zones a,b,c"})
public final class UpCommand implements Runnable {
  @Mixin private ClusterFolder folder = new ClusterFolder();

  @Option(names = "--nodes", description = "Default: 3, or one for each of several hosts.")
  private @Nullable Integer nodes;

  @Option(
      names = "--shards",
      description =
          "A number that stays until 'reshard' raises it. Default: 8, and more as the cluster grows.")
  private @Nullable Integer shards;

  @Option(
      names = "--replicas",
      description = "3 or 5, or 1 on a single node. Default: 3, or that 1.")
  private @Nullable Integer replicas;

  @Option(names = "--port", description = "The first of two ports a node; 0 finds free ones.")
  private int port = 7100;

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      description = "Assigned to the nodes round-robin.")
  private List<String> hosts = new ArrayList<>(List.of("127.0.0.1"));

  @Option(
      names = "--zones",
      split = ",",
      paramLabel = "ZONE",
      showDefaultValue = Visibility.NEVER,
      description = "Assigned to the nodes round-robin.")
  private List<String> zones = new ArrayList<>();

  @Option(
      names = "--jvm-flag",
      paramLabel = "FLAG",
      showDefaultValue = Visibility.NEVER,
      description = "For every node's JVM, such as --jvm-flag=-Xmx1g.")
  private List<String> jvmFlags = new ArrayList<>();

  @Option(
      names = "--node-flag",
      paramLabel = "FLAG",
      showDefaultValue = Visibility.NEVER,
      description = "For every 'fermata node', such as --node-flag=--lanes=2.")
  private List<String> nodeFlags = new ArrayList<>();

  /**
   * Keeps the machine's other users out of a local cluster. It is off so that a trial needs no
   * token. It cost up to a tenth more CPU. Turn it on on a shared machine, or to rehearse a secured
   * set-up. See journal/locking-the-doors.md.
   */
  @Option(
      names = "--tls",
      description = "Turns on TLS and tokens, with a certificate authority in DIR/security.")
  private boolean tls;

  @Override
  public void run() {
    int count = nodes != null ? nodes : hosts.size() > 1 ? hosts.size() : 3;
    int copies = replicas != null ? replicas : count == 1 ? 1 : 3;
    var plan =
        new Plan(
            folder.dir,
            count,
            shards,
            copies,
            port,
            hosts,
            zones,
            List.of(),
            jvmFlags,
            nodeFlags,
            tls);
    System.out.printf(
        LocalCluster.existsIn(folder.dir)
            ? "Starting the nodes of %s that are down...%n"
            : "Creating a cluster in %s...%n",
        folder.dir);
    var cluster = LocalCluster.up(plan);
    for (var member : cluster.members()) {
      System.out.printf("  %-4s %s  pid %d%n", member.id(), member.http(), member.pid());
    }
    cluster.authority().ifPresent(UpCommand::printCredentials);
    System.out.println("Every shard has a leader. To stop: ./fermata down --dir " + folder.dir);
  }

  private static void printCredentials(Authority authority) {
    System.out.println("It is secured. To use it:");
    System.out.println("  export FERMATA_AUTHORITY=" + authority.certificate().toAbsolutePath());
    System.out.printf(
        "  export FERMATA_TOKEN=$(./fermata token --dir %s --role admin)%n",
        authority.certificate().getParent());
  }
}
