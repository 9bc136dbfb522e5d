package dev.fermata.cli.backup;

import dev.fermata.cli.options.Output;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "upgrade",
    description = {
      "Lists the running workflows that this release would pause after an upgrade, and exits 1 if there are any.",
      "It replays a backup's workflows in this process, and sends nothing."
    },
    footer = {"%nExample:", "  fermata upgrade --check monday.backup"})
public final class UpgradeCommand implements Callable<Integer> {
  @Option(
      names = "--check",
      required = true,
      paramLabel = "FILE",
      showDefaultValue = Visibility.NEVER,
      description = "A backup that the earlier release has taken.")
  private Path file = Path.of("");

  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException {
    var result = UpgradeCheck.of(file);
    output.print(result, _ -> text(result));
    return result.obstacles().isEmpty() && result.channels().isEmpty() ? 0 : 1;
  }

  private static String text(UpgradeCheck.Result result) {
    var text = new StringBuilder();
    for (var channel : result.channels()) {
      text.append(
          "A channel whose name begins with U+000E would become %s, in another namespace. Move its tuples first.%n"
              .formatted(channel));
    }
    for (var obstacle : result.obstacles()) {
      text.append("%s (%s): %s%n".formatted(obstacle.id(), obstacle.type(), obstacle.detail()));
    }
    int stuck = result.obstacles().size();
    text.append(
        "%d of %d running workflows would go on."
            .formatted(result.running() - stuck, result.running()));
    return text.append(stuck == 0 ? "\n" : " Let the others end before you upgrade.\n").toString();
  }
}
