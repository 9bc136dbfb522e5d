package dev.fermata.cli.cluster;

import dev.fermata.core.tuple.Namespace;
import dev.fermata.node.security.Authority;
import dev.fermata.node.security.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

@Command(
    name = "token",
    description = "Prints a token for a secured cluster. It works at once, on every node.",
    footer = {
      "%nExample:",
      "  export FERMATA_TOKEN=$(fermata token --dir secrets --role submit --holder shop)"
    })
public final class TokenCommand implements Runnable {
  @Option(
      names = "--dir",
      required = true,
      showDefaultValue = Visibility.NEVER,
      description = "The folder that 'fermata certify' made.")
  private Path dir = Path.of("");

  @Option(
      names = "--role",
      required = true,
      showDefaultValue = Visibility.NEVER,
      description =
          "monitor, for the metrics of all namespaces; read; submit, which also starts and cancels; work, which only claims calls; deploy, which also deploys and repairs; or admin.")
  private String role = "";

  @Option(
      names = "--holder",
      description = "The token's holder: the name by which it can be revoked.")
  private String holder = "operator";

  @Option(
      names = "--namespace",
      paramLabel = "NAME",
      description =
          "Confines it to this namespace. Without that it acts in 'default', and an admin's in any.")
  private @Nullable String namespace;

  @Option(
      names = "--service",
      paramLabel = "NAME",
      description =
          "For the role work: a pulled service whose calls it may claim. Repeat it for more.")
  private List<String> services = new ArrayList<>();

  @Option(names = "--days", description = "How long it lasts.")
  private int days = 90;

  @Override
  public void run() {
    if (days < 1) {
      throw new IllegalArgumentException("--days must be at least 1.");
    }
    var confinedTo = namespace == null ? null : Namespace.named(namespace);
    System.out.println(
        new Authority(dir)
            .token(Role.parse(role), holder, Duration.ofDays(days), confinedTo, services));
  }
}
