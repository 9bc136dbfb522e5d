package dev.fermata.cli.cluster;

import java.nio.file.Path;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The option of the commands that work on a local cluster's folder. */
final class ClusterFolder {
  @Option(
      names = "--dir",
      required = true,
      showDefaultValue = Visibility.NEVER,
      description = "The folder for cluster.json, and the nodes' data and logs.")
  Path dir = Path.of("");
}
