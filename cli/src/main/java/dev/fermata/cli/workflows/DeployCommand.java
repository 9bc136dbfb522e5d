package dev.fermata.cli.workflows;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "deploy",
    description = {
      "Stores a program in the cluster, and returns once any node can run it.",
      "New workflows use it. Those that are running keep the version that they started with."
    },
    footer = {
      "%nExample:",
      "  fermata deploy examples/tidewell/target/tidewell.jar --cluster http://127.0.0.1:7100 \\",
      "      --service supplier=http://127.0.0.1:7200/supplier"
    })
public final class DeployCommand implements Callable<Integer> {
  @Parameters(paramLabel = "JAR", showDefaultValue = Visibility.NEVER, description = "The program.")
  private Path jar = Path.of("");

  @Mixin private ClusterUrls cluster = new ClusterUrls();

  @Option(
      names = "--service",
      paramLabel = "NAME=BASE_URL",
      showDefaultValue = Visibility.NEVER,
      description =
          "Where a service is: http, https, or h2c and h2 for one that speaks HTTP/2. NAME=pull lets workers claim its calls.")
  private Map<String, String> services = new LinkedHashMap<>();

  @Option(
      names = "--limit",
      paramLabel = "NAME=CALLS",
      showDefaultValue = Visibility.NEVER,
      description = "The most calls that the cluster sends a service at once. 0 removes the limit.")
  private Map<String, Integer> limits = new LinkedHashMap<>();

  @Option(
      names = "--rate",
      paramLabel = "NAME=RATE",
      showDefaultValue = Visibility.NEVER,
      description = "How often the cluster may call a service: 10/s, 500/15m, 100/h. 0 removes it.")
  private Map<String, String> rates = new LinkedHashMap<>();

  @Option(
      names = "--change-shared",
      paramLabel = "NAME",
      showDefaultValue = Visibility.NEVER,
      description = "Changes this service's address or limit although other programs use it too.")
  private Set<String> changeShared = new LinkedHashSet<>();

  @Option(
      names = "--replace",
      paramLabel = "TYPE",
      showDefaultValue = Visibility.NEVER,
      description = {
        "Takes over this workflow type although another Java package declares it now.",
        "With channel:NAME, changes that channel's record although stored tuples may no longer match."
      })
  private Set<String> replace = new LinkedHashSet<>();

  @Option(
      names = "--ramp",
      paramLabel = "PERCENT",
      description = {
        "Gives this program only a share of the new workflows, such as 5%%. With 0 it gets only those that are migrated to it.",
        "A deploy without this option ends the ramp."
      })
  private @Nullable String ramp;

  @Override
  public Integer call() throws IOException {
    if (!Files.isRegularFile(jar)) {
      throw new IOException(jar + " is no file. Name the JAR that 'mvn package' leaves in target.");
    }
    if (ramp != null && !ramp.matches("[0-9]{1,3}%?")) {
      throw new IllegalArgumentException("--ramp takes a whole percentage, such as 5%.");
    }
    var percent =
        ramp == null
            ? OptionalInt.empty()
            : OptionalInt.of(Integer.parseInt(ramp.replace("%", "")));
    try (var client = cluster.connect()) {
      var program =
          client
              .admin()
              .deploy(
                  Files.readAllBytes(jar), services, limits, rates, changeShared, replace, percent);
      System.out.printf(
          "Deployed %s as %.12s: %s%n",
          jar.getFileName(), program.hash(), String.join(", ", program.types()));
      percent.ifPresent(
          it ->
              System.out.printf(
                  "It gets %d%% of the new workflows of types that have another program.%n", it));
      program.warnings().forEach(warning -> Output.tell("Warning: %s", warning));
    }
    return 0;
  }
}
