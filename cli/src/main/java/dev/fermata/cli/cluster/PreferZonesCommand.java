package dev.fermata.cli.cluster;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "prefer-zones",
    description = {
      "Keeps leaders and workflows in these zones, while nodes there can take them.",
      "The other zones still vote and hold replicas. The leaders move within about a minute."
    },
    footer = {"%nExample:", "  fermata prefer-zones east central"})
public final class PreferZonesCommand implements Callable<Integer> {
  record Result(List<String> zones) {}

  @Parameters(
      paramLabel = "ZONE",
      showDefaultValue = Visibility.NEVER,
      description = "As in the nodes' --zone. They replace the earlier ones.")
  private List<String> zones = new ArrayList<>();

  @Option(names = "--undo", description = "Spreads the work over all zones again.")
  private boolean undo;

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() {
    if (undo != zones.isEmpty()) {
      throw new IllegalArgumentException("Give either some zones or --undo.");
    }
    try (var client = cluster.connect()) {
      var preferred = client.admin().preferZones(zones);
      var names = preferred.isEmpty() ? "none" : String.join(", ", preferred);
      output.print(new Result(preferred), _ -> "Preferred zones: %s.%n".formatted(names));
    }
    return 0;
  }
}
