package dev.fermata.cli.cluster;

import dev.fermata.node.security.Authority;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

@Command(
    name = "certify",
    description = {
      "Makes a cluster's certificates: an authority, and a folder for each host.",
      "Run it again with the same --dir to add a host, or to renew one."
    },
    footer = {"%nExample:", "  fermata certify --dir secrets --hosts 10.0.0.1,10.0.0.2,10.0.0.3"})
public final class CertifyCommand implements Runnable {
  @Option(
      names = "--dir",
      required = true,
      showDefaultValue = Visibility.NEVER,
      description = "The authority's folder. Whoever can read it owns the cluster.")
  private Path dir = Path.of("");

  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "HOST",
      showDefaultValue = Visibility.NEVER,
      description = "The names or addresses that the nodes are given as --host.")
  private List<String> hosts = new ArrayList<>();

  @Option(names = "--days", description = "How long the hosts' certificates last.")
  private long days = Authority.NODE_LIFETIME.toDays();

  @Override
  public void run() {
    if (days < 1 || days > 3_650) {
      throw new IllegalArgumentException("--days must be from 1 to 3650.");
    }
    var authority = new Authority(dir);
    for (var host : hosts) {
      var folder = authority.certify(host, Duration.ofDays(days));
      System.out.printf("Copy %s to %s, and give it to its node as --security.%n", folder, host);
    }
    System.out.printf(
        "Clients need %s, and a token: fermata token --dir %s --role ROLE --holder NAME%n",
        authority.certificate(), dir);
  }
}
