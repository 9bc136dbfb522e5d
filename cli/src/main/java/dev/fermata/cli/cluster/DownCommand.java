package dev.fermata.cli.cluster;

import dev.fermata.node.local.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "down",
    description =
        "Stops the nodes of a local cluster, also those restarted by hand. Keeps the data.",
    footer = {"%nExample:", "  fermata down --dir /tmp/tidewell"})
public final class DownCommand implements Runnable {
  @Mixin private ClusterFolder folder = new ClusterFolder();

  @Override
  public void run() {
    var cluster = LocalCluster.open(folder.dir);
    System.out.printf(
        "Stopped %d of %d nodes. Their data stays in %s.%n",
        cluster.down(), cluster.members().size(), folder.dir);
  }
}
