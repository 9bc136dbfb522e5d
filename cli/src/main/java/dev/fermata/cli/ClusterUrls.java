package dev.fermata.cli;

import dev.fermata.client.Client;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of the commands that talk to a cluster. */
final class ClusterUrls {
  @Option(
      names = "--cluster",
      split = ",",
      paramLabel = "URL",
      description = "The HTTP address of a node, or of several to try in turn.")
  private List<String> urls = new ArrayList<>(List.of("http://127.0.0.1:7100"));

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description = "How long to keep asking while no node gives an answer.")
  private int patienceSeconds = 20;

  Client connect() {
    return connectTo(urls);
  }

  Client connectTo(List<String> urls) {
    return Client.of(urls, Duration.ofSeconds(patienceSeconds));
  }
}
