package dev.fermata.cli.cluster;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.client.Admin;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    aliases = "found",
    description = {
      "Bootstraps a cluster from running nodes whose disks are empty. Run it once.",
      "Nodes never bootstrap by themselves, since an empty disk may mean that data was lost.",
      "Several nodes need a token store: start each with the same --token-store. This marks it."
    },
    footer = {
      "%nExample:",
      "  fermata init --cluster http://10.0.0.1:7100 --shards 64 \\",
      "      --peers 10.0.0.1:7101,10.0.0.2:7101,10.0.0.3:7101"
    })
public final class InitCommand implements Runnable {
  @Mixin private ClusterUrls cluster = new ClusterUrls();

  @Option(
      names = "--peers",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      showDefaultValue = Visibility.NEVER,
      description = "The peer addresses of the first nodes. Others can join later.")
  private List<String> peers = new ArrayList<>();

  @Option(
      names = "--shards",
      description =
          "A number that stays until 'reshard' raises it. Default: 8, and more as the cluster grows.")
  private @Nullable Integer shards;

  @Option(
      names = "--replicas",
      description = "Replicas of each shard: 3 or 5, or 1 on a single node.")
  private int replicas = 3;

  @Option(
      names = "--no-token-store",
      description =
          "Accepts nodes without one. The cluster then waits for an operator after a power cut.")
  private boolean noTokenStore;

  @Override
  public void run() {
    try (var client = cluster.connect()) {
      System.out.println("Created cluster " + found(client.admin()) + ".");
    }
  }

  private String found(Admin admin) {
    if (!noTokenStore) {
      return admin.foundRequiringTokenStore(peers, shards, replicas);
    }
    return shards == null ? admin.found(peers, replicas) : admin.found(peers, shards, replicas);
  }
}
